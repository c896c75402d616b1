package io.lepanto.storage.table;

import io.lepanto.common.table.Partitioning;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.storage.encoding.ColumnBlock;
import io.lepanto.storage.encoding.RowSelection;
import io.lepanto.storage.file.BlockAccess;
import io.lepanto.storage.segment.KeyEncoder;
import io.lepanto.storage.segment.SegmentReader;
import io.lepanto.storage.segment.SegmentWriter;
import io.lepanto.storage.segment.SourceRows;
import io.lepanto.storage.segment.ValueFileResolver;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the versions of one frozen run that a merge keeps, in key order, a page at a time. */
final class MergeInput {
  private static final int BATCH_ROWS = ColumnBlock.PAGE_ROWS;

  /** Bounds the copy of a memtable's wide values that one batch holds. */
  private static final int MEMTABLE_BATCH_ROWS = 128;

  private final TableSchema schema;
  private final ResolvedRun resolved;
  private final Run run;
  private final long horizon;
  private final SegmentReader reader = new SegmentReader(BlockAccess.BACKGROUND);
  private final KeyEncoder keyEncoder;
  private final SourceRows rows;
  private final RowBatch keyColumns;
  private final LongVector timestamps = new LongVector();
  private final RowSelection selection = new RowSelection();
  private final int[] selectedRows = new int[BATCH_ROWS];
  private final int[] batchIndexes = IntStream.range(0, BATCH_ROWS).toArray();
  private final long[] deleteTimestamps = new long[BATCH_ROWS];

  /** The first eight bytes of each key, which decide most comparisons of random keys. */
  private final long[] keyPrefixes = new long[BATCH_ROWS];

  private int slice;
  private int group = -1;
  private int groupRowCount;
  private int groupPosition;
  private int @Nullable [] groupOrder;
  private GroupDeletes groupDeletes = GroupDeletes.NONE;
  private int batchPosition;

  MergeInput(TableSchema schema, ResolvedRun resolved, long horizon) {
    this.schema = schema;
    this.resolved = resolved;
    this.horizon = horizon;
    run = resolved.run();
    keyEncoder = new KeyEncoder(schema);
    RowBatch columns = RowBatch.create(schema.getRepresentations());
    keyColumns =
        columns.selectColumns(schema.keyColumns().stream().mapToInt(Integer::intValue).toArray());
    ValueFileResolver valueFiles =
        switch (run) {
          case SegmentRun segmentRun -> segmentRun.getSegment();
          case Memtable memtable -> memtable;
        };
    boolean[] @Nullable [] isReference = new boolean[columns.getColumnCount()][];
    for (int column = 0; column < run.getSchema().columns().size(); column++) {
      if (columns.getColumn(column) instanceof BytesVector) {
        isReference[column] = new boolean[BATCH_ROWS];
      }
    }
    rows = new SourceRows(columns, new BytesVector(), timestamps, valueFiles, isReference);
  }

  /** Makes at least one row current, or returns false at the end of the run. */
  boolean loadRows() {
    while (batchPosition == selection.getCount()) {
      if (groupPosition < groupRowCount) {
        readBatch();
      } else if (group + 1 < run.getFirstGroup(Partitioning.SLICE_COUNT)) {
        openNextGroup();
      } else {
        return false;
      }
    }
    return true;
  }

  /** Compares the key at {@code offset} from the current row with the current key of another. */
  int compareKeys(int offset, MergeInput other) {
    long prefix = keyPrefixes[batchPosition + offset];
    long otherPrefix = other.keyPrefixes[other.batchPosition];
    return prefix != otherPrefix
        ? Long.compareUnsigned(prefix, otherPrefix)
        : rows.keys().compareValues(batchPosition + offset, other.rows.keys(), other.batchPosition);
  }

  /**
   * Returns the number of loaded rows whose keys do not exceed the current key of {@code limit}.
   */
  int countRowsUpTo(@Nullable MergeInput limit) {
    int remaining = selection.getCount() - batchPosition;
    if (limit == null || compareKeys(remaining - 1, limit) <= 0) {
      return remaining;
    }
    int count = 1;
    while (compareKeys(count, limit) <= 0) {
      count++;
    }
    return count;
  }

  long getDeleteTimestamp(int offset) {
    return deleteTimestamps[batchPosition + offset];
  }

  void writeRows(SegmentWriter writer, int count) {
    writer.appendRows(rows, batchIndexes, batchPosition, count);
    batchPosition += count;
  }

  private void openNextGroup() {
    group++;
    while (run.getFirstGroup(slice + 1) <= group) {
      slice++;
    }
    groupRowCount = run.getRowCount(group);
    groupPosition = 0;
    groupOrder = run instanceof Memtable memtable ? memtable.sortRows(group) : null;
    groupDeletes = resolved.getDeletes(group);
  }

  private void readBatch() {
    int end =
        Math.min(
            groupRowCount, groupPosition + (groupOrder == null ? BATCH_ROWS : MEMTABLE_BATCH_ROWS));
    int count = 0;
    for (; groupPosition < end; groupPosition++) {
      int row = groupOrder == null ? groupPosition : groupOrder[groupPosition];
      selectedRows[count] = row;
      deleteTimestamps[count] = groupDeletes.findTimestamp(row);
      count += deleteTimestamps[count] > horizon ? 1 : 0;
    }
    if (groupOrder == null && count == BATCH_ROWS) {
      selection.selectRange(end - count, count);
    } else {
      selection.selectRows(selectedRows, count);
    }
    batchPosition = 0;
    for (int column = 0; column < schema.columns().size(); column++) {
      ColumnVector output = rows.columns().getColumn(column);
      boolean[] flags = rows.isReference()[column];
      if (flags == null) {
        run.readColumn(reader, schema, group, column, selection, output);
      } else if (run instanceof Memtable memtable) {
        memtable.readUnresolved(group, column, selection, (BytesVector) output, flags);
      } else {
        reader.readUnresolved(
            ((SegmentRun) run).getSegment(), group, column, selection, (BytesVector) output, flags);
      }
    }
    keyColumns.setRowCount(count);
    keyEncoder.encodeKeys(slice, keyColumns, rows.keys());
    for (int index = 0; index < count; index++) {
      keyPrefixes[index] = computePrefix(rows.keys(), index);
    }
    run.readTimestamps(reader, group, selection, timestamps);
    long[] values = timestamps.getValues();
    for (int index = 0; index < count; index++) {
      values[index] = values[index] <= horizon ? 0 : values[index];
    }
  }

  private static long computePrefix(BytesVector keys, int index) {
    long prefix = 0;
    for (int position = 0; position < Long.BYTES; position++) {
      int nextByte =
          position < keys.getLengths()[index]
              ? keys.getData()[keys.getStarts()[index] + position] & 0xff
              : 0;
      prefix = prefix << Byte.SIZE | nextByte;
    }
    return prefix;
  }
}
