package io.lepanto.common.type;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.HexFormat;

/** Operations on text in its stored form, a range of UTF-8 bytes. */
public final class Utf8 {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = LOW_BITS << 7;

  private Utf8() {}

  /** Returns whether {@code value} is a byte after the first of its character. */
  public static boolean isContinuation(byte value) {
    return (value & 0xc0) == 0x80;
  }

  public static int countCharacters(byte[] bytes, int offset, int length) {
    int characterCount = length;
    for (int index = offset, end = offset + length; index < end; index += Long.BYTES) {
      long word = loadWord(bytes, index, end);
      characterCount -= Long.bitCount(word & ~(word << 1) & HIGH_BITS);
    }
    return characterCount;
  }

  /** Returns how often {@code value}, which is not zero, occurs in a range. */
  public static int countByte(byte[] bytes, int offset, int end, byte value) {
    int count = 0;
    for (int index = offset; index < end; index += Long.BYTES) {
      long difference = loadWord(bytes, index, end) ^ (LOW_BITS * (value & 0xff));
      count += Long.bitCount(~(((difference & ~HIGH_BITS) + ~HIGH_BITS) | difference) & HIGH_BITS);
    }
    return count;
  }

  public static boolean isAscii(byte[] bytes, int offset, int end) {
    long bits = 0;
    int index = offset;
    for (; index < end - Long.BYTES; index += Long.BYTES) {
      bits |= (long) LONG.get(bytes, index);
    }
    bits |= index < end ? loadWord(bytes, index, end) : 0;
    return (bits & HIGH_BITS) == 0;
  }

  /** Gives the 26 letters from {@code firstLetter} the other case, in a range of ASCII. */
  public static void invertAsciiCase(byte[] bytes, int offset, int end, char firstLetter) {
    long lowerBias = LOW_BITS * (0x80 - firstLetter);
    long upperBias = lowerBias - LOW_BITS * 26;
    int index = offset;
    for (; index < end && index <= bytes.length - Long.BYTES; index += Long.BYTES) {
      long word = loadWord(bytes, index, end);
      long letters = (word + lowerBias) & ~(word + upperBias) & HIGH_BITS;
      LONG.set(bytes, index, (long) LONG.get(bytes, index) ^ (letters >>> 2));
    }
    for (; index < end; index++) {
      bytes[index] ^=
          (byte) (bytes[index] >= firstLetter && bytes[index] < firstLetter + 26 ? 0x20 : 0);
    }
  }

  /** Returns up to eight bytes from {@code index}, with zeros for those from {@code end} on. */
  private static long loadWord(byte[] bytes, int index, int end) {
    int length = Math.min(Long.BYTES, end - index);
    if (index <= bytes.length - Long.BYTES) {
      return (long) LONG.get(bytes, index) & (-1L >>> -(length * Byte.SIZE));
    }
    long word = 0;
    for (int position = index + length - 1; position >= index; position--) {
      word = (word << Byte.SIZE) | (bytes[position] & 0xff);
    }
    return word;
  }

  /** Returns the index {@code characterCount} characters after {@code offset}, at most end. */
  public static int skipCharacters(byte[] bytes, int offset, int end, long characterCount) {
    int asciiEnd = offset + Math.clamp(characterCount, 0, Math.max(0, end - offset));
    if (isAscii(bytes, offset, asciiEnd)) {
      return asciiEnd;
    }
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
    } else if (type.kind() == TypeKind.CODE) {
      end = skipCharacters(bytes, offset, end, 1);
    } else if (type.kind() == TypeKind.NAME && length >= TypeOids.getLength(type)) {
      end = offset + TypeOids.getLength(type) - 1;
      while (isContinuation(bytes[end])) {
        end--;
      }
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
