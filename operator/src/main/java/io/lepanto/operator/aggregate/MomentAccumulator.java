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
 * The count, means and sums of squared deviations of one or two floating-point arguments. Rows and
 * states are combined by Chan's pairwise update, which does not cancel catastrophically.
 */
final class MomentAccumulator implements Accumulator {
  private static final int COUNT = 0;
  private static final int MEAN_Y = 1;
  private static final int MEAN_X = 2;
  private static final int SQUARES_Y = 3;
  private static final int SQUARES_X = 4;
  private static final int PRODUCTS = 5;
  private static final int FIELD_COUNT = 6;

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
      incoming[MEAN_Y] = y;
      incoming[MEAN_X] = x;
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
              fields[base + MEAN_Y],
              fields[base + MEAN_X],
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
    double incomingShare = incoming[COUNT] / (previousCount + incoming[COUNT]);
    double weight = previousCount * incomingShare;
    double deltaY = incoming[MEAN_Y] - fields[base + MEAN_Y];
    double deltaX = incoming[MEAN_X] - fields[base + MEAN_X];
    fields[base + COUNT] += incoming[COUNT];
    fields[base + MEAN_Y] += deltaY * incomingShare;
    fields[base + MEAN_X] += deltaX * incomingShare;
    fields[base + SQUARES_Y] += incoming[SQUARES_Y] + deltaY * deltaY * weight;
    fields[base + SQUARES_X] += incoming[SQUARES_X] + deltaX * deltaX * weight;
    fields[base + PRODUCTS] += incoming[PRODUCTS] + deltaY * deltaX * weight;
    if (Double.isInfinite(fields[base + SQUARES_Y])
        || Double.isInfinite(fields[base + SQUARES_X])) {
      throw LongFold.createFloatOverflowError();
    }
  }

  private static double readDouble(RowBatch batch, int column, int row) {
    return Values.decodeDouble(((LongVector) batch.getColumn(column)).getValues()[row]);
  }
}
