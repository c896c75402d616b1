package io.lepanto.operator.aggregate;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.DecimalVector;
import io.lepanto.common.vector.RowBatch;
import java.util.Arrays;
import java.util.List;

/** Keeps one value of any representation for each group, and lets each row replace it. */
final class ReplacingAccumulator implements Accumulator.SelfMerging {
  private static final long MIN_COMPACTION_BYTES = 64 << 10;

  private final Reducer reducer;
  private ColumnVector states;

  /** Replaced strings leave garbage in the vector, which is copied when it reaches this size. */
  private long compactionBytes = MIN_COMPACTION_BYTES;

  /** Combines a value with the state of a group. Neither is NULL. */
  @FunctionalInterface
  interface Reducer {
    void reduceValue(ColumnVector states, int group, ColumnVector values, int row);

    /**
     * Adds all values at once, given that the first has been added, or does nothing and returns
     * false.
     */
    default boolean tryReduceBatch(ColumnVector states, int[] groups, ColumnVector values) {
      return false;
    }
  }

  private record Extreme(int sign) implements Reducer {
    @Override
    public void reduceValue(ColumnVector states, int group, ColumnVector values, int row) {
      if (Integer.signum(values.compareValues(row, states, group)) == sign) {
        states.copyValue(group, values, row);
      }
    }

    @Override
    public boolean tryReduceBatch(ColumnVector states, int[] groups, ColumnVector values) {

      if (!(states instanceof DecimalVector extremes
          && values instanceof DecimalVector decimals
          && extremes.hasScaleOf(decimals))) {
        return false;
      }
      long[] current = extremes.getUnscaledValues();
      long[] candidates = decimals.getUnscaledValues();
      boolean[] isEmpty = states.getWritableNulls();
      long inversion = sign >> 1;
      for (int row = 0; row < values.getSize(); row++) {
        int group = groups[row];
        current[group] =
            isEmpty[group]
                ? candidates[row]
                : Math.max(current[group] ^ inversion, candidates[row] ^ inversion) ^ inversion;
        isEmpty[group] = false;
      }
      return true;
    }
  }

  ReplacingAccumulator(Representation representation, Reducer reducer) {
    this.reducer = reducer;
    states = ColumnVector.create(representation);
  }

  /** Returns an accumulator of the maximum if {@code sign} is 1, and of the minimum if it is -1. */
  static ReplacingAccumulator createExtreme(Representation representation, int sign) {
    return new ReplacingAccumulator(representation, new Extreme(sign));
  }

  @Override
  public List<Representation> getStateRepresentations() {
    return List.of(states.getRepresentation());
  }

  @Override
  public void growTo(int groupCount) {
    int firstNewGroup = states.extend(groupCount - states.getSize());
    Arrays.fill(states.getWritableNulls(), firstNewGroup, groupCount, true);
  }

  @Override
  public void clear() {
    states.clear();
  }

  @Override
  public void addRows(int[] groups, RowBatch arguments) {
    ColumnVector values = arguments.getColumn(0);
    for (int row = 0; row < arguments.getRowCount(); row++) {
      if (states.isNull(groups[row])) {
        states.copyValue(groups[row], values, row);
      } else {
        reducer.reduceValue(states, groups[row], values, row);
      }
      if (row == 0 && reducer.tryReduceBatch(states, groups, values)) {
        break;
      }
    }
    if (states instanceof BytesVector && states.getRetainedBytes() > compactionBytes) {
      ColumnVector compacted = new BytesVector();
      compacted.appendRange(states, 0, states.getSize());
      states = compacted;
      compactionBytes = Math.max(MIN_COMPACTION_BYTES, 2 * compacted.getRetainedBytes());
    }
  }

  @Override
  public void writeResults(int startGroup, int count, ColumnVector results) {
    results.appendRange(states, startGroup, count);
  }

  @Override
  public long getRetainedBytes() {
    return states.getRetainedBytes();
  }
}
