package io.lepanto.session.copy;

import io.lepanto.common.error.DatabaseException;
import java.util.List;

/** Scans the text format, in which a backslash escapes the next character. */
final class TextScanner extends LineScanner {
  /** The letters that follow a backslash for the bytes 8 to 13. */
  static final String CONTROL_ESCAPES = "btnvfr";

  static final int FIRST_CONTROL_BYTE = '\b';

  TextScanner(InputBuffer input, CopyOptions options, List<String> columnNames) {
    super(input, options, columnNames);
  }

  @Override
  int findLineLength() {
    int length = 0;
    while (input.requestBytes(length + 1)) {
      byte[] bytes = input.bytes;
      int offset = input.position + length;
      while ((offset = findSpecialByte(bytes, offset, input.limit, (byte) '\\')) < input.limit) {
        if (bytes[offset] != '\\') {
          return offset - input.position;
        }
        offset += 2;
      }
      length = offset - input.position;
    }
    return input.limit - input.position;
  }

  @Override
  int scanField(byte[] bytes, int fieldIndex, int start, int end) {
    byte delimiter = options.delimiter();
    boolean hasEscape = false;
    int offset = start;
    for (; offset < end && bytes[offset] != delimiter; offset++) {
      if (bytes[offset] == '\\') {
        hasEscape = true;
        offset++;
      }
    }
    int fieldEnd = Math.min(offset, end);
    starts[fieldIndex] = start;
    if (isNullText(bytes, start, fieldEnd)) {
      lengths[fieldIndex] = NULL_LENGTH;
    } else {
      lengths[fieldIndex] = (hasEscape ? removeEscapes(bytes, start, fieldEnd) : fieldEnd) - start;
    }
    return fieldEnd;
  }

  @Override
  boolean acceptsEndMarker(int lineLength) {
    return true;
  }

  @Override
  DatabaseException createLineBreakError(String character) {
    return createFormatError("literal %s found in data".formatted(character));
  }

  /** Returns the new end of the field. A backslash at the end of the data is dropped. */
  private static int removeEscapes(byte[] bytes, int start, int end) {
    int target = start;
    int offset = start;
    while (offset < end) {
      byte value = bytes[offset++];
      if (value != '\\') {
        bytes[target++] = value;
      } else if (offset < end) {
        offset = decodeEscape(bytes, offset, end, target++);
      }
    }
    return target;
  }

  /** Stores the byte whose escape continues at {@code offset}; returns the offset after it. */
  private static int decodeEscape(byte[] bytes, int offset, int end, int target) {
    byte letter = bytes[offset];
    if (letter == '.') {
      throw createFormatError("end-of-copy marker is not alone on its line");
    }
    boolean isHexadecimal = letter == 'x';
    int radix = isHexadecimal ? 16 : 8;
    int digitsStart = isHexadecimal ? offset + 1 : offset;
    int digitsLimit = Math.min(end, offset + 3);
    int digitsEnd = digitsStart;
    int value = 0;
    while (digitsEnd < digitsLimit && Character.digit(bytes[digitsEnd], radix) >= 0) {
      value = value * radix + Character.digit(bytes[digitsEnd++], radix);
    }
    if (digitsEnd > digitsStart) {
      bytes[target] = (byte) value;
      return digitsEnd;
    }
    int controlIndex = CONTROL_ESCAPES.indexOf(letter);
    bytes[target] = controlIndex < 0 ? letter : (byte) (FIRST_CONTROL_BYTE + controlIndex);
    return offset + 1;
  }
}
