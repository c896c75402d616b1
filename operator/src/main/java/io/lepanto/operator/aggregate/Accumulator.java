package io.lepanto.operator.aggregate;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.RowBatch;
import java.util.List;

/**
 * The states of one aggregate for consecutively numbered groups.
 *
 * <p>A state can be written as a row of columns and merged into another accumulator of the same
 * aggregate. A state whose first column is NULL is empty. {@link FilteredAccumulator} removes such
 * states, and rows with NULL arguments, before they get here. The write methods may run
 * concurrently with each other.
 */
interface Accumulator {
  List<Representation> getStateRepresentations();

  /** Returns how many leading arguments must not be NULL for a row to count. */
  default int getStrictArgumentCount() {
    return Integer.MAX_VALUE;
  }

  /** Adds empty groups until there are {@code groupCount}. */
  void growTo(int groupCount);

  /** Removes all groups. */
  void clear();

  /** Adds row i of {@code arguments} to the group {@code groups[i]}. */
  void addRows(int[] groups, RowBatch arguments);

  /** Adds every row of {@code arguments} to group 0; {@code zeros} has a zero for each row. */
  default void addRowsToFirstGroup(int[] zeros, RowBatch arguments) {
    addRows(zeros, arguments);
  }

  /** Merges row i of {@code states} into the group {@code groups[i]}, after what it has. */
  void mergeStates(int[] groups, RowBatch states);

  /**
   * Appends the states of {@code count} groups to the vectors, but not the row count, of a batch.
   */
  void writeStates(int startGroup, int count, RowBatch states);

  /** Appends the results of {@code count} groups. It does not change their states. */
  void writeResults(int startGroup, int count, ColumnVector results);

  long getRetainedBytes();

  /** An accumulator whose state is its result, and which merges a state as it adds a row. */
  interface SelfMerging extends Accumulator {
    @Override
    default void mergeStates(int[] groups, RowBatch states) {
      addRows(groups, states);
    }

    @Override
    default void writeStates(int startGroup, int count, RowBatch states) {
      writeResults(startGroup, count, states.getColumn(0));
    }
  }
}
