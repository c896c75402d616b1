package io.lepanto.common.type;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import java.util.HexFormat;

/** Operations on text in its stored form, a range of UTF-8 bytes. */
public final class Utf8 {
  private Utf8() {}

  /** Returns whether {@code value} is a byte after the first of its character. */
  public static boolean isContinuation(byte value) {
    return (value & 0xc0) == 0x80;
  }

  public static int countCharacters(byte[] bytes, int offset, int length) {
    int characterCount = 0;
    for (int index = offset; index < offset + length; index++) {
      characterCount += isContinuation(bytes[index]) ? 0 : 1;
    }
    return characterCount;
  }

  /** Returns the index {@code characterCount} characters after {@code offset}, at most end. */
  public static int skipCharacters(byte[] bytes, int offset, int end, long characterCount) {
    int index = offset;
    for (long remaining = characterCount; remaining > 0 && index < end; remaining--) {
      do {
        index++;
      } while (index < end && isContinuation(bytes[index]));
    }
    return index;
  }

  /** Fails with 22021 unless the range is well-formed UTF-8 without a zero byte. */
  public static void validate(byte[] bytes, int offset, int length) {
    int end = offset + length;
    int index = offset;
    while (index < end) {
      index += bytes[index] > 0 ? 1 : validateSequence(bytes, index, end);
    }
  }

  /**
   * Returns the length in bytes of a string as {@code type} stores it. Characters beyond the type's
   * limit are dropped if they are spaces or {@code truncates} is set, and otherwise give 22001.
   */
  public static int fitToType(
      byte[] bytes, int offset, int length, DataType type, boolean truncates) {
    int end = offset + length;
    if (type.precision() != DataType.UNSPECIFIED && length > type.precision()) {
      int limit = skipCharacters(bytes, offset, end, type.precision());
      if (!truncates && trimSpaces(bytes, limit, end) > limit) {
        throw new DatabaseException(
            SqlState.STRING_DATA_RIGHT_TRUNCATION, "value too long for type " + type);
      }
      end = limit;
    }
    boolean isTrimmed = type.kind() == TypeKind.CHAR && !type.containsPadding();
    return (isTrimmed ? trimSpaces(bytes, offset, end) : end) - offset;
  }

  /** Returns the end of the range without its trailing spaces. */
  public static int trimSpaces(byte[] bytes, int offset, int end) {
    while (end > offset && bytes[end - 1] == ' ') {
      end--;
    }
    return end;
  }

  private static int validateSequence(byte[] bytes, int index, int end) {
    int length = Integer.numberOfLeadingZeros(~(bytes[index] << 24));
    boolean isValid = length >= 2 && length <= 4 && index + length <= end;
    int codePoint = bytes[index] & (0x7f >> length);
    for (int next = index + 1; isValid && next < index + length; next++) {
      isValid = isContinuation(bytes[next]);
      codePoint = codePoint << 6 | (bytes[next] & 0x3f);
    }
    int minimum = length == 2 ? 0x80 : length == 3 ? 0x800 : 0x10000;
    boolean isSurrogate = codePoint >> 11 == Character.MIN_SURROGATE >> 11;
    if (!isValid || codePoint < minimum || codePoint > Character.MAX_CODE_POINT || isSurrogate) {
      int shownEnd = Math.min(end, index + (length >= 2 && length <= 4 ? length : 1));
      throw new DatabaseException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "invalid byte sequence for encoding \"UTF8\": "
              + HexFormat.ofDelimiter(" ").withPrefix("0x").formatHex(bytes, index, shownEnd));
    }
    return length;
  }
}
