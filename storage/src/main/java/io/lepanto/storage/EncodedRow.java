package io.lepanto.storage;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.storage.wal.EntryLocation;
import java.util.AbstractList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values of a row in a decoded {@link WriteSet}, still in the encoding of {@link
 * BinaryWriter#writeValue}. A memtable takes them from there without creating an object for each;
 * any other reader sees an unmodifiable list. Thread-safe.
 */
public final class EncodedRow extends AbstractList<@Nullable Object> {
  private final int valueCount;
  private final int byteCount;
  private final byte[] buffer;
  private final int offset;
  private final @Nullable EntryLocation location;
  private volatile @Nullable Object @Nullable [] decodedValues;

  /** Consumes the output of {@link #writeRow}. */
  EncodedRow(BinaryReader reader, @Nullable EntryLocation location) {
    this.location = location;
    valueCount = reader.readVarInt();
    byteCount = reader.readInt();
    buffer = reader.getBuffer();
    offset = reader.skipBytes(byteCount);
  }

  static void writeRow(BinaryWriter writer, List<@Nullable Object> values) {
    writer.writeVarInt(values.size());
    int lengthOffset = writer.reserveBytes(Integer.BYTES);
    for (int index = 0; index < values.size(); index++) {
      writer.writeValue(values.get(index));
    }
    writer.overwriteInt(lengthOffset, writer.getSize() - lengthOffset - Integer.BYTES);
  }

  /** Returns a reader that is at the first value. */
  public BinaryReader createReader() {
    return new BinaryReader(buffer, offset, byteCount);
  }

  /** Returns where position 0 of the reader's buffer lies in the log, if it does. */
  public @Nullable EntryLocation getLocation() {
    return location;
  }

  @Override
  public int size() {
    return valueCount;
  }

  @Override
  public @Nullable Object get(int index) {
    @Nullable Object[] values = decodedValues;
    if (values == null) {
      values = new Object[valueCount];
      BinaryReader reader = createReader();
      for (int column = 0; column < valueCount; column++) {
        values[column] = reader.readValue();
      }
      decodedValues = values;
    }
    return values[index];
  }
}
