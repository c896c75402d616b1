package io.lepanto.execution.operator.aggregate;

import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import java.util.Arrays;

/** One long for each group, and whether the group has received a value. */
final class GroupValues {
  private final long initialValue;
  private long[] values = new long[0];

  /** 1 for a group without a value. */
  private byte[] emptyFlags = new byte[0];

  private int groupCount;
  private int emptyCount;

  GroupValues(long initialValue) {
    this.initialValue = initialValue;
  }

  long[] getValues() {
    return values;
  }

  boolean isEmpty(int group) {
    return emptyFlags[group] != 0;
  }

  void growTo(int newGroupCount) {
    if (newGroupCount > values.length) {
      values = Arrays.copyOf(values, Math.max(newGroupCount, 2 * values.length));
      emptyFlags = Arrays.copyOf(emptyFlags, values.length);
    }
    Arrays.fill(values, groupCount, newGroupCount, initialValue);
    Arrays.fill(emptyFlags, groupCount, newGroupCount, (byte) 1);
    emptyCount += newGroupCount - groupCount;
    groupCount = newGroupCount;
  }

  void clear() {
    groupCount = 0;
    emptyCount = 0;
  }

  /** Records that {@code groups[0, count)} have values. It is free once every group has one. */
  void markNonEmpty(int[] groups, int count) {
    if (emptyCount > 0) {
      int markedCount = 0;
      for (int row = 0; row < count; row++) {
        markedCount += emptyFlags[groups[row]];
        emptyFlags[groups[row]] = 0;
      }
      emptyCount -= markedCount;
    }
  }

  /** Appends the values of {@code count} groups, whether or not they are empty. */
  void appendValues(int startGroup, int count, ColumnVector target) {
    int offset = target.extend(count);
    System.arraycopy(values, startGroup, ((LongVector) target).getValues(), offset, count);
  }

  /** Sets the last {@code count} values of {@code target} to NULL where their group is empty. */
  void markNulls(int startGroup, int count, ColumnVector target) {
    if (emptyCount > 0) {
      boolean[] nulls = target.getWritableNulls();
      int offset = target.getSize() - count;
      for (int index = 0; index < count; index++) {
        nulls[offset + index] = emptyFlags[startGroup + index] != 0;
      }
    }
  }

  long getRetainedBytes() {
    return (Long.BYTES + 1L) * values.length;
  }
}
