package io.lepanto.session.copy;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;

/**
 * Splits COPY data into records, and records into fields, without allocating. The two steps share
 * no state, so one instance can find the records of a stream while others split them.
 *
 * <p>After {@link #splitRecord}, field {@code i} is {@code bytes[starts[i], starts[i] +
 * lengths[i])}, with quotes and escapes removed, or NULL if {@code lengths[i]} is {@link
 * #NULL_LENGTH}.
 */
abstract sealed class RecordScanner permits BinaryScanner, LineScanner {
  static final int NULL_LENGTH = -1;

  /** Marks the fields that a short line lacks. An invalid value before them is reported first. */
  static final int MISSING_LENGTH = -2;

  final InputBuffer input;
  final int[] starts;
  final int[] lengths;

  /** The one-based number of the line, or binary row, that is being scanned. */
  long lineNumber;

  /** The last record found is {@code input.bytes[recordStart, recordEnd)}. */
  int recordStart;

  int recordEnd;

  RecordScanner(InputBuffer input, int columnCount) {
    this.input = input;
    starts = new int[columnCount];
    lengths = new int[columnCount];
  }

  /** Finds the next record of the input, or returns false at the end. */
  abstract boolean findRecord();

  /** Finds the fields of the record {@code bytes[start, end)}, and decodes them in place. */
  abstract void splitRecord(byte[] bytes, int start, int end);

  static DatabaseException createFormatError(String message) {
    return new DatabaseException(SqlState.BAD_COPY_FILE_FORMAT, message);
  }
}
