package io.lepanto.operator.pruning;

import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.DecimalVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.aggregate.AggregationSpecification;
import java.util.Arrays;

/**
 * Computes how much each row can add to its group's count or sum. A contribution is never negative.
 * It is infinite if the row may leave the sum NULL and NULL sorts first. An instance belongs to one
 * thread.
 */
final class Contributions {
  private final AggregationSpecification.Call call;
  private final boolean isCount;
  private final double skippedRowContribution;
  private double[] contributions = new double[0];

  Contributions(GroupRanking ranking) {
    call = ranking.getCall();
    isCount = call.function().name().equals("count");
    skippedRowContribution = !isCount && ranking.nullsFirst() ? Double.POSITIVE_INFINITY : 0;
  }

  /** Returns the contribution of each row, in an array that is valid until the next call. */
  double[] computeContributions(RowBatch batch) {
    int rowCount = batch.getRowCount();
    if (contributions.length < rowCount) {
      contributions = new double[Math.max(rowCount, RowBatch.TARGET_ROW_COUNT)];
    }
    if (isCount) {
      Arrays.fill(contributions, 0, rowCount, 1);
    } else {
      convertAddends(batch.getColumn(call.argumentColumns()[0]), rowCount);
    }
    for (int column : call.argumentColumns()) {
      skipNulls(batch.getColumn(column), rowCount);
    }
    if (call.filterColumn() != AggregationSpecification.NO_FILTER) {
      LongVector filter = (LongVector) batch.getColumn(call.filterColumn());
      for (int row = 0; row < rowCount; row++) {
        if (filter.isNull(row) || filter.getValues()[row] == 0) {
          contributions[row] = skippedRowContribution;
        }
      }
    }
    return contributions;
  }

  boolean hasInfiniteContribution(RowBatch batch) {
    if (isCount) {
      return false;
    }
    double[] values = computeContributions(batch);
    for (int row = 0; row < batch.getRowCount(); row++) {
      if (values[row] == Double.POSITIVE_INFINITY) {
        return true;
      }
    }
    return false;
  }

  private void convertAddends(ColumnVector addends, int rowCount) {
    if (!(addends instanceof DecimalVector decimals)) {
      convertLongs(((LongVector) addends).getValues(), 1, rowCount);
    } else if (decimals.isCompact()) {
      convertLongs(decimals.getUnscaledValues(), Math.pow(10, -decimals.getScale()), rowCount);
    } else {
      for (int row = 0; row < rowCount; row++) {
        if (!decimals.isNull(row)) {
          contributions[row] = Math.max(0, decimals.getDecimal(row).doubleValue());
        }
      }
    }
  }

  private void convertLongs(long[] values, double factor, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      contributions[row] = (double) Math.max(0, values[row]) * factor;
    }
  }

  private void skipNulls(ColumnVector argument, int rowCount) {
    if (argument.mayHaveNulls()) {
      for (int row = 0; row < rowCount; row++) {
        if (argument.isNull(row)) {
          contributions[row] = skippedRowContribution;
        }
      }
    }
  }
}
