package io.lepanto.operator.aggregate;

import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import java.util.Arrays;

/** One long for each group, and whether the group has received a value. */
final class GroupValues {
  private final long initialValue;
  private long[] values = new long[0];

  private boolean[] isEmpty = new boolean[0];

  private int groupCount;

  /** All groups before this one have a value. */
  private int firstEmptyGroup;

  GroupValues(long initialValue) {
    this.initialValue = initialValue;
  }

  long[] getValues() {
    return values;
  }

  boolean isEmpty(int group) {
    return isEmpty[group];
  }

  void growTo(int newGroupCount) {
    if (newGroupCount > values.length) {
      values = Arrays.copyOf(values, Math.max(newGroupCount, 2 * values.length));
      isEmpty = Arrays.copyOf(isEmpty, values.length);
    }
    Arrays.fill(values, groupCount, newGroupCount, initialValue);
    Arrays.fill(isEmpty, groupCount, newGroupCount, true);
    groupCount = newGroupCount;
  }

  void clear() {
    groupCount = 0;
    firstEmptyGroup = 0;
  }

  /** Records that {@code groups[0, count)} have values. It is free once every group has one. */
  void markNonEmpty(int[] groups, int count) {
    if (firstEmptyGroup == groupCount) {
      return;
    }
    for (int row = 0; row < count; row++) {
      isEmpty[groups[row]] = false;
    }
    if (!isEmpty[firstEmptyGroup]) {
      int start = firstEmptyGroup;
      int change = Arrays.mismatch(isEmpty, start, groupCount - 1, isEmpty, start + 1, groupCount);
      firstEmptyGroup = change < 0 ? groupCount : start + change + 1;
    }
  }

  /** Appends the values of {@code count} groups, whether or not they are empty. */
  void appendValues(int startGroup, int count, ColumnVector target) {
    int offset = target.extend(count);
    System.arraycopy(values, startGroup, ((LongVector) target).getValues(), offset, count);
  }

  /** Sets the last {@code count} values of {@code target} to NULL where their group is empty. */
  void markNulls(int startGroup, int count, ColumnVector target) {
    if (firstEmptyGroup < startGroup + count) {
      System.arraycopy(
          isEmpty, startGroup, target.getWritableNulls(), target.getSize() - count, count);
    }
  }

  long getRetainedBytes() {
    return (Long.BYTES + 1L) * values.length;
  }
}
