package io.lepanto.operator.aggregate;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import java.util.List;

/** Counts rows. */
final class CountAccumulator implements Accumulator {
  private final GroupValues counts = new GroupValues(0);

  @Override
  public List<Representation> getStateRepresentations() {
    return List.of(Representation.LONG);
  }

  @Override
  public void growTo(int groupCount) {
    counts.growTo(groupCount);
  }

  @Override
  public void clear() {
    counts.clear();
  }

  @Override
  public void addRows(int[] groups, RowBatch arguments) {
    long[] values = counts.getValues();
    for (int row = 0, rowCount = arguments.getRowCount(); row < rowCount; row++) {
      values[groups[row]]++;
    }
  }

  @Override
  public void addRowsToFirstGroup(int[] zeros, RowBatch arguments) {
    counts.getValues()[0] += arguments.getRowCount();
  }

  @Override
  public void mergeStates(int[] groups, RowBatch states) {
    long[] values = counts.getValues();
    long[] partialCounts = ((LongVector) states.getColumn(0)).getValues();
    for (int row = 0, rowCount = states.getRowCount(); row < rowCount; row++) {
      values[groups[row]] += partialCounts[row];
    }
  }

  @Override
  public void writeStates(int startGroup, int count, RowBatch states) {
    writeResults(startGroup, count, states.getColumn(0));
  }

  @Override
  public void writeResults(int startGroup, int count, ColumnVector results) {
    counts.appendValues(startGroup, count, results);
  }

  @Override
  public long getRetainedBytes() {
    return counts.getRetainedBytes();
  }
}
