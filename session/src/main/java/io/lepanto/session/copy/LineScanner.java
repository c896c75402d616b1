package io.lepanto.session.copy;

import io.lepanto.common.error.DatabaseException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/**
 * What the text and CSV formats share: the header, the end marker {@code \.}, and lines that all
 * end alike, in LF, CR LF or CR. The last line needs no terminator.
 */
abstract sealed class LineScanner extends RecordScanner permits CsvScanner, TextScanner {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;

  private enum LineEnding {
    UNKNOWN,
    LF,
    CR_LF,
    CR
  }

  final CopyOptions options;
  final byte[] nullBytes;

  private final List<String> columnNames;
  private LineEnding lineEnding = LineEnding.UNKNOWN;

  LineScanner(InputBuffer input, CopyOptions options, List<String> columnNames) {
    super(input, columnNames.size());
    this.options = options;
    this.columnNames = columnNames;
    nullBytes = options.nullText().getBytes(StandardCharsets.UTF_8);
  }

  /**
   * Returns the number of bytes from {@code input.position} to the CR or LF that ends the record,
   * or to the end of the data. It waits for data but changes none.
   */
  abstract int findLineLength();

  /**
   * Decodes, in place, the field that begins at {@code start}, and sets its range.
   *
   * @return the offset of the delimiter that follows it, or {@code end}
   */
  abstract int scanField(byte[] bytes, int fieldIndex, int start, int end);

  /**
   * Returns whether the line {@code \.}, which is the next {@code lineLength} bytes, ends the data.
   */
  abstract boolean acceptsEndMarker(int lineLength);

  /** Returns the error for a line break, named {@code character}, that differs from the first. */
  abstract DatabaseException createLineBreakError(String character);

  @Override
  final boolean findRecord() {
    if (lineNumber == 0 && options.header() != CopyOptions.Header.ABSENT) {
      if (!scanLine()) {
        return false;
      }
      if (options.header() == CopyOptions.Header.MATCH) {
        checkHeader();
      }
    }
    return scanLine();
  }

  final boolean isNullText(byte[] bytes, int start, int end) {
    return end - start == nullBytes.length
        && Arrays.equals(bytes, start, end, nullBytes, 0, nullBytes.length);
  }

  private boolean scanLine() {
    lineNumber++;
    if (!input.requestBytes(1)) {
      return false;
    }
    int length = findLineLength();
    int terminatorLength = input.requestBytes(length + 1) ? scanTerminator(length) : 0;
    if (length == 2
        && input.bytes[input.position] == '\\'
        && input.bytes[input.position + 1] == '.'
        && acceptsEndMarker(length + terminatorLength)) {
      input.skipToEnd();
      return false;
    }
    recordStart = input.position;
    recordEnd = recordStart + length;
    input.position = recordEnd + terminatorLength;
    return true;
  }

  private int scanTerminator(int lineLength) {
    LineEnding actualEnding = LineEnding.LF;
    if (input.bytes[input.position + lineLength] == '\r') {
      boolean precedesLineFeed =
          input.requestBytes(lineLength + 2)
              && input.bytes[input.position + lineLength + 1] == '\n';
      actualEnding = precedesLineFeed ? LineEnding.CR_LF : LineEnding.CR;
    }
    if (lineEnding != actualEnding && lineEnding != LineEnding.UNKNOWN) {
      throw createLineBreakError(actualEnding == LineEnding.LF ? "newline" : "carriage return");
    }
    lineEnding = actualEnding;
    return actualEnding == LineEnding.CR_LF ? 2 : 1;
  }

  @Override
  final void splitRecord(byte[] bytes, int start, int end) {
    int offset = start;
    for (int fieldIndex = 0; fieldIndex < starts.length; fieldIndex++) {
      if (offset > end) {
        Arrays.fill(lengths, fieldIndex, lengths.length, MISSING_LENGTH);
        return;
      }
      offset = scanField(bytes, fieldIndex, offset, end) + 1;
    }
    if (starts.length == 0 ? start < end : offset <= end) {
      throw createFormatError("extra data after last expected column");
    }
  }

  private void checkHeader() {
    splitRecord(input.bytes, recordStart, recordEnd);
    for (int fieldIndex = 0; fieldIndex < starts.length; fieldIndex++) {
      String actualName =
          lengths[fieldIndex] < 0
              ? options.nullText()
              : new String(
                  input.bytes, starts[fieldIndex], lengths[fieldIndex], StandardCharsets.UTF_8);
      if (!actualName.equals(columnNames.get(fieldIndex))) {
        throw createFormatError(
            "column name mismatch in header line field %d: got \"%s\", expected \"%s\""
                .formatted(fieldIndex + 1, actualName, columnNames.get(fieldIndex)));
      }
    }
  }

  /**
   * Returns the first offset in {@code [start, end)} of CR, LF or {@code special}, or an offset of
   * at least {@code end}. It tests eight bytes at a time.
   */
  static int findSpecialByte(byte[] bytes, int start, int end, byte special) {
    int offset = start;
    for (; offset + Long.BYTES <= end; offset += Long.BYTES) {
      long word = (long) LONG.get(bytes, offset);
      long matches =
          matchByte(word, '\n') | matchByte(word, '\r') | matchByte(word, special & 0xFF);
      if (matches != 0) {
        return offset + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
      }
    }
    while (offset < end
        && bytes[offset] != '\n'
        && bytes[offset] != '\r'
        && bytes[offset] != special) {
      offset++;
    }
    return offset;
  }

  /** The lowest set bit of the result, if any, is in the first byte that equals {@code value}. */
  private static long matchByte(long word, int value) {
    long difference = word ^ (LOW_BITS * value);
    return (difference - LOW_BITS) & ~difference & (LOW_BITS << 7);
  }
}
