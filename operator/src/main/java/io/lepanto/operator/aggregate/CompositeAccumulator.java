package io.lepanto.operator.aggregate;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.RowBatch;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate that is a formula over simpler ones, such as a sum divided by a count. Each part has
 * one state column, and the first is NULL for a group without rows, whose result is then NULL.
 */
final class CompositeAccumulator implements Accumulator {
  private final List<Accumulator> parts;
  private final Formula formula;

  /** Computes the result of a group with rows. */
  @FunctionalInterface
  interface Formula {
    @Nullable Object computeResult(List<Object> partStates);
  }

  CompositeAccumulator(List<Accumulator> parts, Formula formula) {
    this.parts = parts;
    this.formula = formula;
  }

  @Override
  public List<Representation> getStateRepresentations() {
    return parts.stream().map(part -> part.getStateRepresentations().getFirst()).toList();
  }

  @Override
  public void growTo(int groupCount) {
    parts.forEach(part -> part.growTo(groupCount));
  }

  @Override
  public void clear() {
    parts.forEach(Accumulator::clear);
  }

  @Override
  public void addRows(int[] groups, RowBatch arguments) {
    parts.forEach(part -> part.addRows(groups, arguments));
  }

  @Override
  public void addRowsToFirstGroup(int[] zeros, RowBatch arguments) {
    parts.forEach(part -> part.addRowsToFirstGroup(zeros, arguments));
  }

  @Override
  public void mergeStates(int[] groups, RowBatch states) {
    for (int index = 0; index < parts.size(); index++) {
      parts.get(index).mergeStates(groups, states.selectColumns(new int[] {index}));
    }
  }

  @Override
  public void writeStates(int startGroup, int count, RowBatch states) {
    for (int index = 0; index < parts.size(); index++) {
      parts.get(index).writeStates(startGroup, count, states.selectColumns(new int[] {index}));
    }
  }

  @Override
  public void writeResults(int startGroup, int count, ColumnVector results) {
    RowBatch states = RowBatch.create(getStateRepresentations());
    writeStates(startGroup, count, states);
    for (int row = 0; row < count; row++) {
      results.appendValue(
          states.getColumn(0).isNull(row)
              ? null
              : formula.computeResult(
                  states.getRow(row).stream().map(Objects::requireNonNull).toList()));
    }
  }

  @Override
  public long getRetainedBytes() {
    return parts.stream().mapToLong(Accumulator::getRetainedBytes).sum();
  }
}
