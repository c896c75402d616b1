package io.lepanto.common.format;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.type.DataType;

/** The output of types such as regclass. Their input needs the catalog, which only a cast has. */
final class ObjectReferenceCodec extends BytesCodec {
  ObjectReferenceCodec(DataType type) {
    super(type);
  }

  @Override
  public Object parseText(byte[] source, int offset, int length) {
    return parseBinary(source, offset, length);
  }

  @Override
  int validateBinary(byte[] source, int offset, int length) {
    throw DatabaseException.createUnsupported(
        "input of type " + type + " without a cast from text or oid");
  }

  @Override
  void writeText(byte[] source, int offset, int length, BinaryWriter output) {
    output.writeRawBytes(source, offset + Integer.BYTES, length - Integer.BYTES);
  }

  @Override
  void writeBinary(byte[] source, int offset, int length, BinaryWriter output) {
    output.writeRawBytes(source, offset, Integer.BYTES);
  }
}
