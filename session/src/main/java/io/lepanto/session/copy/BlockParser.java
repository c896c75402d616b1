package io.lepanto.session.copy;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.format.TypeCodec;
import io.lepanto.common.type.DataType;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.write.SourceLines;
import java.nio.charset.StandardCharsets;
import java.util.stream.Stream;

/**
 * Converts blocks of records to batches, whose last column is the line number. The context of an
 * error names the line and, for a bad value, the column. An instance serves one thread.
 */
final class BlockParser {
  private static final int MAX_QUOTED_VALUE_BYTES = 100;

  private final String tableName;
  private final CopyFormat format;
  private final boolean isBinary;
  private final RecordScanner scanner;
  private final TypeCodec[] codecs;
  private final RowBatch batch;
  private final int[] fieldOffsets = new int[RowBatch.TARGET_ROW_COUNT];

  BlockParser(String tableName, CopyFormat format) {
    this.tableName = tableName;
    this.format = format;
    isBinary = format.options().isBinary();
    scanner = format.createScanner(() -> null);
    codecs = format.createCodecs().toArray(TypeCodec[]::new);
    batch =
        RowBatch.create(
            Stream.concat(format.columnTypes().stream(), Stream.of(DataType.BIGINT))
                .map(DataType::getRepresentation)
                .toList());
  }

  /** Returns the rows of {@code block}, in a batch that the next call reuses. */
  RowBatch parseBlock(RecordBlock block) {
    int rowCount = block.recordCount;
    for (int columnIndex = 0; columnIndex < batch.getColumnCount(); columnIndex++) {
      batch.getColumn(columnIndex).reset(rowCount);
    }
    batch.setRowCount(rowCount);
    long[] lineNumbers = ((LongVector) batch.getColumn(codecs.length)).getValues();
    System.arraycopy(block.lineNumbers, 0, lineNumbers, 0, rowCount);
    if (isBinary && tryParseColumns(block)) {
      return batch;
    }
    for (int row = 0; row < rowCount; row++) {
      try {
        scanner.splitRecord(block.bytes, block.offsets[row], block.offsets[row + 1]);
      } catch (DatabaseException e) {
        throw SourceLines.addContext(e, tableName, lineNumbers[row]);
      }
      for (int columnIndex = 0; columnIndex < codecs.length; columnIndex++) {
        parseField(block, row, columnIndex);
      }
    }
    return batch;
  }

  /**
   * Parses binary records a column at a time, which gives each loop one type. Returns false at a
   * bad value, so that the caller finds the first one in the order of the rows.
   */
  private boolean tryParseColumns(RecordBlock block) {
    System.arraycopy(block.offsets, 0, fieldOffsets, 0, block.recordCount);
    try {
      for (int columnIndex = 0; columnIndex < codecs.length; columnIndex++) {
        codecs[columnIndex].parseBinaryFields(
            block.bytes, fieldOffsets, block.recordCount, batch.getColumn(columnIndex));
      }
      return true;
    } catch (DatabaseException _) {
      return false;
    }
  }

  private void parseField(RecordBlock block, int row, int columnIndex) {
    ColumnVector column = batch.getColumn(columnIndex);
    int start = scanner.starts[columnIndex];
    int length = scanner.lengths[columnIndex];
    if (length == RecordScanner.MISSING_LENGTH) {
      throw SourceLines.addContext(
          RecordScanner.createFormatError(
              "missing data for column \"%s\"".formatted(format.columnNames().get(columnIndex))),
          tableName,
          block.lineNumbers[row]);
    }
    try {
      if (length == RecordScanner.NULL_LENGTH) {
        column.setNull(row);
      } else if (isBinary) {
        codecs[columnIndex].parseBinary(block.bytes, start, length, column, row);
      } else {
        codecs[columnIndex].parseText(block.bytes, start, length, column, row);
      }
    } catch (DatabaseException e) {
      throw e.withField(ErrorField.CONTEXT, describeField(block, row, columnIndex));
    }
  }

  private String describeField(RecordBlock block, int row, int columnIndex) {
    String location =
        SourceLines.describeLine(tableName, block.lineNumbers[row])
            + ", column "
            + format.columnNames().get(columnIndex);
    if (isBinary) {
      return location;
    }
    int length = scanner.lengths[columnIndex];
    int quotedLength = Math.min(length, MAX_QUOTED_VALUE_BYTES);
    String value =
        new String(block.bytes, scanner.starts[columnIndex], quotedLength, StandardCharsets.UTF_8);
    return "%s: \"%s%s\"".formatted(location, value, quotedLength < length ? "..." : "");
  }
}
