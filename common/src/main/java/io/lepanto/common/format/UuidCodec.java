package io.lepanto.common.format;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import java.util.HexFormat;

/** The formats of uuid. Text input may have braces, and a hyphen after any group of four digits. */
final class UuidCodec extends BytesCodec {
  private static final int UUID_BYTES = 16;
  private static final int[] GROUP_BYTES = {4, 2, 2, 2, 6};

  UuidCodec(DataType type) {
    super(type);
  }

  @Override
  public Object parseText(byte[] source, int offset, int length) {
    byte[] bytes = new byte[UUID_BYTES];
    decode(source, offset, length, bytes, 0);
    return ByteString.wrap(bytes);
  }

  @Override
  public void parseText(byte[] source, int offset, int length, ColumnVector target, int index) {
    BytesVector vector = (BytesVector) target;
    int start = vector.allocateValue(index, UUID_BYTES);
    decode(source, offset, length, vector.getData(), start);
  }

  @Override
  int validateBinary(byte[] source, int offset, int length) {
    if (length != UUID_BYTES) {
      throw createBinaryError(length);
    }
    return length;
  }

  @Override
  void writeText(byte[] source, int offset, int length, BinaryWriter output) {
    int position = offset;
    for (int groupBytes : GROUP_BYTES) {
      if (position > offset) {
        output.writeByte('-');
      }
      ByteaCodec.writeHex(source, position, groupBytes, output);
      position += groupBytes;
    }
  }

  private void decode(byte[] source, int offset, int length, byte[] target, int targetOffset) {
    boolean hasBraces = length >= 2 && source[offset] == '{' && source[offset + length - 1] == '}';
    int index = hasBraces ? offset + 1 : offset;
    int end = offset + length - (hasBraces ? 1 : 0);
    for (int byteIndex = 0; byteIndex < UUID_BYTES; byteIndex++) {
      if (byteIndex > 0 && byteIndex % 2 == 0 && index < end && source[index] == '-') {
        index++;
      }
      if (index + 2 > end
          || !HexFormat.isHexDigit(source[index])
          || !HexFormat.isHexDigit(source[index + 1])) {
        throw createSyntaxError(source, offset, length);
      }
      target[targetOffset + byteIndex] =
          (byte)
              (HexFormat.fromHexDigit(source[index]) << 4
                  | HexFormat.fromHexDigit(source[index + 1]));
      index += 2;
    }
    if (index != end) {
      throw createSyntaxError(source, offset, length);
    }
  }
}
