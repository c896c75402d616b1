package io.lepanto.common.table;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Hashing;
import io.lepanto.common.vector.RowBatch;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Encodes a primary key so that unsigned byte order equals (slice, key columns) order, equal keys
 * have equal bytes, and a prefix of the key columns is a prefix of the bytes.
 *
 * <pre>
 * key     = slice:u8 value*
 * LONG    = big-endian 64 bits with the sign bit flipped
 * BYTES   = the bytes, with 00 escaped as 00 ff, then 00 01
 * DECIMAL = 01 for zero; otherwise 02 (or 00 if negative, with the rest inverted),
 *           the decimal exponent as a LONG, the significant digits in ASCII, then 00
 * </pre>
 */
public final class RowKeys {
  private RowKeys() {}

  /** Returns the key of a row of {@code rows}, which has the columns of {@code schema}. */
  public static ByteString encodeKey(TableSchema schema, RowBatch rows, int rowIndex) {
    List<Object> keyValues = new ArrayList<>(schema.keyColumns().size());
    for (int columnIndex : schema.keyColumns()) {
      keyValues.add(Objects.requireNonNull(rows.getColumn(columnIndex).getValue(rowIndex)));
    }
    return encodeKey(schema, keyValues);
  }

  /**
   * Returns a key, or the prefix that all keys starting with {@code keyValues} share.
   *
   * @param keyValues scalars of the leading key columns, including all distribution columns
   */
  public static ByteString encodeKey(TableSchema schema, List<Object> keyValues) {
    int slice =
        schema.isReplicated() ? 0 : Partitioning.getSlice(hashDistributionKey(schema, keyValues));
    return encodeKey(slice, keyValues);
  }

  /** Returns a key or key prefix within {@code slice}. */
  public static ByteString encodeKey(int slice, List<Object> keyValues) {
    BinaryWriter writer = new BinaryWriter(1 + 2 * Long.BYTES);
    writer.writeByte(slice);
    for (Object value : keyValues) {
      switch (value) {
        case Long number -> writeLong(writer, number);
        case ByteString string -> writeBytes(writer, string.getBytes());
        case BigDecimal decimal -> writeDecimal(writer, decimal);
        default -> throw new IllegalArgumentException("not a scalar: " + value.getClass());
      }
    }
    return ByteString.wrap(writer.toByteArray());
  }

  /** Returns the placement hash, given leading key values that include the distribution key. */
  public static long hashDistributionKey(TableSchema schema, List<Object> keyValues) {
    long hash = Hashing.SEED;
    for (int columnIndex : schema.distributionColumns()) {
      hash = Hashing.absorbValue(hash, keyValues.get(schema.keyColumns().indexOf(columnIndex)));
    }
    return hash;
  }

  private static void writeLong(BinaryWriter writer, long value) {
    writer.writeLong(Long.reverseBytes(value ^ Long.MIN_VALUE));
  }

  private static void writeBytes(BinaryWriter writer, byte[] bytes) {
    for (byte value : bytes) {
      writer.writeByte(value);
      if (value == 0) {
        writer.writeByte(0xff);
      }
    }
    writer.writeByte(0);
    writer.writeByte(1);
  }

  private static void writeDecimal(BinaryWriter writer, BigDecimal value) {
    writer.writeByte(value.signum() + 1);
    if (value.signum() == 0) {
      return;
    }
    int start = writer.getSize();
    BigDecimal magnitude = value.abs().stripTrailingZeros();
    writeLong(writer, (long) magnitude.precision() - magnitude.scale());
    magnitude.unscaledValue().toString().chars().forEach(writer::writeByte);
    writer.writeByte(0);
    if (value.signum() < 0) {
      byte[] buffer = writer.getBuffer();
      for (int index = start; index < writer.getSize(); index++) {
        buffer[index] = (byte) ~buffer[index];
      }
    }
  }
}
