package io.lepanto.dataflow.executor;

import io.lepanto.common.type.DataType;
import io.lepanto.sql.plan.AggregateCall;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The finding that a sort with a limit needs only those input rows of {@code aggregate} whose group
 * is among the first {@code groupLimit} by {@code call} in descending order, or ties with them.
 *
 * @param keyColumns the key of the sorted groups, which is a subset of the group columns
 * @param call a count or an exact sum over the input of {@code aggregate}
 */
record TopGroups(
    PlanNode.Aggregate aggregate,
    List<Column> keyColumns,
    AggregateCall call,
    boolean nullsFirst,
    int groupLimit) {
  /** With a larger limit, the last group would rarely exceed the bound of a typical bucket. */
  private static final int MAX_GROUP_LIMIT = 2000;

  private static final Set<String> ADDITIVE_FUNCTIONS = Set.of("count", "sum", "$sum");
  private static final Set<DataType> EXACT_TYPES = Set.of(DataType.BIGINT, DataType.NUMERIC);

  /** Returns what the first {@code rowLimit} rows of {@code sort} need, or null for all rows. */
  static @Nullable TopGroups match(PlanNode.Sort sort, long rowLimit) {
    if (rowLimit < 1 || rowLimit > MAX_GROUP_LIMIT || sort.keys().isEmpty()) {
      return null;
    }
    SortKey key = sort.keys().getFirst();
    PlanNode.Aggregate aggregate = findAggregate(sort.input());
    if (!key.isDescending() || aggregate == null || aggregate.groupColumns().isEmpty()) {
      return null;
    }
    AggregateCall call = findCall(aggregate, traceColumn(sort.input(), key.column()));
    return call == null
        ? null
        : new TopGroups(aggregate, aggregate.groupColumns(), call, key.nullsFirst(), (int) rowLimit)
            .pushDown();
  }

  /** Moves to the first of two levels, as DISTINCT calls have, if the call adds up its results. */
  private TopGroups pushDown() {
    PlanNode.Aggregate inner = findAggregate(aggregate.input());
    if (inner == null || call.function().name().equals("count") || call.filter() != null) {
      return this;
    }
    List<Column> innerKeys = new ArrayList<>();
    for (Column column : keyColumns) {
      Column source = traceColumn(aggregate.input(), column);
      if (source == null || !inner.groupColumns().contains(source)) {
        return this;
      }
      innerKeys.add(source);
    }
    AggregateCall innerCall =
        findCall(inner, traceColumn(aggregate.input(), call.arguments().getFirst()));
    return innerCall == null
        ? this
        : new TopGroups(inner, innerKeys, innerCall, nullsFirst, groupLimit);
  }

  /** Returns the aggregate that is {@code node}, or has only projections between it and that. */
  private static PlanNode.@Nullable Aggregate findAggregate(PlanNode node) {
    return switch (node) {
      case PlanNode.Project project -> findAggregate(project.input());
      case PlanNode.Aggregate found -> found;
      default -> null;
    };
  }

  /** Returns the column below the projections at {@code node} that {@code column} equals. */
  private static @Nullable Column traceColumn(PlanNode node, Column column) {
    if (!(node instanceof PlanNode.Project project)) {
      return column;
    }
    Expression expression = project.expressions().get(project.columns().indexOf(column));
    if (expression instanceof Expression.Coalesce coalesce
        && coalesce.operands().getFirst() instanceof ColumnReference first
        && isCount(project.input(), first.column())) {
      expression = first;
    }
    return expression instanceof ColumnReference reference
        ? traceColumn(project.input(), reference.column())
        : null;
  }

  /** Returns whether {@code column} is a group's count or sum of counts, and so never NULL. */
  private static boolean isCount(PlanNode node, Column column) {
    PlanNode.Aggregate source = findAggregate(node);
    if (source == null || source.groupColumns().isEmpty()) {
      return false;
    }
    AggregateCall found = findCall(source, traceColumn(node, column));
    return found != null
        && (found.function().name().equals("count")
            || (found.filter() == null && isCount(source.input(), found.arguments().getFirst())));
  }

  /** Returns the call that computes {@code output}, if it is a count or an exact sum. */
  private static @Nullable AggregateCall findCall(
      PlanNode.Aggregate source, @Nullable Column output) {
    return source.aggregates().stream()
        .filter(candidate -> candidate.output().equals(output) && !candidate.isDistinct())
        .filter(candidate -> ADDITIVE_FUNCTIONS.contains(candidate.function().name()))
        .filter(candidate -> EXACT_TYPES.contains(candidate.function().resultType()))
        .findFirst()
        .orElse(null);
  }
}
