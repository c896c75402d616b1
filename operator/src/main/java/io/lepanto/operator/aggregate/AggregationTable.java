package io.lepanto.operator.aggregate;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.Batches;
import io.lepanto.operator.hash.GroupTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Groups and their accumulators. It takes raw rows or state rows, and yields state rows or results.
 * Without group columns it always has one group. Only the write methods may run concurrently.
 */
final class AggregationTable {
  private final GroupTable groupTable;
  private final FilteredAccumulator[] accumulators;
  private final int[] rawKeyColumns;
  private final int[] stateKeyColumns;

  /** For each call, the indexes of its columns in a state row. */
  private final int[][] stateColumns;

  private final List<Representation> stateRepresentations;
  private final boolean collectsRows;
  private int[] groups = new int[0];

  AggregationTable(AggregationSpecification specification) {
    rawKeyColumns = specification.groupColumns();
    stateKeyColumns = IntStream.range(0, rawKeyColumns.length).toArray();
    groupTable = new GroupTable(specification.getKeyRepresentations());
    stateRepresentations = new ArrayList<>(specification.getKeyRepresentations());
    accumulators = new FilteredAccumulator[specification.calls().size()];
    stateColumns = new int[accumulators.length][];
    for (int index = 0; index < accumulators.length; index++) {
      accumulators[index] =
          new FilteredAccumulator(
              specification.inputRepresentations(), specification.calls().get(index));
      int firstColumn = stateRepresentations.size();
      stateRepresentations.addAll(accumulators[index].getStateRepresentations());
      stateColumns[index] = IntStream.range(firstColumn, stateRepresentations.size()).toArray();
    }
    collectsRows = Arrays.stream(accumulators).anyMatch(FilteredAccumulator::collectsRows);
    growAccumulators(getGroupCount());
  }

  List<Representation> getStateRepresentations() {
    return List.copyOf(stateRepresentations);
  }

  int getGroupCount() {
    return isGlobal() ? 1 : groupTable.getGroupCount();
  }

  long getRetainedBytes() {
    long totalBytes = groupTable.getRetainedBytes();
    for (FilteredAccumulator accumulator : accumulators) {
      totalBytes += accumulator.getRetainedBytes();
    }
    return totalBytes;
  }

  /** See {@link FilteredAccumulator#collectsRows}. */
  boolean collectsRows() {
    return collectsRows;
  }

  /** Removes all rows and keeps the capacity. */
  void clear() {
    groupTable.clear();
    for (FilteredAccumulator accumulator : accumulators) {
      accumulator.clear();
    }
    growAccumulators(getGroupCount());
  }

  /** Adds every row of {@code batch}. */
  void addRows(RowBatch batch, RowSink.Kind kind) {
    groups = Batches.ensureLength(groups, batch.getRowCount());
    if (!isGlobal()) {
      groupTable.findOrAddGroups(selectKeys(batch, kind), groups);
      growAccumulators(getGroupCount());
    }
    addRowsToGroups(batch, kind, groups);
  }

  /** See {@link GroupTable#findGroups}. */
  void findGroups(RowBatch batch, RowSink.Kind kind, int[] rowGroups) {
    groupTable.findGroups(selectKeys(batch, kind), rowGroups);
  }

  /** Adds row i of {@code batch} to the existing group {@code rowGroups[i]}. */
  void addRowsToGroups(RowBatch batch, RowSink.Kind kind, int[] rowGroups) {
    for (int index = 0; index < accumulators.length; index++) {
      if (kind == RowSink.Kind.RAW) {
        accumulators[index].addRows(rowGroups, batch, isGlobal());
      } else {
        accumulators[index].mergeStates(rowGroups, batch.selectColumns(stateColumns[index]));
      }
    }
  }

  /**
   * Returns one state row for each raw row, without grouping. The result is valid until the next
   * call and shares vectors with {@code batch}. This table must not be used for anything else.
   */
  RowBatch convertToStates(RowBatch batch) {
    ColumnVector[] columns = new ColumnVector[stateRepresentations.size()];
    for (int column : stateKeyColumns) {
      columns[column] = batch.getColumn(rawKeyColumns[column]);
    }
    for (int index = 0; index < accumulators.length; index++) {
      RowBatch states = accumulators[index].convertToStates(batch);
      for (int column = 0; column < states.getColumnCount(); column++) {
        columns[stateColumns[index][column]] = states.getColumn(column);
      }
    }
    return new RowBatch(columns, batch.getRowCount());
  }

  /** Returns the number of batches in which the write methods divide the groups. */
  int getBatchCount() {
    return Math.ceilDiv(getGroupCount(), RowBatch.TARGET_ROW_COUNT);
  }

  /** Replaces the rows of {@code target} with one batch of state rows. */
  void writeStates(int batchIndex, RowBatch target) {
    int startGroup = writeKeys(batchIndex, target);
    for (int index = 0; index < accumulators.length; index++) {
      accumulators[index].writeStates(
          startGroup, target.getRowCount(), target.selectColumns(stateColumns[index]));
    }
  }

  /** Replaces the rows of {@code target} with one batch of results. */
  void writeResults(int batchIndex, RowBatch target) {
    int startGroup = writeKeys(batchIndex, target);
    for (int index = 0; index < accumulators.length; index++) {
      accumulators[index].writeResults(
          startGroup, target.getRowCount(), target.getColumn(rawKeyColumns.length + index));
    }
  }

  /** Resets {@code target} to the keys and row count of a batch, and returns its first group. */
  private int writeKeys(int batchIndex, RowBatch target) {
    int startGroup = batchIndex * RowBatch.TARGET_ROW_COUNT;
    int count = Math.min(RowBatch.TARGET_ROW_COUNT, getGroupCount() - startGroup);
    target.clear();
    for (int column : stateKeyColumns) {
      ColumnVector keys = groupTable.getGroupKeys().getColumn(column);
      if (keys instanceof BytesVector strings && strings.getPool() == null) {
        // This shares the bytes. A copy of long keys could be as large as the table.
        target
            .getColumn(column)
            .gather(keys, IntStream.range(startGroup, startGroup + count).toArray(), count);
      } else {
        target.getColumn(column).appendRange(keys, startGroup, count);
      }
    }
    target.setRowCount(count);
    return startGroup;
  }

  private RowBatch selectKeys(RowBatch batch, RowSink.Kind kind) {
    return batch.selectColumns(kind == RowSink.Kind.RAW ? rawKeyColumns : stateKeyColumns);
  }

  private void growAccumulators(int groupCount) {
    for (FilteredAccumulator accumulator : accumulators) {
      accumulator.growTo(groupCount);
    }
  }

  private boolean isGlobal() {
    return rawKeyColumns.length == 0;
  }
}
