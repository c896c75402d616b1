package io.lepanto.common.format;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeKind;
import io.lepanto.common.type.Utf8;
import io.lepanto.common.vector.ColumnVector;

/** The format of text, varchar and char, which is the same for text and binary. */
final class StringCodec extends BytesCodec {
  StringCodec(DataType type) {
    super(type);
  }

  @Override
  public Object parseText(byte[] source, int offset, int length) {
    return parseBinary(source, offset, length);
  }

  @Override
  public void parseText(byte[] source, int offset, int length, ColumnVector target, int index) {
    parseBinary(source, offset, length, target, index);
  }

  @Override
  int validateBinary(byte[] source, int offset, int length) {
    Utf8.validate(source, offset, length);
    return Utf8.fitToType(source, offset, length, type, false);
  }

  @Override
  void writeText(byte[] source, int offset, int length, BinaryWriter output) {
    output.writeRawBytes(source, offset, length);
    if (type.kind() == TypeKind.CHAR) {
      for (int count = Utf8.countCharacters(source, offset, length);
          count < type.precision();
          count++) {
        output.writeByte(' ');
      }
    }
  }

  @Override
  void writeBinary(byte[] source, int offset, int length, BinaryWriter output) {
    writeText(source, offset, length, output);
  }
}
