package io.lepanto.common.format;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import java.util.Arrays;
import java.util.HexFormat;

/** The formats of bytea. Text input is hex or escaped, and text output is hex. */
final class ByteaCodec extends BytesCodec {
  /** The value of each hexadecimal digit, and -1 for every other byte. */
  private static final int[] DIGIT_VALUES = new int[256];

  static {
    Arrays.setAll(
        DIGIT_VALUES, code -> HexFormat.isHexDigit(code) ? HexFormat.fromHexDigit(code) : -1);
  }

  ByteaCodec(DataType type) {
    super(type);
  }

  /** Writes two lower-case hexadecimal digits for each byte. */
  static void writeHex(byte[] source, int offset, int length, BinaryWriter output) {
    int position = output.reserveBytes(Math.multiplyExact(length, 2));
    byte[] buffer = output.getBuffer();
    for (int index = offset; index < offset + length; index++) {
      buffer[position++] = (byte) HexFormat.of().toHighHexDigit(source[index]);
      buffer[position++] = (byte) HexFormat.of().toLowHexDigit(source[index]);
    }
  }

  @Override
  public Object parseText(byte[] source, int offset, int length) {
    AllocationMeter.reserveTemporaryBytes(length);
    byte[] decoded = new byte[getMaxDecodedLength(source, offset, length)];
    int decodedLength = decode(source, offset, length, decoded, 0);
    return decodedLength == decoded.length
        ? ByteString.wrap(decoded)
        : ByteString.copyOf(decoded, 0, decodedLength);
  }

  @Override
  public void parseText(byte[] source, int offset, int length, ColumnVector target, int index) {
    BytesVector vector = (BytesVector) target;
    int start = vector.allocateValue(index, getMaxDecodedLength(source, offset, length));
    vector.getLengths()[index] = decode(source, offset, length, vector.getData(), start) - start;
  }

  @Override
  int validateBinary(byte[] source, int offset, int length) {
    return length;
  }

  @Override
  void writeText(byte[] source, int offset, int length, BinaryWriter output) {
    Formats.writeAscii("\\x", output);
    writeHex(source, offset, length, output);
  }

  private static int getMaxDecodedLength(byte[] source, int offset, int length) {
    return isHex(source, offset, length) ? length / 2 - 1 : length;
  }

  private static boolean isHex(byte[] source, int offset, int length) {
    return length >= 2 && source[offset] == '\\' && source[offset + 1] == 'x';
  }

  /** Decodes into {@code target} from {@code position} on, and returns the end position. */
  private int decode(byte[] source, int offset, int length, byte[] target, int position) {
    int end = offset + length;
    if (isHex(source, offset, length)) {
      return decodeHex(source, offset + 2, end, target, position);
    }
    int index = offset;
    while (index < end) {
      if (source[index] != '\\') {
        target[position++] = source[index++];
      } else if (index + 1 < end && source[index + 1] == '\\') {
        target[position++] = '\\';
        index += 2;
      } else {
        int octal = index + 3 < end ? Formats.readDigits(source, index + 1, 3) : -1;
        if (octal < 0 || octal > 377 || octal / 10 % 10 > 7 || octal % 10 > 7) {
          throw new DatabaseException(
              SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type bytea");
        }
        target[position++] = (byte) (octal / 100 * 64 + octal / 10 % 10 * 8 + octal % 10);
        index += 4;
      }
    }
    return position;
  }

  private static int decodeHex(byte[] source, int offset, int end, byte[] target, int position) {
    int pairCount = (end - offset) / 2;
    int invalidBits = (end - offset) % 2 == 0 ? 0 : -1;
    for (int pair = 0; pair < pairCount; pair++) {
      int value =
          DIGIT_VALUES[source[offset + 2 * pair] & 0xFF] << 4
              | DIGIT_VALUES[source[offset + 2 * pair + 1] & 0xFF];
      invalidBits |= value;
      target[position + pair] = (byte) value;
    }
    return invalidBits >= 0
        ? position + pairCount
        : decodeSpacedHex(source, offset, end, target, position);
  }

  /** Accepts white space between pairs of digits, and reports any other character. */
  private static int decodeSpacedHex(
      byte[] source, int offset, int end, byte[] target, int position) {
    int index = Formats.skipSpaces(source, offset, end);
    while (index < end) {
      int highDigit = decodeHexDigit(source[index]);
      if (index + 1 == end) {
        throw new DatabaseException(
            SqlState.INVALID_PARAMETER_VALUE, "invalid hexadecimal data: odd number of digits");
      }
      target[position++] = (byte) (highDigit << 4 | decodeHexDigit(source[index + 1]));
      index = Formats.skipSpaces(source, index + 2, end);
    }
    return position;
  }

  private static int decodeHexDigit(byte digit) {
    if (!HexFormat.isHexDigit(digit)) {
      throw new DatabaseException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid hexadecimal digit: \"" + (digit > 0 ? (char) digit : '?') + "\"");
    }
    return HexFormat.fromHexDigit(digit);
  }
}
