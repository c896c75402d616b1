package io.lepanto.storage.table;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.storage.segment.RowGroup;
import java.util.BitSet;

/**
 * Rows of one row group that were deleted at one timestamp. Nobody modifies {@code rows}.
 *
 * @param count the cardinality of {@code rows}
 */
record DeleteBitmap(BitSet rows, int count, long timestamp) {
  /** Shared by all full groups that are wholly deleted, which therefore take no memory. */
  private static final BitSet FULL_GROUP = createPrefix(RowGroup.MAX_ROW_COUNT);

  static DeleteBitmap create(BitSet rows, long timestamp) {
    return new DeleteBitmap(
        rows.equals(FULL_GROUP) ? FULL_GROUP : rows, rows.cardinality(), timestamp);
  }

  static DeleteBitmap read(BinaryReader reader) {
    long timestamp = reader.readVarLong();
    int count = reader.readVarInt();
    byte[] bits = reader.readBytes();
    return create(bits.length == 0 ? createPrefix(count) : BitSet.valueOf(bits), timestamp);
  }

  DeleteBitmap addRows(DeleteBitmap other) {
    BitSet union = new BitSet(Math.max(rows.length(), other.rows.length()));
    union.or(rows);
    union.or(other.rows);
    return create(union, timestamp);
  }

  void write(BinaryWriter writer) {
    writer.writeVarLong(timestamp);
    writer.writeVarInt(count);
    writer.writeBytes(rows.length() == count ? new byte[0] : rows.toByteArray());
  }

  private static BitSet createPrefix(int count) {
    BitSet rows = new BitSet(count);
    rows.set(0, count);
    return rows;
  }
}
