package io.lepanto.operator.aggregate;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import java.util.List;

/** Applies a {@link LongFold}. */
final class LongAccumulator implements Accumulator.SelfMerging {
  private final LongFold fold;
  private final boolean isNullWhenEmpty;
  private final GroupValues states;

  /** Unless {@code isNullWhenEmpty}, a group without rows yields the identity of {@code fold}. */
  LongAccumulator(LongFold fold, boolean isNullWhenEmpty) {
    this.fold = fold;
    this.isNullWhenEmpty = isNullWhenEmpty;
    states = new GroupValues(fold.getIdentity());
  }

  @Override
  public List<Representation> getStateRepresentations() {
    return List.of(Representation.LONG);
  }

  @Override
  public void growTo(int groupCount) {
    states.growTo(groupCount);
  }

  @Override
  public void clear() {
    states.clear();
  }

  @Override
  public void addRows(int[] groups, RowBatch arguments) {
    long[] values = ((LongVector) arguments.getColumn(0)).getValues();
    fold.foldGroups(states.getValues(), groups, values, arguments.getRowCount());
    if (isNullWhenEmpty) {
      states.markNonEmpty(groups, arguments.getRowCount());
    }
  }

  @Override
  public void addRowsToFirstGroup(int[] zeros, RowBatch arguments) {
    long[] values = ((LongVector) arguments.getColumn(0)).getValues();
    states.getValues()[0] = fold.foldAll(states.getValues()[0], values, arguments.getRowCount());
    states.markNonEmpty(zeros, Math.min(1, arguments.getRowCount()));
  }

  @Override
  public void writeResults(int startGroup, int count, ColumnVector results) {
    states.appendValues(startGroup, count, results);
    if (isNullWhenEmpty) {
      states.markNulls(startGroup, count, results);
    }
  }

  @Override
  public long getRetainedBytes() {
    return states.getRetainedBytes();
  }
}
