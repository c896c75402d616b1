package io.lepanto.execution.copy;

import io.lepanto.common.error.DatabaseException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/**
 * What the text and CSV formats share: the header, the end marker {@code \.}, and lines that all
 * end alike, in LF, CR LF or CR. The last line needs no terminator.
 */
abstract sealed class LineScanner extends RecordScanner permits CsvScanner, TextScanner {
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
  private int lineStart;
  private int lineEnd;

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
  abstract int scanField(int fieldIndex, int start, int end);

  /** Returns the error for a line break, named {@code character}, that differs from the first. */
  abstract DatabaseException createLineBreakError(String character);

  @Override
  final boolean scanRecord() {
    if (lineNumber == 0 && options.header() != CopyOptions.Header.ABSENT) {
      if (!scanLine()) {
        return false;
      }
      if (options.header() == CopyOptions.Header.MATCH) {
        checkHeader();
      }
    }
    if (!scanLine()) {
      return false;
    }
    splitLine();
    return true;
  }

  final boolean isNullText(int start, int end) {
    return end - start == nullBytes.length
        && Arrays.equals(input.bytes, start, end, nullBytes, 0, nullBytes.length);
  }

  private boolean scanLine() {
    lineNumber++;
    if (!input.requestBytes(1)) {
      return false;
    }
    int length = findLineLength();
    int terminatorLength = input.requestBytes(length + 1) ? scanTerminator(length) : 0;
    lineStart = input.position;
    lineEnd = lineStart + length;
    input.position = lineEnd + terminatorLength;
    if (length == 2 && input.bytes[lineStart] == '\\' && input.bytes[lineStart + 1] == '.') {
      input.skipToEnd();
      return false;
    }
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

  private void splitLine() {
    int offset = lineStart;
    for (int fieldIndex = 0; fieldIndex < starts.length; fieldIndex++) {
      if (offset > lineEnd) {
        Arrays.fill(lengths, fieldIndex, lengths.length, MISSING_LENGTH);
        return;
      }
      offset = scanField(fieldIndex, offset, lineEnd) + 1;
    }
    if (starts.length == 0 ? lineStart < lineEnd : offset <= lineEnd) {
      throw createFormatError("extra data after last expected column");
    }
  }

  private void checkHeader() {
    splitLine();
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
}
