package io.lepanto.sql.optimizer;

import io.lepanto.common.type.DataType;
import io.lepanto.common.type.Representation;
import io.lepanto.sql.plan.AggregateCall;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.Coalesce;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.KeyTypes;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.Aggregate;
import io.lepanto.sql.plan.PlanNode.Join;
import io.lepanto.sql.plan.PlanNode.Project;
import io.lepanto.sql.plan.RowErrors;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates one input of a join before the join, if all arguments come from that input and the
 * statistics say that this removes most of its rows. The original aggregate merges the partial
 * results, or becomes a projection if the join leaves one row for each group.
 */
final class AggregatePushdown {
  /** The least number of rows for each partial group at which the extra aggregate is beneficial. */
  private static final double MIN_REDUCTION = 5;

  private final PlanningContext context;
  private final CardinalityEstimator estimator;

  AggregatePushdown(PlanningContext context, CardinalityEstimator estimator) {
    this.context = context;
    this.estimator = estimator;
  }

  /** Returns a plan with the outputs of {@code node}, whose joins have no keys yet. */
  PlanNode rewriteNode(PlanNode node) {
    if (!(node instanceof Aggregate aggregate)
        || aggregate.groupColumns().isEmpty()
        || !aggregate.aggregates().stream()
            .allMatch(call -> AggregatePlanner.isMergeable(call) && !call.isDistinct())) {
      return node;
    }
    Map<Column, Expression> definitions = new LinkedHashMap<>();
    List<Column> inputs = new ArrayList<>(aggregate.groupColumns());
    aggregate.aggregates().forEach(call -> inputs.addAll(call.listInputs()));
    inputs.forEach(column -> definitions.put(column, new ColumnReference(column)));
    PlanNode core = aggregate.input();
    for (; core instanceof Project project && !Plans.isVolatile(project); core = project.input()) {
      Map<Column, Expression> values = Plans.getDefinitions(project);
      definitions.replaceAll((_, value) -> Expressions.substituteColumns(value, values));
      if (definitions.values().stream()
          .anyMatch(value -> Plans.countNodes(value) > Plans.MAX_INLINED_NODE_COUNT)) {
        return node;
      }
    }
    if (!(core instanceof Join join)
        || Plans.isVolatile(join)
        || !List.of(JoinType.INNER, JoinType.LEFT, JoinType.RIGHT).contains(join.type())) {
      return node;
    }
    PlanNode pushed = pushIntoInput(aggregate, definitions, join, true);
    return Objects.requireNonNullElse(
        pushed == null ? pushIntoInput(aggregate, definitions, join, false) : pushed, node);
  }

  /**
   * Returns the rewritten aggregate, or null if the rewrite is invalid or useless.
   *
   * @param definitions each input column of {@code aggregate}, over the outputs of {@code join}
   */
  private @Nullable PlanNode pushIntoInput(
      Aggregate aggregate, Map<Column, Expression> definitions, Join join, boolean isLeft) {
    PlanNode input = isLeft ? join.left() : join.right();
    Set<Column> inputColumns = Set.copyOf(input.getOutputs());
    boolean isPadded = join.type() == (isLeft ? JoinType.RIGHT : JoinType.LEFT);
    Map<Column, Expression> arguments = new LinkedHashMap<>();
    for (AggregateCall call : aggregate.aggregates()) {
      call.listInputs().forEach(column -> arguments.put(column, definitions.get(column)));
    }
    // The arguments are now also computed for rows without a partner, and not for padded rows.
    boolean areArgumentsMovable =
        arguments.values().stream()
            .allMatch(
                value ->
                    Expressions.usesOnly(value, inputColumns)
                        && (isPadded
                            ? value instanceof ColumnReference
                            : !RowErrors.canFail(value)));
    List<Expression> groupValues =
        aggregate.groupColumns().stream()
            .map(column -> Objects.requireNonNull(definitions.get(column)))
            .toList();
    List<Column> keys =
        Plans.selectMatching(
            Expressions.listColumns(
                Plans.concatenate(Expressions.splitConjuncts(join.condition()), groupValues)),
            inputColumns::contains);
    if (!areArgumentsMovable || !isBeneficial(input, keys, join, isLeft)) {
      return null;
    }

    Map<Column, Column> argumentColumns = new HashMap<>();
    Map<Column, Expression> computedArguments = new LinkedHashMap<>();
    arguments.forEach(
        (column, value) -> {
          argumentColumns.put(
              column,
              value instanceof ColumnReference(Column source)
                  ? source
                  : context.copyColumn(column));
          if (!(value instanceof ColumnReference)) {
            computedArguments.put(argumentColumns.get(column), value);
          }
        });
    List<AggregateCall> partialCalls =
        aggregate.aggregates().stream()
            .map(
                call ->
                    call.mapInputs(column -> Objects.requireNonNull(argumentColumns.get(column)))
                        .withOutput(context.copyColumn(call.output())))
            .toList();
    PlanNode partial =
        new Aggregate(Plans.appendColumns(input, computedArguments), keys, partialCalls);
    PlanNode joined =
        Plans.rebuildJoin(
            join,
            isLeft ? rewriteNode(partial) : join.left(),
            isLeft ? join.right() : rewriteNode(partial),
            Expressions.splitConjuncts(join.condition()));
    return mergePartials(aggregate, groupValues, partialCalls, joined, isPadded);
  }

  private boolean isBeneficial(PlanNode input, List<Column> keys, Join join, boolean isLeft) {
    Estimate rows = estimator.estimatePlan(input);
    if (keys.isEmpty()
        || rows.isReplicated()
        || keys.stream()
            .anyMatch(key -> rows.getColumn(key).distinctCount() == 0 || !isExactKey(key.type()))) {
      return false;
    }
    // A selective join filters the scan of its probe side, which leaves less to aggregate.
    double rowCount = Math.min(rows.rowCount(), estimator.estimatePlan(join).rowCount());
    double keptFraction = isLeft ? 1 : rowCount / rows.rowCount();
    return keptFraction > 0.5
        && estimator.estimatePlan(new Aggregate(input, keys, List.of())).rowCount() * MIN_REDUCTION
            < rowCount;
  }

  /** Returns whether equal values are identical, unlike the numerics 1.0 and 1.00. */
  private static boolean isExactKey(DataType type) {
    return KeyTypes.isCanonical(type) && type.getRepresentation() != Representation.DECIMAL;
  }

  private PlanNode mergePartials(
      Aggregate aggregate,
      List<Expression> groupValues,
      List<AggregateCall> partialCalls,
      PlanNode joined,
      boolean isPadded) {
    List<Column> columns = new ArrayList<>(aggregate.groupColumns());
    List<Expression> values = new ArrayList<>(groupValues);
    for (int index = 0; index < partialCalls.size(); index++) {
      AggregateCall call = partialCalls.get(index);
      Expression value = new ColumnReference(call.output());
      if (isPadded && call.function().name().equals("count")) {
        long paddedCount = call.listInputs().isEmpty() ? 1 : 0;
        value =
            new Coalesce(
                List.of(value, new Constant(DataType.BIGINT, paddedCount)), DataType.BIGINT);
      }
      columns.add(context.copyColumn(call.output()));
      values.add(value);
    }
    PlanNode partials = new Project(joined, List.copyOf(columns), List.copyOf(values));
    if (PlanProperties.isUnique(aggregate.groupColumns(), partials)) {
      return new Project(joined, aggregate.getOutputs(), List.copyOf(values));
    }
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : aggregate.aggregates()) {
      Column partial = columns.get(groupValues.size() + calls.size());
      calls.add(
          context
              .createAggregate(AggregatePlanner.getMergeFunction(call), List.of(partial), null)
              .withOutput(call.output()));
    }
    return new Aggregate(partials, aggregate.groupColumns(), List.copyOf(calls));
  }
}
