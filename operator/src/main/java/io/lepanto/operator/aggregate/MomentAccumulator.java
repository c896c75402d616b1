package io.lepanto.operator.aggregate;

import io.lepanto.common.type.Representation;
import io.lepanto.common.type.Values;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The count, sums and sums of squared deviations of one or two floating-point arguments. Rows and
 * states are combined by Youngs and Cramer's update, which keeps sums instead of rounded means, and
 * so computes exact deviations of integers. The deviations of a constant argument are exactly zero.
 */
final class MomentAccumulator implements Accumulator {
  private static final int COUNT = 0;
  private static final int SUM_Y = 1;
  private static final int SUM_X = 2;
  private static final int SQUARES_Y = 3;
  private static final int SQUARES_X = 4;
  private static final int PRODUCTS = 5;

  /** The value that an argument has in all rows, or NaN. */
  private static final int CONSTANT_Y = 6;

  private static final int CONSTANT_X = 7;
  private static final int FIELD_COUNT = 8;

  private final Formula formula;
  private final double[] incoming = new double[FIELD_COUNT];
  private double[] fields = new double[0];
  private int groupCount;

  /** The moments of a group with rows. Y is the first argument and X the last. */
  record Moments(
      double count,
      double meanY,
      double meanX,
      double squaresY,
      double squaresX,
      double products) {}

  /** Computes the result of a group, or null where it is undefined. */
  @FunctionalInterface
  interface Formula {
    @Nullable Double computeResult(Moments moments);
  }

  MomentAccumulator(Formula formula) {
    this.formula = formula;
  }

  @Override
  public List<Representation> getStateRepresentations() {
    return Collections.nCopies(FIELD_COUNT, Representation.LONG);
  }

  @Override
  public void growTo(int newGroupCount) {
    if (newGroupCount * FIELD_COUNT > fields.length) {
      fields = Arrays.copyOf(fields, Math.max(newGroupCount * FIELD_COUNT, 2 * fields.length));
    }
    Arrays.fill(fields, groupCount * FIELD_COUNT, newGroupCount * FIELD_COUNT, 0);
    groupCount = newGroupCount;
  }

  @Override
  public void clear() {
    groupCount = 0;
  }

  @Override
  public void addRows(int[] groups, RowBatch arguments) {
    for (int row = 0; row < arguments.getRowCount(); row++) {
      double y = readDouble(arguments, 0, row);
      double x = readDouble(arguments, arguments.getColumnCount() - 1, row);
      incoming[COUNT] = 1;
      incoming[SUM_Y] = y;
      incoming[SUM_X] = x;
      incoming[CONSTANT_Y] = y;
      incoming[CONSTANT_X] = x;
      // An infinite or NaN argument makes its sums NaN.
      incoming[SQUARES_Y] = y * 0;
      incoming[SQUARES_X] = x * 0;
      incoming[PRODUCTS] = incoming[SQUARES_Y] + incoming[SQUARES_X];
      mergeIncoming(groups[row] * FIELD_COUNT);
    }
  }

  @Override
  public void mergeStates(int[] groups, RowBatch states) {
    for (int row = 0; row < states.getRowCount(); row++) {
      for (int field = 0; field < FIELD_COUNT; field++) {
        incoming[field] = readDouble(states, field, row);
      }
      mergeIncoming(groups[row] * FIELD_COUNT);
    }
  }

  @Override
  public void writeStates(int startGroup, int count, RowBatch states) {
    for (int field = 0; field < FIELD_COUNT; field++) {
      LongVector column = (LongVector) states.getColumn(field);
      for (int group = startGroup; group < startGroup + count; group++) {
        if (fields[group * FIELD_COUNT + COUNT] == 0) {
          column.appendNull();
        } else {
          column.appendLong(Values.encodeDouble(fields[group * FIELD_COUNT + field]));
        }
      }
    }
  }

  @Override
  public void writeResults(int startGroup, int count, ColumnVector results) {
    for (int group = startGroup; group < startGroup + count; group++) {
      int base = group * FIELD_COUNT;
      Moments moments =
          new Moments(
              fields[base + COUNT],
              fields[base + SUM_Y] / fields[base + COUNT],
              fields[base + SUM_X] / fields[base + COUNT],
              fields[base + SQUARES_Y],
              fields[base + SQUARES_X],
              fields[base + PRODUCTS]);
      Double result = moments.count() == 0 ? null : formula.computeResult(moments);
      results.appendValue(result == null ? null : Values.encodeDouble(result));
    }
  }

  @Override
  public long getRetainedBytes() {
    return (long) Double.BYTES * fields.length;
  }

  private void mergeIncoming(int base) {
    double previousCount = fields[base + COUNT];
    if (previousCount == 0) {
      System.arraycopy(incoming, 0, fields, base, FIELD_COUNT);
      return;
    }
    double divisor = previousCount * incoming[COUNT] * (previousCount + incoming[COUNT]);
    double deltaY = mergeSum(base, SUM_Y, CONSTANT_Y);
    double deltaX = mergeSum(base, SUM_X, CONSTANT_X);
    fields[base + COUNT] += incoming[COUNT];
    fields[base + SQUARES_Y] += incoming[SQUARES_Y] + deltaY * deltaY / divisor;
    fields[base + SQUARES_X] += incoming[SQUARES_X] + deltaX * deltaX / divisor;
    fields[base + PRODUCTS] += incoming[PRODUCTS] + deltaY * deltaX / divisor;
    if (Double.isInfinite(fields[base + SQUARES_Y])
        || Double.isInfinite(fields[base + SQUARES_X])) {
      throw LongFold.createFloatOverflowError();
    }
  }

  /** Adds an argument's incoming sum. Returns the difference of the means, times both counts. */
  private double mergeSum(int base, int sumField, int constantField) {
    double delta = 0;
    double sum = fields[base + sumField] + incoming[sumField];
    if (fields[base + constantField] != incoming[constantField]) {
      fields[base + constantField] = Double.NaN;
      delta = incoming[sumField] * (fields[base + COUNT] + incoming[COUNT]) - sum * incoming[COUNT];
    }
    fields[base + sumField] = sum;
    return delta;
  }

  private static double readDouble(RowBatch batch, int column, int row) {
    return Values.decodeDouble(((LongVector) batch.getColumn(column)).getValues()[row]);
  }
}
