package io.lepanto.session.copy;

import io.lepanto.common.error.DatabaseException;
import java.util.List;

/**
 * Scans PostgreSQL's CSV, in which quotes may open and close anywhere in a field, and only an
 * unquoted field can be NULL. General CSV libraries do not keep that distinction for raw bytes.
 */
final class CsvScanner extends LineScanner {
  private final byte quote;
  private final byte escape;
  private final boolean[] forcesNotNull;
  private final boolean[] forcesNull;

  CsvScanner(InputBuffer input, CopyOptions options, List<String> columnNames) {
    super(input, options, columnNames);
    quote = options.quote();
    escape = options.escape();
    forcesNotNull = options.columnFlags().forcesNotNull();
    forcesNull = options.columnFlags().forcesNull();
  }

  @Override
  int findLineLength() {
    int length = 0;
    boolean isQuoted = false;
    boolean isEscaped = false;
    while (input.requestBytes(length + 1)) {
      byte[] bytes = input.bytes;
      for (int offset = input.position + length, limit = input.limit; offset < limit; offset++) {
        if (!isQuoted && (offset = findSpecialByte(bytes, offset, limit, quote)) == limit) {
          break;
        }
        byte value = bytes[offset];
        if (isQuoted) {
          // If the escape is the quote itself, a doubled quote closes and reopens the section.
          isQuoted = value != quote || isEscaped;
          isEscaped = !isEscaped && value == escape && escape != quote;
          lineNumber += value == '\n' ? 1 : 0;
        } else if (value == '\n' || value == '\r') {
          return offset - input.position;
        } else {
          isQuoted = value == quote;
        }
      }
      length = input.limit - input.position;
    }
    if (isQuoted) {
      throw createFormatError("unterminated CSV quoted field");
    }
    return length;
  }

  @Override
  int scanField(byte[] bytes, int fieldIndex, int start, int end) {
    byte delimiter = options.delimiter();
    boolean isQuoted = false;
    boolean hasQuotes = false;
    int target = start;
    int offset = start;
    for (; offset < end && (isQuoted || bytes[offset] != delimiter); offset++) {
      byte value = bytes[offset];
      if (isQuoted && value == escape && offset + 1 < end && isEscapable(bytes[offset + 1])) {
        bytes[target++] = bytes[++offset];
      } else if (value == quote) {
        isQuoted = !isQuoted;
        hasQuotes = true;
      } else {
        bytes[target++] = value;
      }
    }
    boolean mayBeNull = hasQuotes ? forcesNull[fieldIndex] : !forcesNotNull[fieldIndex];
    starts[fieldIndex] = start;
    lengths[fieldIndex] =
        mayBeNull && isNullText(bytes, start, target) ? NULL_LENGTH : target - start;
    return offset;
  }

  /** The marker is a value in CSV, except as the last line, which psql before 18 appends. */
  @Override
  boolean acceptsEndMarker(int lineLength) {
    return !input.requestBytes(lineLength + 1);
  }

  @Override
  DatabaseException createLineBreakError(String character) {
    return createFormatError("unquoted %s found in data".formatted(character));
  }

  private boolean isEscapable(byte value) {
    return value == quote || value == escape;
  }
}
