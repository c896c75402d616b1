package io.lepanto.sql.optimizer;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DataType;
import io.lepanto.sql.plan.AggregateCall;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.Call;
import io.lepanto.sql.plan.Expression.Coalesce;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expression.Comparison;
import io.lepanto.sql.plan.Expression.ComparisonOperator;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.Expression.IsNull;
import io.lepanto.sql.plan.Expression.Not;
import io.lepanto.sql.plan.Expression.Or;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.OrderedPlan;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.Aggregate;
import io.lepanto.sql.plan.PlanNode.CteScan;
import io.lepanto.sql.plan.PlanNode.Expand;
import io.lepanto.sql.plan.PlanNode.Filter;
import io.lepanto.sql.plan.PlanNode.Join;
import io.lepanto.sql.plan.PlanNode.Limit;
import io.lepanto.sql.plan.PlanNode.Project;
import io.lepanto.sql.plan.PlanNode.RecursiveUnion;
import io.lepanto.sql.plan.PlanNode.Sort;
import io.lepanto.sql.plan.PlanNode.Unary;
import io.lepanto.sql.plan.PlanNode.UnionAll;
import io.lepanto.sql.plan.PlanNode.Values;
import io.lepanto.sql.plan.PlanNode.Window;
import io.lepanto.sql.plan.PlanNode.With;
import io.lepanto.sql.plan.PlanTrees;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Decorrelates an arbitrary subquery by evaluating it for all values of its outer columns at once
 * (Neumann and Kemper, "Unnesting Arbitrary Queries").
 *
 * <p>The <em>domain</em> is the set of distinct values of those columns. It is joined in below the
 * lowest operator that uses them, and travels upwards as extra key columns, by which aggregates,
 * windows and limits then partition their input. Where a filter equates each outer column with an
 * inner expression, that expression serves as the key, and the domain is not needed.
 */
final class DomainBinder {
  /** A plan whose {@code keys} tell, for each row, the outer values to which it belongs. */
  record Bound(PlanNode plan, List<Column> keys) {}

  private final PlanningContext context;
  private final Correlation correlation;
  private final List<Column> outerColumns;
  private final boolean requiresDomain;
  private final Supplier<PlanNode> domainFactory;
  private final Set<Integer> correlatedCteIds = new HashSet<>();

  /**
   * Creates a binder for one subquery.
   *
   * @param requiresDomain whether the subquery must not be evaluated for values outside the domain
   * @param domainFactory yields the domain with new columns, in the order of the outer ones
   */
  DomainBinder(Correlation correlation, boolean requiresDomain, Supplier<PlanNode> domainFactory) {
    this.correlation = correlation;
    this.requiresDomain = requiresDomain;
    context = correlation.context();
    outerColumns = correlation.outerColumns();
    this.domainFactory = domainFactory;
  }

  /** Returns whether {@code plan} must be evaluated anew for each value of the domain. */
  private boolean isCorrelated(PlanNode plan) {
    return correlation.isVolatile(plan)
        || Plans.listNodes(plan).stream()
            .anyMatch(
                node ->
                    (node instanceof CteScan scan && correlatedCteIds.contains(scan.cteId()))
                        || PlanTrees.getExpressions(node).stream()
                            .anyMatch(expression -> Expressions.usesAny(expression, outerColumns)));
  }

  private List<Expression> bindExpressions(List<Expression> expressions, List<Column> keys) {
    return Plans.substituteAll(expressions, Plans.createRenaming(outerColumns, keys));
  }

  Bound bindPlan(PlanNode node) {
    if (!isCorrelated(node)) {
      PlanNode domain = domainFactory.get();
      return new Bound(
          Plans.createJoin(JoinType.INNER, node, domain, List.of()), domain.getOutputs());
    }
    return switch (node) {
      case Filter filter ->
          bindFilter(filter.input(), Expressions.splitConjuncts(filter.condition()));
      case Sort sort -> bindPlan(sort.input());
      case Aggregate aggregate -> bindAggregate(RowOrders.orderCallsByInput(aggregate));
      case Window window -> {
        PlanNode ordered = RowOrders.breakTiesByInputOrder(window);
        yield ordered instanceof Window top
            ? bindRowWise(top, bindPlan(top.input()))
            : bindPlan(ordered);
      }
      case Limit limit -> bindLimit(limit);
      case Unary unary -> bindRowWise(unary, bindPlan(unary.input()));
      case Join join -> bindJoin(join);
      case UnionAll union -> bindUnion(union);
      case RecursiveUnion union -> bindRecursion(union);
      case With with -> bindWith(with);
      case Values values ->
          bindPlan(
              new Expand(
                  new Values(List.of(), List.of(List.of())), values.columns(), values.rows()));
      case CteScan scan -> {
        List<Column> keys = context.copyColumns(outerColumns);
        yield new Bound(new CteScan(scan.cteId(), Plans.concatenate(scan.columns(), keys)), keys);
      }
      default -> throw new IllegalArgumentException("a correlated leaf: " + node.getClass());
    };
  }

  private Bound bindFilter(PlanNode input, List<Expression> conjuncts) {
    Map<Expression, Expression> innerValues = new HashMap<>();
    List<Expression> remaining = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      Equality equality = Equality.matchConjunct(conjunct, outerColumns);
      boolean definesKey =
          equality != null
              && !equality.nullsAreEqual()
              && equality.right() instanceof ColumnReference
              && innerValues.putIfAbsent(equality.right(), equality.left()) == null;
      if (!definesKey) {
        remaining.add(conjunct);
      }
    }
    if (requiresDomain
        || innerValues.size() < outerColumns.size()
        || isCorrelated(input)
        || spansJoin(input, Expressions.listColumns(List.copyOf(innerValues.values())))) {
      Bound bound = bindPlan(input);
      return new Bound(
          Plans.addFilter(bound.plan(), bindExpressions(conjuncts, bound.keys())), bound.keys());
    }
    List<Expression> values =
        Expressions.createReferences(outerColumns).stream().map(innerValues::get).toList();
    List<Column> keys =
        values.stream()
            .map(value -> context.createColumn("correlation_key", value.type()))
            .toList();
    keys.forEach(key -> remaining.add(new Not(new IsNull(new ColumnReference(key)))));
    PlanNode withKeys = Plans.appendColumns(input, Plans.zipColumns(keys, values));
    return new Bound(Plans.addFilter(withKeys, bindExpressions(remaining, keys)), keys);
  }

  /**
   * Returns whether {@code columns} come from different inputs of a join. Without the domain, the
   * subquery would then be evaluated for every combination of their values.
   */
  private static boolean spansJoin(PlanNode plan, List<Column> columns) {
    return Plans.listNodes(plan).stream()
        .anyMatch(
            node ->
                node instanceof Join
                    && node.getInputs().stream()
                        .noneMatch(input -> Collections.disjoint(input.getOutputs(), columns)));
  }

  private Bound bindRowWise(Unary node, Bound input) {
    List<Column> keys = input.keys();
    Function<List<Expression>, List<Expression>> bindRow =
        row -> Plans.concatenate(bindExpressions(row, keys), Expressions.createReferences(keys));
    return switch (node) {
      case Project project ->
          new Bound(
              new Project(
                  input.plan(),
                  Plans.concatenate(project.columns(), keys),
                  bindRow.apply(project.expressions())),
              keys);
      case Window window ->
          new Bound(
              new Window(
                  input.plan(),
                  Plans.concatenate(keys, window.partitionBy()),
                  window.orderBy(),
                  window.calls()),
              keys);
      case Expand expand -> {
        List<Column> newKeys = context.copyColumns(keys);
        List<List<Expression>> projections = expand.projections().stream().map(bindRow).toList();
        yield new Bound(
            new Expand(input.plan(), Plans.concatenate(expand.columns(), newKeys), projections),
            newKeys);
      }
      default -> throw new IllegalArgumentException("a subquery cannot contain " + node.getClass());
    };
  }

  private Bound bindAggregate(Aggregate aggregate) {
    if (!aggregate.groupColumns().isEmpty()) {
      Bound input = bindPlan(aggregate.input());
      List<Column> groupColumns = Plans.concatenate(input.keys(), aggregate.groupColumns());
      return new Bound(
          new Aggregate(input.plan(), groupColumns, aggregate.aggregates()), input.keys());
    }
    Map<Column, Expression> results = new LinkedHashMap<>();
    Bound groups = bindGroups(aggregate, results);
    PlanNode domain = domainFactory.get();
    PlanNode joined =
        Plans.createJoin(
            JoinType.LEFT,
            domain,
            groups.plan(),
            Plans.compareColumns(
                ComparisonOperator.NOT_DISTINCT, domain.getOutputs(), groups.keys()));
    return new Bound(Plans.appendColumns(joined, results), domain.getOutputs());
  }

  /**
   * Binds an aggregate without GROUP BY, but omits the row of a key that has no input. After a left
   * join with the result, {@code results} defines the original outputs.
   */
  Bound bindGroups(Aggregate original, Map<Column, Expression> results) {
    Aggregate aggregate = RowOrders.orderCallsByInput(original);
    Bound input = bindPlan(aggregate.input());
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : aggregate.aggregates()) {
      calls.add(call.withOutput(context.copyColumn(call.output())));
      results.put(
          call.output(),
          Plans.restoreEmptyResult(call, new ColumnReference(calls.getLast().output())));
    }
    return new Bound(new Aggregate(input.plan(), input.keys(), List.copyOf(calls)), input.keys());
  }

  private Bound bindLimit(Limit limit) {
    if (Plans.isVolatile(limit)) {
      throw DatabaseException.createUnsupported(
          "a volatile LIMIT or OFFSET in a correlated subquery");
    }
    OrderedPlan ordered = OrderedPlan.exposeKeys(limit.input());
    Bound input = bindPlan(ordered.plan());
    PlanNode numbered = context.addRowNumber(input.plan(), input.keys(), ordered.keys());
    Constant zero = new Constant(DataType.BIGINT, 0L);
    Expression rank = new ColumnReference(numbered.getOutputs().getLast());
    if (limit.offset() != null) {
      Expression offset =
          new Coalesce(
              List.of(
                  rejectNegative(
                      limit.offset(), SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE, "OFFSET"),
                  zero),
              DataType.BIGINT);
      rank =
          new Call(
              context.getFunction("-", List.of(DataType.BIGINT, DataType.BIGINT)),
              List.of(rank, offset),
              DataType.BIGINT);
    }
    List<Expression> conjuncts =
        new ArrayList<>(List.of(new Comparison(ComparisonOperator.GREATER, rank, zero)));
    if (limit.count() != null) {
      Expression isWithinLimit =
          new Comparison(
              ComparisonOperator.LESS_OR_EQUAL,
              rank,
              rejectNegative(limit.count(), SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE, "LIMIT"));
      conjuncts.add(
          PlanProperties.isNeverNull(limit.count(), _ -> false)
              ? isWithinLimit
              : new Or(List.of(new IsNull(limit.count()), isWithinLimit)));
    }
    return new Bound(
        Plans.addFilter(numbered, bindExpressions(conjuncts, input.keys())), input.keys());
  }

  private Expression rejectNegative(Expression rowCount, SqlState sqlState, String clause) {
    if (rowCount instanceof Constant(_, Long value) && value >= 0) {
      return rowCount;
    }
    Expression failure =
        Expressions.createFailure(
            context.getFunction("raise_error", List.of(DataType.TEXT, DataType.TEXT)),
            sqlState,
            clause + " must not be negative");
    Expression isNegative =
        new Comparison(ComparisonOperator.LESS, rowCount, new Constant(DataType.BIGINT, 0L));
    return Expressions.createOptional(
        Expressions.createChoice(isNegative, failure, Constant.TRUE), rowCount);
  }

  private Bound bindJoin(Join join) {
    List<Expression> conjuncts = Expressions.splitConjuncts(join.condition());
    JoinType type = join.type();
    if (type == JoinType.INNER && !conjuncts.isEmpty()) {
      return bindFilter(Plans.rebuildJoin(join, join.left(), join.right(), List.of()), conjuncts);
    }
    if (!isCorrelated(join.right()) && !type.tracksRightMatches()) {
      Bound left = bindPlan(join.left());
      return new Bound(
          Plans.rebuildJoin(
              join, left.plan(), join.right(), bindExpressions(conjuncts, left.keys())),
          left.keys());
    }
    Bound right = bindPlan(join.right());
    if (!isCorrelated(join.left()) && (type == JoinType.INNER || type == JoinType.RIGHT)) {
      return new Bound(
          Plans.rebuildJoin(
              join, join.left(), right.plan(), bindExpressions(conjuncts, right.keys())),
          right.keys());
    }
    Bound left = bindPlan(join.left());
    List<Expression> sameKeys =
        Plans.compareColumns(ComparisonOperator.NOT_DISTINCT, left.keys(), right.keys());
    PlanNode joined =
        Plans.rebuildJoin(
            join,
            left.plan(),
            right.plan(),
            Plans.concatenate(sameKeys, bindExpressions(conjuncts, left.keys())));
    if (type != JoinType.FULL) {
      return new Bound(joined, type == JoinType.RIGHT ? right.keys() : left.keys());
    }
    List<Column> keys = context.copyColumns(outerColumns);
    List<Expression> merged =
        IntStream.range(0, keys.size())
            .<Expression>mapToObj(
                index ->
                    new Coalesce(
                        Expressions.createReferences(
                            List.of(left.keys().get(index), right.keys().get(index))),
                        keys.get(index).type()))
            .toList();
    return new Bound(Plans.appendColumns(joined, Plans.zipColumns(keys, merged)), keys);
  }

  /** Returns a plan that has the outputs of {@code node}, followed by the keys. */
  private PlanNode bindByPosition(PlanNode node) {
    Bound bound = bindPlan(node);
    return Plans.selectColumns(bound.plan(), Plans.concatenate(node.getOutputs(), bound.keys()));
  }

  private Bound bindUnion(UnionAll union) {
    List<Column> keys = context.copyColumns(outerColumns);
    return new Bound(
        new UnionAll(
            union.inputs().stream().map(this::bindByPosition).toList(),
            Plans.concatenate(union.columns(), keys)),
        keys);
  }

  private Bound bindRecursion(RecursiveUnion union) {
    correlatedCteIds.add(union.cteId());
    List<Column> keys = context.copyColumns(outerColumns);
    List<Column> columns = Plans.concatenate(union.columns(), keys);
    return new Bound(
        new RecursiveUnion(
            union.cteId(),
            bindByPosition(union.initial()),
            bindByPosition(union.step()),
            columns,
            union.distinctKeys().isEmpty() ? List.of() : Expressions.createReferences(columns)),
        keys);
  }

  private Bound bindWith(With with) {
    PlanNode definition = with.definition();
    if (isCorrelated(definition)) {
      definition = bindByPosition(definition);
      correlatedCteIds.add(with.cteId());
    }
    Bound body = bindPlan(with.body());
    return new Bound(new With(with.cteId(), definition, body.plan()), body.keys());
  }
}
