package io.lepanto.operator.aggregate;

import io.lepanto.common.simd.ArrayKernels;
import io.lepanto.common.type.Decimal128;
import io.lepanto.common.type.Numerics;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.DecimalVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The exact sum of integers or decimals, or of their squares, as a decimal.
 *
 * <p>A sum has a compact part, a long at the scale of the first input, and a wide part that takes
 * whatever overflows or has another scale. Usually no group has a wide part.
 */
final class DecimalSumAccumulator implements Accumulator {
  private static final int NO_SCALE = -1;

  private final boolean sumsSquares;
  private final GroupValues compactParts = new GroupValues(0);

  /** It is NULL for a group without a wide part, and ends at the last group that has one. */
  private final DecimalVector wideParts = new DecimalVector();

  private final Decimal128 result = new Decimal128();
  private final Decimal128 operand = new Decimal128();
  private final DecimalVector overflowedPart = new DecimalVector();
  private final DecimalVector squares = new DecimalVector();
  private int scale = NO_SCALE;

  DecimalSumAccumulator(boolean sumsSquares) {
    this.sumsSquares = sumsSquares;
  }

  @Override
  public List<Representation> getStateRepresentations() {
    return List.of(Representation.DECIMAL);
  }

  @Override
  public void growTo(int groupCount) {
    compactParts.growTo(groupCount);
  }

  @Override
  public void clear() {
    compactParts.clear();
    wideParts.clear();
    scale = NO_SCALE;
  }

  @Override
  public void addRows(int[] groups, RowBatch arguments) {
    ColumnVector values = arguments.getColumn(0);
    addValues(groups, sumsSquares ? computeSquares(values) : values, arguments.getRowCount());
  }

  @Override
  public void addRowsToFirstGroup(int[] zeros, RowBatch arguments) {
    int rowCount = arguments.getRowCount();
    long[] values = sumsSquares || rowCount == 0 ? null : getCompactValues(arguments.getColumn(0));
    if (values != null && LongFold.areAllSmall(values, rowCount)) {
      addCompactValues(zeros, new long[] {ArrayKernels.sumValues(values, rowCount)}, 1);
    } else {
      addRows(zeros, arguments);
    }
  }

  @Override
  public void mergeStates(int[] groups, RowBatch states) {
    addValues(groups, states.getColumn(0), states.getRowCount());
  }

  @Override
  public void writeStates(int startGroup, int count, RowBatch states) {
    writeResults(startGroup, count, states.getColumn(0));
  }

  @Override
  public void writeResults(int startGroup, int count, ColumnVector results) {
    DecimalVector sums = (DecimalVector) results;
    if (wideParts.getSize() == 0 && scale != NO_SCALE && sums.getSize() == 0) {
      sums.resetCompact(count, scale);
      System.arraycopy(compactParts.getValues(), startGroup, sums.getUnscaledValues(), 0, count);
      compactParts.markNulls(startGroup, count, sums);
      return;
    }
    for (int group = startGroup; group < startGroup + count; group++) {
      BigDecimal sum = group < wideParts.getSize() ? (BigDecimal) wideParts.getValue(group) : null;
      if (!compactParts.isEmpty(group)) {
        BigDecimal compactPart = BigDecimal.valueOf(compactParts.getValues()[group], scale);
        sum = sum == null ? compactPart : sum.add(compactPart);
      }
      sums.appendValue(sum == null ? null : Numerics.checkLimits(sum));
    }
  }

  @Override
  public long getRetainedBytes() {
    return compactParts.getRetainedBytes() + wideParts.getRetainedBytes();
  }

  private void addValues(int[] groups, ColumnVector values, int count) {
    long[] compactValues = count == 0 ? null : getCompactValues(values);
    if (compactValues != null) {
      addCompactValues(groups, compactValues, count);
    } else {
      for (int row = 0; row < count; row++) {
        row =
            values instanceof DecimalVector decimals
                ? wideParts.addToValues(groups, decimals, row)
                : row;
        if (row < count) {
          addToWidePart(groups[row], values, row);
        }
      }
    }
  }

  private void addToWidePart(int group, ColumnVector values, int row) {
    if (group >= wideParts.getSize()) {
      int firstNewGroup = wideParts.extend(group + 1 - wideParts.getSize());
      Arrays.fill(wideParts.getWritableNulls(), firstNewGroup, group + 1, true);
    }
    if (wideParts.isNull(group)) {
      wideParts.getWritableNulls()[group] = false;
      wideParts.setUnscaled(group, 0, 0);
    }
    if (wideParts.tryLoadValue(group, result)
        && tryLoadValue(values, row, operand)
        && result.tryAdd(operand)) {
      wideParts.setDecimal(group, result);
    } else {
      wideParts.setDecimal(group, wideParts.getDecimal(group).add(getDecimal(values, row)));
    }
  }

  /** Returns the values as longs at the scale of the compact parts, or null if they are not. */
  private long @Nullable [] getCompactValues(ColumnVector values) {
    if (values instanceof DecimalVector decimals) {
      return decimals.isCompact() && adoptScale(decimals.getScale())
          ? decimals.getUnscaledValues()
          : null;
    }
    return adoptScale(0) ? ((LongVector) values).getValues() : null;
  }

  private boolean adoptScale(int valueScale) {
    if (scale == NO_SCALE) {
      scale = valueScale;
    }
    return scale == valueScale;
  }

  private void addCompactValues(int[] groups, long[] values, int count) {
    long[] sums = compactParts.getValues();
    for (int row = 0; row < count; row++) {
      long previousSum = sums[groups[row]];
      long sum = previousSum + values[row];
      if (((previousSum ^ sum) & (values[row] ^ sum)) < 0) {
        overflowedPart.fill(BigDecimal.valueOf(previousSum, scale), 1);
        addToWidePart(groups[row], overflowedPart, 0);
        sum = values[row];
      }
      sums[groups[row]] = sum;
    }
    compactParts.markNonEmpty(groups, count);
  }

  private DecimalVector computeSquares(ColumnVector values) {
    long[] longs = values.getComparableLongs();
    if (longs != null
        && Arrays.stream(ArrayKernels.findExtremes(longs, values.getSize()))
            .allMatch(value -> value == (int) value)) {
      squares.resetCompact(
          values.getSize(), values instanceof DecimalVector decimals ? 2 * decimals.getScale() : 0);
      long[] products = squares.getUnscaledValues();
      for (int row = 0, count = values.getSize(); row < count; row++) {
        products[row] = longs[row] * longs[row];
      }
      return squares;
    }
    squares.reset(values.getSize());
    for (int row = 0; row < values.getSize(); row++) {
      if (tryLoadValue(values, row, result)
          && tryLoadValue(values, row, operand)
          && result.tryMultiply(operand)) {
        squares.setDecimal(row, result);
      } else {
        squares.setDecimal(row, getDecimal(values, row).pow(2));
      }
    }
    return squares;
  }

  private static BigDecimal getDecimal(ColumnVector values, int row) {
    return values instanceof DecimalVector decimals
        ? decimals.getDecimal(row)
        : BigDecimal.valueOf(((LongVector) values).getValues()[row]);
  }

  private static boolean tryLoadValue(ColumnVector values, int row, Decimal128 target) {
    if (values instanceof DecimalVector decimals) {
      return decimals.tryLoadValue(row, target);
    }
    long value = ((LongVector) values).getValues()[row];
    target.setWords(value >> 63, value, 0);
    return true;
  }
}
