package io.lepanto.operator.write;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.ChunkReader;
import io.lepanto.operator.ForwardingConsumer;
import io.lepanto.operator.OperatorContext;
import io.lepanto.operator.RowBuffer;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * The line of COPY data from which each row that this node writes came, by the hash of its primary
 * key. A duplicate key is found only after all rows are written, and this names its line. It takes
 * 16 bytes a row, and spills. Thread-safe.
 */
public final class SourceLines {
  private final String tableName;
  private final TableSchema schema;
  private final int[] keyColumns;
  private final RowBuffer entries;

  /** {@code schema} is that of the table {@code tableName}, or of one of its unique indexes. */
  public SourceLines(OperatorContext context, String tableName, TableSchema schema) {
    this.tableName = tableName;
    this.schema = schema;
    keyColumns = schema.keyColumns().stream().mapToInt(Integer::intValue).toArray();
    entries = new RowBuffer(context, List.of(Representation.LONG, Representation.LONG));
  }

  public static String describeLine(String tableName, long lineNumber) {
    return "COPY %s, line %d".formatted(tableName, lineNumber);
  }

  public static DatabaseException addContext(
      DatabaseException error, String tableName, long lineNumber) {
    return error.withField(ErrorField.CONTEXT, describeLine(tableName, lineNumber));
  }

  /** Returns an operator that records and removes the line number, the last column of its input. */
  public BatchConsumer createRecorder(BatchConsumer consumer) {
    BatchConsumer writer = entries.createWriter();
    int[] tableColumns = IntStream.range(0, schema.columns().size()).toArray();
    LongVector hashes = new LongVector();
    return new ForwardingConsumer(consumer) {
      @Override
      public void accept(RowBatch batch) {
        hashes.reset(batch.getRowCount());
        batch.computeHashes(keyColumns, hashes.getValues());
        ColumnVector[] columns = {hashes, batch.getColumn(tableColumns.length)};
        writer.accept(new RowBatch(columns, batch.getRowCount()));
        downstream.accept(batch.selectColumns(tableColumns));
      }

      @Override
      public void finish() {
        writer.finish();
        downstream.finish();
      }
    };
  }

  /** Adds to {@code error} the second line that has {@code keyValues}, or else the only one. */
  public DatabaseException addDuplicateLine(DatabaseException error, List<Object> keyValues) {
    RowBatch key =
        RowBatch.create(
            schema.keyColumns().stream()
                .map(column -> schema.columns().get(column).representation())
                .toList());
    key.appendValues(keyValues);
    long[] keyHash = new long[1];
    key.computeHashes(IntStream.range(0, keyColumns.length).toArray(), keyHash);
    NavigableSet<Long> firstLines = new TreeSet<>();
    ChunkReader reader = new ChunkReader(entries.getRepresentations());
    for (int chunkIndex = 0; chunkIndex < entries.getChunkCount(); chunkIndex++) {
      RowBatch chunk = entries.readChunk(chunkIndex, reader);
      long[] hashes = ((LongVector) chunk.getColumn(0)).getValues();
      for (int row = 0; row < chunk.getRowCount(); row++) {
        if (hashes[row] == keyHash[0]) {
          firstLines.add(((LongVector) chunk.getColumn(1)).getValues()[row]);
          if (firstLines.size() > 2) {
            firstLines.removeLast();
          }
        }
      }
    }
    return firstLines.isEmpty() ? error : addContext(error, tableName, firstLines.getLast());
  }
}
