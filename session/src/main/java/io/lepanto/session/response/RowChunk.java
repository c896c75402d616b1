package io.lepanto.session.response;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.memory.AllocationMeter;
import java.util.Arrays;

/**
 * Encoded result rows. Row {@code i} is the payload of one protocol message, and occupies {@code
 * bytes[offsets[i], offsets[i + 1])}; the chunk holds the rows {@code [fromRow, toRow)}.
 */
public record RowChunk(byte[] bytes, int[] offsets, int fromRow, int toRow) {
  private static final int MIN_LARGE_BYTES = 32 << 10;

  /** Returns whether the chunk counts toward the node's memory for as long as it is reachable. */
  public boolean isLarge() {
    return bytes.length >= MIN_LARGE_BYTES;
  }

  public int getRowCount() {
    return toRow - fromRow;
  }

  public int getByteCount() {
    return offsets[toRow] - offsets[fromRow];
  }

  public RowChunk takeRows(int rowCount) {
    return new RowChunk(bytes, offsets, fromRow, fromRow + rowCount);
  }

  public RowChunk skipRows(int rowCount) {
    return new RowChunk(bytes, offsets, fromRow + rowCount, toRow);
  }

  public void write(BinaryWriter writer) {
    writer.writeVarInt(getRowCount());
    for (int row = fromRow; row < toRow; row++) {
      writer.writeVarInt(offsets[row + 1] - offsets[row]);
    }
    writer.writeBytes(Arrays.copyOfRange(bytes, offsets[fromRow], offsets[toRow]));
  }

  /** Decodes the output of {@link #write}, and charges it as a part of the statement's result. */
  public static RowChunk read(BinaryReader reader) {
    int[] offsets = new int[reader.readVarInt() + 1];
    for (int row = 1; row < offsets.length; row++) {
      offsets[row] = offsets[row - 1] + reader.readVarInt();
    }
    AllocationMeter.reserveResultBytes(offsets, offsets[offsets.length - 1]);
    return new RowChunk(reader.readBytes(), offsets, 0, offsets.length - 1);
  }
}
