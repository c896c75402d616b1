package io.lepanto.execution.copy;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.format.TypeCodec;
import io.lepanto.common.type.DataType;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.execution.operator.BatchConsumer;
import io.lepanto.execution.operator.RowSource;
import io.lepanto.execution.write.FailingRow;
import java.nio.charset.StandardCharsets;
import java.util.function.Supplier;

/**
 * Parses the data of a COPY FROM into column batches, reading only as fast as its consumer accepts
 * them. The context of an error names the line and, for a bad value, the column.
 */
public final class CopyReader implements RowSource {
  /** Ends a batch of wide rows early. */
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private static final int MAX_QUOTED_VALUE_BYTES = 100;

  private final String tableName;
  private final CopyFormat format;
  private final RecordScanner scanner;
  private final TypeCodec[] codecs;
  private final RowBatch batch;
  private final long[] lineNumbers = new long[RowBatch.TARGET_ROW_COUNT];

  public CopyReader(String tableName, CopyFormat format, CopySource source) {
    this.tableName = tableName;
    this.format = format;
    scanner = format.createScanner(source);
    codecs = format.createCodecs().toArray(TypeCodec[]::new);
    batch =
        RowBatch.create(format.columnTypes().stream().map(DataType::getRepresentation).toList());
  }

  @Override
  public void produce(Supplier<BatchConsumer> consumers) {
    BatchConsumer consumer = consumers.get();
    boolean hasMoreRows = true;
    while (hasMoreRows) {
      hasMoreRows = fillBatch();
      emitBatch(consumer);
    }
    consumer.finish();
  }

  /** Constraints are checked on this thread, on batches whose rows match those of the input. */
  private void emitBatch(BatchConsumer consumer) {
    try {
      consumer.accept(batch);
    } catch (DatabaseException e) {
      throw e.getCause() instanceof FailingRow row
          ? e.withField(ErrorField.CONTEXT, describeLine(lineNumbers[row.getRowIndex()]))
          : e;
    }
  }

  /** Replaces the rows of the batch. Returns false if the data has ended. */
  private boolean fillBatch() {
    batch.clear();
    int batchBytes = 0;
    while (batch.getRowCount() < RowBatch.TARGET_ROW_COUNT && batchBytes < MAX_BATCH_BYTES) {
      if (!scanRecord()) {
        return false;
      }
      for (int columnIndex = 0; columnIndex < codecs.length; columnIndex++) {
        appendField(columnIndex);
        batchBytes += scanner.lengths[columnIndex] + 1;
      }
      lineNumbers[batch.getRowCount()] = scanner.lineNumber;
      batch.setRowCount(batch.getRowCount() + 1);
    }
    return true;
  }

  private boolean scanRecord() {
    try {
      return scanner.scanRecord();
    } catch (DatabaseException e) {
      throw e.withField(ErrorField.CONTEXT, describeLine(scanner.lineNumber));
    }
  }

  private void appendField(int columnIndex) {
    ColumnVector column = batch.getColumn(columnIndex);
    byte[] bytes = scanner.input.bytes;
    int start = scanner.starts[columnIndex];
    int length = scanner.lengths[columnIndex];
    if (length == RecordScanner.MISSING_LENGTH) {
      throw RecordScanner.createFormatError(
              "missing data for column \"%s\"".formatted(format.columnNames().get(columnIndex)))
          .withField(ErrorField.CONTEXT, describeLine(scanner.lineNumber));
    }
    try {
      if (length == RecordScanner.NULL_LENGTH) {
        column.appendNull();
      } else if (format.options().isBinary()) {
        codecs[columnIndex].parseBinary(bytes, start, length, column, column.extend(1));
      } else {
        codecs[columnIndex].parseText(bytes, start, length, column, column.extend(1));
      }
    } catch (DatabaseException e) {
      throw e.withField(ErrorField.CONTEXT, describeField(columnIndex));
    }
  }

  private String describeLine(long lineNumber) {
    return "COPY %s, line %d".formatted(tableName, lineNumber);
  }

  private String describeField(int columnIndex) {
    String location =
        describeLine(scanner.lineNumber) + ", column " + format.columnNames().get(columnIndex);
    if (format.options().isBinary()) {
      return location;
    }
    int length = scanner.lengths[columnIndex];
    int quotedLength = Math.min(length, MAX_QUOTED_VALUE_BYTES);
    String value =
        new String(
            scanner.input.bytes, scanner.starts[columnIndex], quotedLength, StandardCharsets.UTF_8);
    return "%s: \"%s%s\"".formatted(location, value, quotedLength < length ? "..." : "");
  }
}
