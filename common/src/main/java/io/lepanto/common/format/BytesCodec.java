package io.lepanto.common.format;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;

/** A codec of a type whose binary format is the stored bytes, apart from length and padding. */
abstract class BytesCodec extends TypeCodec {
  BytesCodec(DataType type) {
    super(type);
  }

  /** Validates the binary format and returns the length of the prefix to store. */
  abstract int validateBinary(byte[] source, int offset, int length);

  abstract void writeText(byte[] source, int offset, int length, BinaryWriter output);

  void writeBinary(byte[] source, int offset, int length, BinaryWriter output) {
    output.writeRawBytes(source, offset, length);
  }

  @Override
  public final Object parseBinary(byte[] source, int offset, int length) {
    return ByteString.copyOf(source, offset, validateBinary(source, offset, length));
  }

  @Override
  public final void parseBinary(
      byte[] source, int offset, int length, ColumnVector target, int index) {
    ((BytesVector) target).setBytes(index, source, offset, validateBinary(source, offset, length));
  }

  @Override
  public final void formatText(Object value, BinaryWriter output) {
    byte[] bytes = ((ByteString) value).getBytes();
    writeText(bytes, 0, bytes.length, output);
  }

  @Override
  public final void formatText(ColumnVector source, int index, BinaryWriter output) {
    BytesVector vector = (BytesVector) source;
    writeText(vector.getData(), vector.getStarts()[index], vector.getLengths()[index], output);
  }

  @Override
  public final void formatBinary(Object value, BinaryWriter output) {
    byte[] bytes = ((ByteString) value).getBytes();
    writeBinary(bytes, 0, bytes.length, output);
  }

  @Override
  public final void formatBinary(ColumnVector source, int index, BinaryWriter output) {
    BytesVector vector = (BytesVector) source;
    writeBinary(vector.getData(), vector.getStarts()[index], vector.getLengths()[index], output);
  }
}
