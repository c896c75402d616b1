package io.lepanto.operator.aggregate;

import io.lepanto.common.simd.Selections;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.common.vector.RowView;
import io.lepanto.operator.Batches;
import io.lepanto.operator.Columns;
import io.lepanto.operator.hash.Keys;
import io.lepanto.operator.sort.BatchSorter;
import io.lepanto.operator.sort.SortColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One aggregate call over consecutively numbered groups. It picks the arguments from input batches,
 * and applies FILTER and the rule that an aggregate ignores NULLs. Only the write methods may run
 * concurrently.
 */
public final class FilteredAccumulator {
  private final Accumulator accumulator;
  private final int[] inputColumns;
  private final int filterColumn;
  private final int strictArgumentCount;
  private final RowView selectedArguments;
  private final RowBatch selectedStates;
  private int[] selection = new int[0];
  private int[] selectedGroups = new int[0];

  public FilteredAccumulator(
      List<Representation> inputRepresentations, AggregationSpecification.Call call) {
    Accumulator plain = AggregateFunctions.createAccumulator(call);
    filterColumn = call.filterColumn();
    strictArgumentCount = Math.min(plain.getStrictArgumentCount(), call.argumentColumns().length);
    inputColumns =
        IntStream.concat(
                Arrays.stream(call.argumentColumns()),
                call.orderBy().stream().mapToInt(SortColumn::columnIndex))
            .toArray();
    List<Representation> representations =
        Columns.selectRepresentations(inputRepresentations, inputColumns);
    accumulator =
        call.isDistinct() || !call.orderBy().isEmpty()
            ? new CollectingAccumulator(
                representations, strictArgumentCount, rows -> aggregateInOrder(call, rows))
            : plain;
    selectedArguments = new RowView(representations);
    selectedStates = RowBatch.create(accumulator.getStateRepresentations());
  }

  public List<Representation> getStateRepresentations() {
    return accumulator.getStateRepresentations();
  }

  /** Adds empty groups until there are {@code groupCount}. */
  public void growTo(int groupCount) {
    accumulator.growTo(groupCount);
  }

  /** Removes all groups. */
  public void clear() {
    accumulator.clear();
  }

  /**
   * Adds row i of {@code input} to the group {@code groups[i]}.
   *
   * @param isAllFirstGroup promises that every group is 0, which allows faster loops
   */
  public void addRows(int[] groups, RowBatch input, boolean isAllFirstGroup) {
    RowBatch arguments = input.selectColumns(inputColumns);
    int count = selectRows(input, arguments);
    if (count < input.getRowCount()) {
      arguments = selectedArguments.selectRows(arguments, selection, count);
      groups = isAllFirstGroup ? groups : gatherGroups(groups, count);
    }
    if (isAllFirstGroup) {
      accumulator.addRowsToFirstGroup(groups, arguments);
    } else {
      accumulator.addRows(groups, arguments);
    }
  }

  /** Merges row i of {@code states} into the group {@code groups[i]}, after what it has. */
  public void mergeStates(int[] groups, RowBatch states) {
    if (states.getColumn(0).mayHaveNulls()) {
      selection = Batches.ensureLength(selection, states.getRowCount());
      int count = Batches.selectNonNull(states.getColumn(0), selection);
      selectedStates.gather(states, selection, count);
      accumulator.mergeStates(gatherGroups(groups, count), selectedStates);
    } else {
      accumulator.mergeStates(groups, states);
    }
  }

  /**
   * Appends the states of {@code count} groups to the vectors, but not the row count, of a batch.
   */
  public void writeStates(int startGroup, int count, RowBatch states) {
    accumulator.writeStates(startGroup, count, states);
  }

  /** Appends the results of {@code count} groups, which can receive more rows afterwards. */
  public void writeResults(int startGroup, int count, ColumnVector results) {
    accumulator.writeResults(startGroup, count, results);
  }

  /** Returns the state of each row of {@code input} by itself. It discards all groups. */
  RowBatch convertToStates(RowBatch input) {
    int rowCount = input.getRowCount();
    if (filterColumn == AggregationSpecification.NO_FILTER) {
      if (accumulator instanceof Accumulator.SelfMerging) {
        return input.selectColumns(inputColumns);
      } else if (accumulator instanceof CountAccumulator && strictArgumentCount == 0) {
        ((LongVector) selectedStates.getColumn(0)).fillConstant(1, rowCount);
        return selectedStates;
      } else if (accumulator instanceof CountAccumulator && strictArgumentCount == 1) {
        LongVector counts = (LongVector) selectedStates.getColumn(0);
        counts.reset(rowCount);
        long[] values = counts.getValues();
        boolean[] nulls = input.getColumn(inputColumns[0]).getNulls();
        for (int row = 0; row < rowCount; row++) {
          values[row] = nulls[row] ? 0 : 1;
        }
        return selectedStates;
      }
    }
    clear();
    growTo(rowCount);
    addRows(Batches.getIdentity(rowCount), input, false);
    selectedStates.clear();
    writeStates(0, rowCount, selectedStates);
    return selectedStates;
  }

  public long getRetainedBytes() {
    return accumulator.getRetainedBytes();
  }

  /** Returns whether a state keeps its rows, so that merging states saves no memory. */
  boolean collectsRows() {
    return accumulator instanceof CollectingAccumulator;
  }

  /** Returns the number of rows that count. Unless that is all of them, it fills the selection. */
  private int selectRows(RowBatch input, RowBatch arguments) {
    int count = input.getRowCount();
    boolean mayDropRows = filterColumn != AggregationSpecification.NO_FILTER;
    for (int index = 0; index < strictArgumentCount; index++) {
      mayDropRows |= arguments.getColumn(index).mayHaveNulls();
    }
    if (!mayDropRows) {
      return count;
    }
    selection = Batches.ensureLength(selection, count);
    int checkedCount = 0;
    if (filterColumn == AggregationSpecification.NO_FILTER) {
      count = Batches.selectNonNull(arguments.getColumn(checkedCount++), selection);
    } else {
      LongVector filter = (LongVector) input.getColumn(filterColumn);
      int[] allRows = Batches.getIdentity(count);
      count =
          Selections.selectRange(
              filter.getValues(), filter.getNulls(), count, 1, 1, allRows, selection);
    }
    for (int index = checkedCount; index < strictArgumentCount; index++) {
      count = Batches.removeNulls(arguments.getColumn(index), selection, count);
    }
    return count;
  }

  private int[] gatherGroups(int[] groups, int count) {
    selectedGroups = Batches.ensureLength(selectedGroups, count);
    Batches.gatherInts(groups, selection, count, selectedGroups);
    return selectedGroups;
  }

  /** Evaluates a DISTINCT or ordered call over one group's arguments, followed by its sort keys. */
  private static @Nullable Object aggregateInOrder(
      AggregationSpecification.Call call, RowBatch rows) {
    int[] argumentColumns = IntStream.range(0, call.argumentColumns().length).toArray();
    List<SortColumn> ordering = new ArrayList<>();
    for (SortColumn key : call.orderBy()) {
      ordering.add(
          new SortColumn(
              argumentColumns.length + ordering.size(), key.isDescending(), key.nullsFirst()));
    }
    if (call.isDistinct()) {
      Arrays.stream(argumentColumns)
          .forEach(column -> ordering.add(new SortColumn(column, false, false)));
    }
    int[] sortedRows = BatchSorter.sortRows(rows, ordering, () -> {});
    RowBatch arguments = rows.selectColumns(argumentColumns);
    int count = 0;
    for (int row : sortedRows) {
      if (count == 0
          || !call.isDistinct()
          || !Keys.areEqual(arguments, row, arguments, sortedRows[count - 1])) {
        sortedRows[count++] = row;
      }
    }
    RowBatch sortedArguments = RowBatch.create(arguments.getRepresentations());
    sortedArguments.gather(arguments, sortedRows, count);
    return AggregateFunctions.aggregateRows(call.function(), call.argumentTypes(), sortedArguments);
  }
}
