package io.lepanto.keyed;

import io.lepanto.common.type.DataType;
import io.lepanto.sql.plan.AggregateCall;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.KeyTypes;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanTrees;
import io.lepanto.sql.plan.SortKey;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Says that of each partition of a plan's rows only the first ones matter.
 *
 * @param limit its own input is a placeholder
 * @param needsBothEnds whether as many last rows matter too
 */
record TopRows(
    List<Column> partition, List<SortKey> order, PlanNode.Limit limit, boolean needsBothEnds) {
  static final TopRows ANY_ROW = create(List.of(), List.of(), 1, false);

  /** Returns the rows that {@code node} needs of its input, or null if it needs all. */
  static @Nullable TopRows deriveForInput(PlanNode.Unary node, @Nullable TopRows output) {
    return switch (node) {
      case PlanNode.Limit limit
          when PlanTrees.getExpressions(limit).stream().noneMatch(Expressions::isVolatile) ->
          new TopRows(List.of(), List.of(), Program.detachLimit(limit), false);
      case PlanNode.Sort sort
          when output != null && output.partition.isEmpty() && output.order.isEmpty() ->
          new TopRows(List.of(), sort.keys(), output.limit, false);
      case PlanNode.Project project when output != null -> output.renameColumns(project);
      case PlanNode.Window window when window.maxRank() > 0 ->
          create(window.partitionBy(), window.orderBy(), window.maxRank(), false);
      case PlanNode.Aggregate aggregate -> deriveForExtremes(aggregate);
      default -> null;
    };
  }

  /**
   * Returns these rows in terms of the order of {@code key}, or null if that is another order.
   *
   * @param prefixLength the leading columns of {@code key} that have one value
   */
  @Nullable TopRows matchKey(List<Column> key, int prefixLength) {
    List<Column> prefix = key.subList(0, prefixLength);
    List<SortKey> remaining =
        order.stream()
            .filter(sortKey -> !prefix.contains(sortKey.column()))
            .limit(key.size() - prefixLength)
            .toList();
    for (int index = 0; index < remaining.size(); index++) {
      SortKey sortKey = remaining.get(index);
      if (!sortKey.column().equals(key.get(prefixLength + index))
          || !KeyTypes.isCanonical(sortKey.column().type())
          || sortKey.isDescending() != remaining.getFirst().isDescending()) {
        return null;
      }
    }
    return prefixLength < key.size() && prefix.containsAll(partition)
        ? new TopRows(List.of(), remaining, limit, needsBothEnds)
        : null;
  }

  boolean isDescending() {
    return !order.isEmpty() && order.getFirst().isDescending();
  }

  private static TopRows create(
      List<Column> partition, List<SortKey> order, long rowCount, boolean needsBothEnds) {
    Expression count = new Expression.Constant(DataType.BIGINT, rowCount);
    return new TopRows(
        partition, order, new PlanNode.Limit(Program.PLACEHOLDER, count, null), needsBothEnds);
  }

  private static @Nullable TopRows deriveForExtremes(PlanNode.Aggregate aggregate) {
    Set<Column> arguments = new HashSet<>();
    Set<String> names = new HashSet<>();
    for (AggregateCall call : aggregate.aggregates()) {
      arguments.addAll(call.arguments());
      names.add(call.filter() == null ? call.function().name() : "");
    }
    if (arguments.size() != 1 || !Set.of("min", "max").containsAll(names)) {
      return null;
    }
    SortKey key = new SortKey(arguments.iterator().next(), names.contains("max"), false);
    return create(aggregate.groupColumns(), List.of(key), 1, names.size() == 2);
  }

  private TopRows renameColumns(PlanNode.Project project) {
    Map<Column, Column> sources = Restrictions.findSourceColumns(project);
    return new TopRows(
        partition.stream().map(column -> sources.getOrDefault(column, column)).toList(),
        order.stream()
            .map(key -> key.withColumn(sources.getOrDefault(key.column(), key.column())))
            .toList(),
        limit,
        needsBothEnds);
  }
}
