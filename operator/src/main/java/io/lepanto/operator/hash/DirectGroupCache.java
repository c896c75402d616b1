package io.lepanto.operator.hash;

import io.lepanto.common.simd.ArrayKernels;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.DecimalVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.common.vector.StringPool;
import io.lepanto.operator.Batches;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Remembers groups in an array that the key itself indexes, while all key columns together span few
 * values. That spares hashing and comparing keys such as flags, dates and pooled strings. Not
 * thread-safe.
 */
final class DirectGroupCache {
  private static final int MAX_SLOT_COUNT = 1 << 15;

  /** A smaller batch does not pay for the array. */
  private static final int MIN_ROW_COUNT = 256;

  /** For each column, the range of its codes so far. */
  private final long[] minimums;

  private final long[] maximums;

  /** For each column, what its codes depend on: a pool, a scale or nothing. */
  private final @Nullable Object[] encodings;

  /** For each column, 1 if it has had a NULL, which then is its digit 0. */
  private final int[] nullDigitCounts;

  /** For each key, 1 plus its group, or 0 if that is not known. */
  private char[] groupsBySlot = new char[0];

  private int[] rowSlots = new int[0];
  private int[] digits = new int[0];
  private final Map<Representation, ColumnVector> scratchVectors =
      new EnumMap<>(Representation.class);
  private boolean isLayoutStale = true;
  private boolean isDisabled;

  DirectGroupCache(int columnCount) {
    minimums = new long[columnCount];
    maximums = new long[columnCount];
    nullDigitCounts = new int[columnCount];
    encodings = new Object[columnCount];
    Arrays.fill(minimums, Long.MAX_VALUE);
    Arrays.fill(maximums, Long.MIN_VALUE);
  }

  long getRetainedBytes() {
    return (long) Character.BYTES * groupsBySlot.length;
  }

  void clear() {
    isLayoutStale = true;
  }

  /**
   * Stores the known group of each row, or -1. Returns false if it does not apply to {@code keys}.
   */
  boolean tryFindGroups(RowBatch keys, int[] groups) {
    int rowCount = keys.getRowCount();
    if (isDisabled || rowCount < MIN_ROW_COUNT || !tryCoverKeys(keys)) {
      return false;
    }
    rowSlots = Batches.ensureLength(rowSlots, rowCount);
    for (int column = 0; column < minimums.length; column++) {
      appendDigits(
          keys.getColumn(column),
          column == 0
              ? 0
              : (int) (maximums[column] - minimums[column]) + 1 + nullDigitCounts[column],
          minimums[column] - nullDigitCounts[column],
          rowCount);
    }
    loadGroups(groupsBySlot, rowSlots, rowCount, groups);
    return true;
  }

  /** Records the group of a row of the last batch, unless its number is too large. */
  void recordGroup(int row, int group) {
    groupsBySlot[rowSlots[row]] = group < Character.MAX_VALUE ? (char) (group + 1) : 0;
  }

  private boolean tryCoverKeys(RowBatch keys) {
    double slotCount = 1;
    for (int column = 0; column < minimums.length; column++) {
      if (!tryCoverColumn(column, keys.getColumn(column))) {
        return false;
      }
      long span = maximums[column] - minimums[column];
      slotCount *=
          span < 0 ? Double.POSITIVE_INFINITY : (double) span + 1 + nullDigitCounts[column];
    }
    isDisabled = slotCount > MAX_SLOT_COUNT;
    if (isLayoutStale) {
      groupsBySlot = new char[isDisabled ? 0 : (int) slotCount];
      isLayoutStale = false;
    }
    return !isDisabled;
  }

  private boolean tryCoverColumn(int column, ColumnVector values) {
    long[] codes = values.getComparableLongs();
    StringPool pool = values instanceof BytesVector strings ? strings.getPool() : null;
    if (codes == null && pool == null) {
      return false;
    }
    int count = values.getSize();
    if (values.mayHaveNulls()) {
      isLayoutStale |= nullDigitCounts[column] == 0;
      nullDigitCounts[column] = 1;
      digits = Batches.ensureLength(digits, count);
      count = Batches.selectNonNull(values, digits);
      if (count == 0) {
        return minimums[column] <= maximums[column];
      }
      ColumnVector nonNullValues =
          scratchVectors.computeIfAbsent(values.getRepresentation(), ColumnVector::create);
      nonNullValues.gather(values, digits, count);
      values = nonNullValues;
      codes = values.getComparableLongs();
    }
    long[] extremes =
        codes == null
            ? findExtremeCodes((BytesVector) values)
            : ArrayKernels.findExtremes(codes, count);
    Object encoding =
        values instanceof DecimalVector decimals ? (Object) decimals.getScale() : pool;
    if (extremes[0] < minimums[column]
        || extremes[1] > maximums[column]
        || !Objects.equals(encoding, encodings[column])) {
      minimums[column] = Math.min(minimums[column], extremes[0]);
      maximums[column] = Math.max(maximums[column], extremes[1]);
      encodings[column] = encoding;
      isLayoutStale = true;
    }
    return true;
  }

  private static long[] findExtremeCodes(BytesVector strings) {
    int[] starts = strings.getStarts();
    int minimum = Integer.MAX_VALUE;
    int maximum = 0;
    for (int row = 0, count = strings.getSize(); row < count; row++) {
      minimum = Math.min(minimum, starts[row]);
      maximum = Math.max(maximum, starts[row]);
    }
    return new long[] {StringPool.getCode(minimum), StringPool.getCode(maximum)};
  }

  /** A slot is a number with one digit for each column. A {@code radix} of 0 starts it. */
  private void appendDigits(ColumnVector values, int radix, long base, int rowCount) {
    if (!values.mayHaveNulls()) {
      appendCodes(values, radix, (int) base, rowCount, rowSlots);
      return;
    }
    int[] slots = rowSlots;
    int[] newDigits = digits;
    appendCodes(values, 0, (int) base, rowCount, newDigits);
    ArrayKernels.replaceFlagged(newDigits, values.getNulls(), rowCount, 0);
    for (int row = 0; row < rowCount; row++) {
      slots[row] = slots[row] * radix + newDigits[row];
    }
  }

  private static void appendCodes(
      ColumnVector values, int radix, int base, int rowCount, int[] slots) {
    long[] codes = values.getComparableLongs();
    if (codes == null) {
      int[] starts = ((BytesVector) values).getStarts();
      for (int row = 0; row < rowCount; row++) {
        slots[row] = slots[row] * radix + StringPool.getCode(starts[row]) - base;
      }
    } else {
      for (int row = 0; row < rowCount; row++) {
        slots[row] = slots[row] * radix + (int) codes[row] - base;
      }
    }
  }

  private static void loadGroups(char[] table, int[] slots, int rowCount, int[] groups) {
    for (int row = 0; row < rowCount; row++) {
      groups[row] = table[slots[row]] - 1;
    }
  }
}
