package io.lepanto.dataflow.scan;

import io.lepanto.common.table.ValueRange;
import io.lepanto.dataflow.distribution.Distribution;
import io.lepanto.dataflow.distribution.SliceSet;
import io.lepanto.operator.filter.RuntimeFilter;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A join's offer to remove rows that it would not match, on its way down the plan to a scan.
 *
 * @param columns the join key, as outputs of the plan node that the offer has reached
 */
public record ScanFilter(List<Column> columns, Factory factory) {
  /** Builds the filter once a scan can use it. */
  @FunctionalInterface
  public interface Factory {
    /**
     * Prepares the filter. It is collective.
     *
     * @param isScanPartitionedOnKey whether the scanned table is distributed on exactly this key
     * @param scannedRowCount the rows that this node is about to scan
     */
    SliceFilters createFilter(boolean isScanPartitionedOnKey, long scannedRowCount);
  }

  /** Gives the filter for the slices that a scan is about to read. */
  @FunctionalInterface
  public interface SliceFilters {
    /** Returns null if no filter is known for {@code slices}, or none is worth its cost. */
    @Nullable RuntimeFilter getFilter(SliceSet slices, long scannedRowCount);

    /** Returns the values that the only column must have in all slices, or null for any. */
    default @Nullable List<ValueRange> findRanges() {
      return null;
    }
  }

  /** Only prunes row groups and pages, by their zone maps. */
  private record RangeFilters(List<ValueRange> ranges) implements SliceFilters {
    @Override
    public @Nullable RuntimeFilter getFilter(SliceSet slices, long scannedRowCount) {
      return null;
    }

    @Override
    public List<ValueRange> findRanges() {
      return ranges;
    }
  }

  public static ScanFilter createForRanges(Column column, List<ValueRange> ranges) {
    return new ScanFilter(List.of(column), (_, _) -> new RangeFilters(ranges));
  }

  /** Returns those of {@code filters} on the outputs of {@code node} that hold for an input. */
  public static List<ScanFilter> pushDown(List<ScanFilter> filters, PlanNode node, int inputIndex) {
    PlanNode input = node.getInputs().get(inputIndex);
    Function<Column, @Nullable Column> mapping =
        switch (node) {
          case PlanNode.Filter _, PlanNode.Sort _ -> column -> column;
          case PlanNode.Project project -> column -> findSource(project, column);
          case PlanNode.Aggregate aggregate ->
              column -> aggregate.groupColumns().contains(column) ? column : null;
          case PlanNode.UnionAll union ->
              column -> input.getOutputs().get(union.columns().indexOf(column));
          case PlanNode.Join join -> column -> findSource(join, inputIndex, column);
          default -> _ -> null;
        };
    List<ScanFilter> pushedFilters = new ArrayList<>();
    for (ScanFilter filter : filters) {
      List<Column> columns = filter.columns.stream().map(mapping).filter(Objects::nonNull).toList();
      if (columns.size() == filter.columns.size()) {
        pushedFilters.add(new ScanFilter(columns, filter.factory));
      }
    }
    return pushedFilters;
  }

  private static @Nullable Column findSource(PlanNode.Project project, Column column) {
    Expression expression = project.expressions().get(project.columns().indexOf(column));
    return expression instanceof ColumnReference reference ? reference.column() : null;
  }

  /** Removing a row from an input must only remove output rows, never null-extend others. */
  private static @Nullable Column findSource(PlanNode.Join join, int inputIndex, Column column) {
    JoinType type = join.type();
    boolean isSafe =
        inputIndex == 0
            ? type != JoinType.RIGHT && type != JoinType.FULL
            : !type.keepsUnmatchedLeftRows();
    boolean keysAreEqual =
        type == JoinType.INNER || type == JoinType.SEMI || type == JoinType.RIGHT_SEMI;
    List<Column> inputColumns = join.getInputs().get(inputIndex).getOutputs();
    return Stream.concat(
            Stream.of(column),
            keysAreEqual ? Distribution.findEqualColumns(join.keys(), column) : Stream.empty())
        .filter(candidate -> isSafe && inputColumns.contains(candidate))
        .findFirst()
        .orElse(null);
  }
}
