package io.lepanto.operator.function;

import io.lepanto.common.simd.Selections;
import io.lepanto.common.type.DataType;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.DecimalVector;
import io.lepanto.operator.Batches;
import io.lepanto.sql.plan.KeyTypes;
import java.math.RoundingMode;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * The loop of {@code greatest} and {@code least}, which ignore NULLs and keep the first of equal
 * values.
 */
final class ExtremeKernel implements Kernel {
  private final @Nullable Comparator<Object> comparator;
  private final int sign;
  private final ColumnVector replacements;
  private int[] positions = new int[0];
  private long[] rescaledValues = new long[0];

  /** A {@code sign} of 1 selects the greatest argument, and -1 the least. */
  ExtremeKernel(DataType type, int sign) {
    comparator = KeyTypes.isCanonical(type) ? null : ValueOrder.getComparator(type);
    this.sign = sign;
    replacements = ColumnVector.create(type.getRepresentation());
  }

  @Override
  public void apply(ColumnVector[] arguments, ColumnVector result, StatementContext context) {
    int rowCount = result.getSize();
    positions = Batches.ensureLength(positions, rowCount);
    result.clear();
    result.appendRange(arguments[0], 0, rowCount);
    for (int index = 1; index < arguments.length; index++) {
      if (!tryCompareLongs(result, arguments[index])) {
        compareValues(result, arguments[index]);
      }
      replacements.gather(
          arguments[index], positions, Selections.selectNegative(positions, rowCount, positions));
      if (replacements.getSize() > 0) {
        result.scatter(replacements, positions);
      }
    }
    replacements.clear();
  }

  /** Like {@link #compareValues}, if both vectors are longs at one scale. */
  private boolean tryCompareLongs(ColumnVector current, ColumnVector next) {
    long[] currentValues = current.getComparableLongs();
    long[] nextValues = next.getComparableLongs();
    if (currentValues == null
        || nextValues == null
        || current.mayHaveNulls()
        || next.mayHaveNulls()) {
      return false;
    }
    if (current instanceof DecimalVector left
        && next instanceof DecimalVector right
        && !left.hasScaleOf(right)) {
      rescaledValues = Batches.ensureLength(rescaledValues, next.getSize());
      if (right.getScale() > left.getScale()
          || !DecimalArithmetic.tryRoundCompact(
              right, left.getScale(), RoundingMode.DOWN, rescaledValues)) {
        return false;
      }
      nextValues = rescaledValues;
    }
    for (int row = 0; row < next.getSize(); row++) {
      positions[row] =
          (sign > 0
                      ? Math.max(currentValues[row], nextValues[row])
                      : Math.min(currentValues[row], nextValues[row]))
                  == currentValues[row]
              ? 0
              : -1;
    }
    return true;
  }

  /**
   * Makes {@link #positions} negative in the rows in which {@code next} replaces {@code current}.
   */
  private void compareValues(ColumnVector current, ColumnVector next) {
    for (int row = 0; row < next.getSize(); row++) {
      if (current.isNull(row) || next.isNull(row)) {
        positions[row] = next.isNull(row) ? 0 : -1;
      } else {
        positions[row] =
            sign
                * Integer.signum(
                    comparator == null
                        ? current.compareValues(row, next, row)
                        : comparator.compare(current.getValue(row), next.getValue(row)));
      }
    }
  }
}
