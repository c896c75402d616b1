package io.lepanto.dataflow;

import io.lepanto.common.table.TableSchema;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.optimizer.StatisticsProvider;
import io.lepanto.storage.ColumnStatistics;
import io.lepanto.storage.TableStatistics;
import io.lepanto.transaction.FragmentAccess;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Estimates a table from the part of it on this node. Hash placement makes a fragment a random
 * sample of the table, so planning needs no message and no ANALYZE command.
 */
public final class LocalStatisticsProvider implements StatisticsProvider {
  private static final int BISECTION_STEPS = 30;

  private final FragmentAccess fragments;
  private final int fragmentCount;

  public LocalStatisticsProvider(FragmentAccess fragments, int fragmentCount) {
    this.fragments = fragments;
    this.fragmentCount = fragmentCount;
  }

  @Override
  public @Nullable TableEstimate findEstimate(TableDescriptor table) {
    TableSchema schema = table.schema();
    TableStatistics sample = fragments.computeLocalStatistics(schema.tableId());
    if (sample == null) {
      return null;
    }
    int scale = schema.isReplicated() ? 1 : fragmentCount;
    List<ColumnEstimate> columns = new ArrayList<>();
    for (ColumnStatistics column : sample.columns()) {
      double valueCount = Math.max(0, sample.rowCount() - column.nullCount());
      double distinctCount = Math.min(valueCount, (double) column.estimateDistinctCount());
      boolean isPlacementKey = schema.distributionColumns().equals(List.of(columns.size()));
      columns.add(
          new ColumnEstimate(
              isPlacementKey
                  ? distinctCount * scale
                  : extrapolateDistinctCount(valueCount, distinctCount, scale),
              1 - valueCount / Math.max(1, sample.rowCount()),
              column.minimum(),
              column.maximum()));
    }
    return new TableEstimate((double) sample.rowCount() * scale, columns);
  }

  @Override
  public double estimateRowCount(TableDescriptor table) {
    TableSchema schema = table.schema();
    Long rowCount = fragments.estimateLocalRowCount(schema.tableId());
    return rowCount == null
        ? Double.POSITIVE_INFINITY
        : rowCount.doubleValue() * (schema.isReplicated() ? 1 : fragmentCount);
  }

  /** Finds the uniform domain that explains the sample, and draws {@code scale} times as many. */
  static double extrapolateDistinctCount(double valueCount, double distinctCount, int scale) {
    if (distinctCount == 0) {
      return 0;
    }
    double low = distinctCount;
    double high = 100 * valueCount * scale;
    for (int step = 0; step < BISECTION_STEPS; step++) {
      double domainSize = Math.sqrt(low * high);
      if (computeExpectedDistinctCount(domainSize, valueCount) < distinctCount) {
        low = domainSize;
      } else {
        high = domainSize;
      }
    }
    return computeExpectedDistinctCount(low, valueCount * scale);
  }

  private static double computeExpectedDistinctCount(double domainSize, double drawCount) {
    return -domainSize * Math.expm1(-drawCount / domainSize);
  }
}
