package io.lepanto.common.format;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeOids;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;

/** A codec of a type that is held as a long, and whose binary format is a big-endian integer. */
abstract class LongCodec extends TypeCodec {
  private final int binaryLength;

  LongCodec(DataType type) {
    super(type);
    binaryLength = TypeOids.getLength(type);
  }

  abstract long parseLong(byte[] source, int offset, int length);

  abstract void formatLong(long value, BinaryWriter output);

  /** Validates and converts the integer of the binary format. */
  long decodeBinary(long bits) {
    return bits;
  }

  /** Inverts {@link #decodeBinary}. */
  long encodeBinary(long value) {
    return value;
  }

  @Override
  public final Object parseText(byte[] source, int offset, int length) {
    return parseLong(source, offset, length);
  }

  @Override
  public final void parseText(
      byte[] source, int offset, int length, ColumnVector target, int index) {
    ((LongVector) target).getValues()[index] = parseLong(source, offset, length);
  }

  @Override
  public final Object parseBinary(byte[] source, int offset, int length) {
    return readBinary(source, offset, length);
  }

  @Override
  public final void parseBinary(
      byte[] source, int offset, int length, ColumnVector target, int index) {
    ((LongVector) target).getValues()[index] = readBinary(source, offset, length);
  }

  @Override
  public final void parseBinaryFields(
      byte[] source, int[] offsets, int count, ColumnVector target) {
    long[] values = ((LongVector) target).getValues();
    for (int index = 0; index < count; index++) {
      int offset = offsets[index] + Integer.BYTES;
      int length = (int) Formats.readBigEndian(source, offset - Integer.BYTES, Integer.BYTES);
      if (length < 0) {
        target.setNull(index);
        offsets[index] = offset;
      } else if (length == binaryLength) {
        values[index] = Formats.readBigEndian(source, offset, length);
        offsets[index] = offset + length;
      } else {
        throw createBinaryError(length);
      }
    }
    decodeBinaryValues(values, target.getNulls(), count);
  }

  /** Applies {@link #decodeBinary} to the values that are not NULL. */
  void decodeBinaryValues(long[] values, boolean[] nulls, int count) {
    for (int index = 0; index < count; index++) {
      if (!nulls[index]) {
        values[index] = decodeBinary(values[index]);
      }
    }
  }

  @Override
  public final void formatText(Object value, BinaryWriter output) {
    formatLong((Long) value, output);
  }

  @Override
  public final void formatText(ColumnVector source, int index, BinaryWriter output) {
    formatLong(((LongVector) source).getValues()[index], output);
  }

  @Override
  public final void formatBinary(Object value, BinaryWriter output) {
    Formats.writeBigEndian(encodeBinary((Long) value), binaryLength, output);
  }

  @Override
  public final void formatBinary(ColumnVector source, int index, BinaryWriter output) {
    long value = ((LongVector) source).getValues()[index];
    Formats.writeBigEndian(encodeBinary(value), binaryLength, output);
  }

  private long readBinary(byte[] source, int offset, int length) {
    if (length != binaryLength) {
      throw createBinaryError(length);
    }
    return decodeBinary(Formats.readBigEndian(source, offset, length));
  }
}
