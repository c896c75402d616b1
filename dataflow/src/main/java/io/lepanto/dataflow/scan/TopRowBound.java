package io.lepanto.dataflow.scan;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.table.ColumnConstraint;
import io.lepanto.common.table.ValueRange;
import io.lepanto.common.type.Values;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.BatchSink;
import io.lepanto.operator.Limit;
import io.lepanto.operator.expression.LimitBounds;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.KeyTypes;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanTrees;
import io.lepanto.sql.plan.SortKey;
import io.lepanto.storage.Morsel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * A scan of which only the first rows in the order of one column matter. Any sample with enough
 * rows bounds that column, and the zone maps tell which morsels give a tight bound.
 *
 * @param orders one, or both directions of one column for a minimum and a maximum
 * @param limit null if one row suffices
 */
record TopRowBound(PlanNode.Scan scan, List<SortKey> orders, PlanNode.@Nullable Limit limit) {
  private static final int MAX_ROW_COUNT = 4096;

  /** The sample is read twice, so it is limited to this fraction of the morsels. */
  private static final int MORSELS_PER_SAMPLED_MORSEL = 8;

  /** Reads the values of the scan's rows in a morsel. */
  @FunctionalInterface
  interface Sampler {
    void readMorsel(Morsel morsel, PlanNode.Scan columnScan, BatchConsumer consumer);
  }

  /**
   * Returns the bound of the scan below {@code node}, if that is a top-n, a minimum or a maximum.
   */
  static @Nullable TopRowBound match(PlanNode node) {
    if (node instanceof PlanNode.Limit limit
        && limit.input() instanceof PlanNode.Sort sort
        && !sort.keys().isEmpty()
        && PlanTrees.getExpressions(limit).stream().noneMatch(Expressions::isVolatile)) {
      return findScan(sort.input(), sort.keys().subList(0, 1), limit);
    }
    if (node instanceof PlanNode.Aggregate aggregate
        && aggregate.groupColumns().isEmpty()
        && aggregate.aggregates().stream()
            .allMatch(
                call ->
                    call.filter() == null
                        && List.of("min", "max").contains(call.function().name()))) {
      return findScan(
          aggregate.input(),
          aggregate.aggregates().stream()
              .map(
                  call ->
                      new SortKey(
                          call.arguments().getFirst(), call.function().name().equals("max"), false))
              .distinct()
              .toList(),
          null);
    }
    return null;
  }

  private static @Nullable TopRowBound findScan(
      PlanNode node, List<SortKey> orders, PlanNode.@Nullable Limit limit) {
    if (orders.stream().map(SortKey::column).distinct().count() != 1
        || PlanTrees.getExpressions(node).stream().anyMatch(Expressions::isVolatile)) {
      return null;
    }
    Column column = orders.getFirst().column();
    return switch (node) {
      case PlanNode.Scan scan when KeyTypes.isCanonical(column.type()) ->
          new TopRowBound(scan, orders, limit);
      case PlanNode.Project project
          when project.expressions().get(project.columns().indexOf(column))
              instanceof Expression.ColumnReference(Column source) ->
          findScan(
              project.input(),
              orders.stream().map(order -> order.withColumn(source)).toList(),
              limit);
      default -> null;
    };
  }

  /**
   * Returns what all needed rows satisfy, on any node, or null if {@code morsels} give no bound.
   */
  @Nullable ColumnConstraint deriveConstraint(
      List<Morsel> morsels, Sampler sampler, StatementContext statement) {
    long rowCount = countNeededRows(statement);
    if (rowCount == 0 || rowCount > MAX_ROW_COUNT) {
      return null;
    }
    List<ValueRange> ranges = new ArrayList<>();
    for (SortKey order : orders) {
      Object bound = sampleBound(order, (int) rowCount, morsels, sampler);
      if (bound == null) {
        return null;
      }
      ranges.add(
          order.isDescending()
              ? new ValueRange(bound, true, null, false)
              : new ValueRange(null, false, bound, true));
    }
    return new ColumnConstraint(getColumnIndex(), ranges, orders.getFirst().nullsFirst());
  }

  private int getColumnIndex() {
    return scan.tableColumns().indexOf(orders.getFirst().column());
  }

  private long countNeededRows(StatementContext statement) {
    try {
      LimitBounds bounds =
          limit == null ? new LimitBounds(0, 1) : LimitBounds.evaluate(limit, statement);
      return Limit.addOffset(bounds.offset(), bounds.count());
    } catch (DatabaseException _) {
      return 0; // The limit reports its own error.
    }
  }

  /** Returns the value at position {@code rowCount} of a sample, or null if that is too small. */
  private @Nullable Object sampleBound(
      SortKey order, int rowCount, List<Morsel> morsels, Sampler sampler) {
    Comparator<Object> ascending = Values::compare;
    Comparator<Object> valueOrder = order.isDescending() ? ascending.reversed() : ascending;
    int columnIndex = getColumnIndex();
    PriorityQueue<Morsel> candidates =
        new PriorityQueue<>(
            Comparator.comparing(
                morsel -> requireNonNull(morsel.findBound(columnIndex, order.isDescending())),
                valueOrder));
    morsels.stream()
        .filter(morsel -> morsel.findBound(columnIndex, order.isDescending()) != null)
        .forEach(candidates::add);
    PriorityQueue<Object> firstValues = new PriorityQueue<>(valueOrder.reversed());
    BatchConsumer collector =
        new BatchSink(
            batch -> {
              ColumnVector values = batch.getColumn(0);
              for (int index = 0; index < batch.getRowCount(); index++) {
                // Keys ascend within a batch, so starting at the near end replaces the fewest
                // values.
                Object value =
                    values.getValue(order.isDescending() ? batch.getRowCount() - 1 - index : index);
                if (value != null
                    && (firstValues.size() < rowCount
                        || valueOrder.compare(value, firstValues.element()) < 0)) {
                  firstValues.add(value);
                  if (firstValues.size() > rowCount) {
                    firstValues.remove();
                  }
                }
              }
            });
    PlanNode.Scan columnScan =
        new PlanNode.Scan(
            scan.table(), scan.tableColumns(), List.of(order.column()), scan.filter());
    for (int remaining = morsels.size() / MORSELS_PER_SAMPLED_MORSEL;
        remaining > 0 && !candidates.isEmpty() && firstValues.size() < rowCount;
        remaining--) {
      sampler.readMorsel(candidates.remove(), columnScan, collector);
    }
    return firstValues.size() == rowCount ? firstValues.element() : null;
  }
}
