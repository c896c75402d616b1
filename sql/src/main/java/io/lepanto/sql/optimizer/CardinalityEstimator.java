package io.lepanto.sql.optimizer;

import io.lepanto.common.table.TableSchema;
import io.lepanto.sql.optimizer.StatisticsProvider.ColumnEstimate;
import io.lepanto.sql.optimizer.StatisticsProvider.TableEstimate;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expression.Comparison;
import io.lepanto.sql.plan.Expression.ComparisonOperator;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.Aggregate;
import io.lepanto.sql.plan.PlanNode.CteScan;
import io.lepanto.sql.plan.PlanNode.Expand;
import io.lepanto.sql.plan.PlanNode.Filter;
import io.lepanto.sql.plan.PlanNode.GatewayInput;
import io.lepanto.sql.plan.PlanNode.Join;
import io.lepanto.sql.plan.PlanNode.Limit;
import io.lepanto.sql.plan.PlanNode.Project;
import io.lepanto.sql.plan.PlanNode.RecursiveUnion;
import io.lepanto.sql.plan.PlanNode.Scan;
import io.lepanto.sql.plan.PlanNode.SetOperation;
import io.lepanto.sql.plan.PlanNode.TableFunction;
import io.lepanto.sql.plan.PlanNode.Unary;
import io.lepanto.sql.plan.PlanNode.UnionAll;
import io.lepanto.sql.plan.PlanNode.Values;
import io.lepanto.sql.plan.PlanNode.With;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Derives an {@link Estimate} for any plan from the statistics of its tables. */
final class CardinalityEstimator {
  private static final int ASSUMED_ITERATION_COUNT = 10;

  private static final double DEFAULT_TABLE_ROW_COUNT = 100_000;
  private static final double DEFAULT_SMALL_ROW_COUNT = 1_000;

  private static final double MAX_ROWS_PER_RARE_VALUE = 10;
  private static final double LATERAL_ROWS_PER_CALL = 10;

  private final StatisticsProvider statistics;
  private final IdentityHashMap<PlanNode, Estimate> cache = new IdentityHashMap<>();
  private final Map<Integer, PlanNode> cteDefinitions = new HashMap<>();

  CardinalityEstimator(StatisticsProvider statistics, PlanNode root) {
    this.statistics = statistics;
    for (PlanNode node : Plans.listNodes(root)) {
      if (node instanceof With with) {
        cteDefinitions.put(with.cteId(), with.definition());
      } else if (node instanceof RecursiveUnion union) {
        cteDefinitions.put(union.cteId(), union.initial());
      }
    }
  }

  Estimate estimatePlan(PlanNode node) {
    Estimate estimate = cache.get(node);
    if (estimate == null) {
      estimate = deriveEstimate(node);
      cache.put(node, estimate);
    }
    return estimate;
  }

  /** Records the estimate of a join tree, which is better than one derived from its nodes. */
  void recordEstimate(PlanNode node, Estimate estimate) {
    cache.put(node, estimate);
  }

  private Estimate deriveEstimate(PlanNode node) {
    return switch (node) {
      case Scan scan -> applyFilter(estimateTable(scan), scan.filter());
      case Values values -> new Estimate(values.rows().size(), Map.of(), List.of(), true);
      case TableFunction _, GatewayInput _, SetOperation _ -> new Estimate(DEFAULT_SMALL_ROW_COUNT);
      case CteScan scan -> {
        PlanNode definition = Objects.requireNonNull(cteDefinitions.get(scan.cteId()));
        yield applyProjection(
            estimatePlan(definition),
            Plans.createRenaming(scan.columns(), definition.getOutputs()));
      }
      case With with -> estimatePlan(with.body());
      case Filter filter -> applyFilter(estimatePlan(filter.input()), filter.condition());
      case Project project ->
          applyProjection(estimatePlan(project.input()), Plans.getDefinitions(project));
      case Aggregate aggregate -> estimateAggregate(aggregate, estimatePlan(aggregate.input()));
      case Expand expand ->
          new Estimate(estimatePlan(expand.input()).rowCount() * expand.projections().size());
      case Limit(PlanNode input, Constant(_, Long count), _) ->
          new Estimate(Math.min(count.doubleValue(), estimatePlan(input).rowCount()));
      case Unary unary -> estimatePlan(unary.input());
      case UnionAll union ->
          new Estimate(
              union.inputs().stream().mapToDouble(input -> estimatePlan(input).rowCount()).sum());
      case RecursiveUnion union ->
          new Estimate(
              estimatePlan(union.initial()).rowCount()
                  + ASSUMED_ITERATION_COUNT * estimatePlan(union.step()).rowCount());
      case Join join -> estimateJoin(join);
    };
  }

  private Estimate estimateTable(Scan scan) {
    TableSchema schema = scan.table().schema();
    TableEstimate table =
        Objects.requireNonNullElse(
            statistics.findEstimate(scan.table()),
            new TableEstimate(
                schema.isReplicated() ? DEFAULT_SMALL_ROW_COUNT : DEFAULT_TABLE_ROW_COUNT,
                List.of()));
    Map<Column, ColumnEstimate> columns = new HashMap<>();
    for (int index = 0; index < scan.tableColumns().size(); index++) {
      ColumnEstimate known =
          index < table.columns().size() ? table.columns().get(index) : Estimate.UNKNOWN_COLUMN;
      double distinctCount =
          schema.keyColumns().equals(List.of(index)) ? table.rowCount() : known.distinctCount();
      if (distinctCount == 0
          && known.minimum() instanceof Long minimum
          && known.maximum() instanceof Long maximum) {
        double rangeSize = maximum.doubleValue() - minimum.doubleValue() + 1;
        distinctCount = rangeSize < table.rowCount() ? rangeSize : 0;
      }
      double nullFraction =
          scan.table().columns().get(index).isNullable() ? known.nullFraction() : 0;
      columns.put(
          scan.tableColumns().get(index),
          new ColumnEstimate(distinctCount, nullFraction, known.minimum(), known.maximum()));
    }
    return new Estimate(
        table.rowCount(),
        columns,
        schema.distributionColumns().stream().map(scan.tableColumns()::get).toList(),
        schema.isReplicated());
  }

  private static Estimate applyFilter(Estimate input, @Nullable Expression condition) {
    List<Expression> conjuncts = Expressions.splitConjuncts(condition);
    double fraction = Selectivity.estimateConjunction(conjuncts, input);
    Map<Column, ColumnEstimate> columns = new HashMap<>(input.columns());
    // A value that has only a few rows tends to keep or lose them together.
    columns.replaceAll(
        (_, column) ->
            column.distinctCount() * MAX_ROWS_PER_RARE_VALUE < input.rowCount()
                ? column
                : new ColumnEstimate(
                    column.distinctCount() * fraction,
                    column.nullFraction(),
                    column.minimum(),
                    column.maximum()));
    for (Expression conjunct : conjuncts) {
      Column column = PredicateInference.findRestrictedColumn(conjunct);
      if (column != null) {
        ColumnEstimate before = columns.getOrDefault(column, Estimate.UNKNOWN_COLUMN);
        boolean isPinned =
            conjunct instanceof Comparison comparison
                && comparison.operator() == ComparisonOperator.EQUAL;
        double remaining =
            Math.min(
                before.distinctCount(),
                input.getColumn(column).distinctCount()
                    * Selectivity.estimateFraction(conjunct, input));
        columns.put(
            column,
            new ColumnEstimate(isPinned ? 1 : remaining, 0, before.minimum(), before.maximum()));
      }
    }
    return new Estimate(
        input.rowCount() * fraction, columns, input.distribution(), input.isReplicated());
  }

  private static Estimate applyProjection(Estimate input, Map<Column, Expression> definitions) {
    Map<Column, ColumnEstimate> columns = new HashMap<>();
    Map<Column, Column> newNames = new HashMap<>();
    definitions.forEach(
        (column, definition) -> {
          if (definition instanceof ColumnReference(Column source)) {
            columns.put(column, input.getColumn(source));
            newNames.putIfAbsent(source, column);
          }
        });
    List<Column> distribution =
        input.distribution().stream().map(column -> newNames.getOrDefault(column, column)).toList();
    return new Estimate(input.rowCount(), columns, distribution, input.isReplicated());
  }

  private static Estimate estimateAggregate(Aggregate aggregate, Estimate input) {
    double groupCount = 1;
    for (Column column : aggregate.groupColumns()) {
      double distinctCount = input.getColumn(column).distinctCount();
      groupCount *= distinctCount > 0 ? distinctCount : Math.max(1, input.rowCount() / 4);
    }
    boolean isLocal =
        !input.distribution().isEmpty()
            && aggregate.groupColumns().containsAll(input.distribution());
    return new Estimate(
        Math.min(groupCount, input.rowCount()),
        input.columns(),
        isLocal ? input.distribution() : aggregate.groupColumns(),
        input.isReplicated());
  }

  private Estimate estimateJoin(Join join) {
    Estimate left = estimatePlan(join.left());
    Estimate right = estimatePlan(join.right());
    List<Column> rightColumns = join.right().getOutputs();
    List<Equality> keys = new ArrayList<>();
    List<Expression> residual = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(join.condition())) {
      Equality key = Equality.matchConjunct(conjunct, rightColumns);
      if (key == null) {
        residual.add(conjunct);
      } else {
        keys.add(key);
      }
    }
    double matchCount = estimateMatches(left, right, keys, residual);
    double rowCount =
        switch (join.type()) {
          case INNER -> matchCount;
          case LEFT -> Math.max(matchCount, left.rowCount());
          case RIGHT -> Math.max(matchCount, right.rowCount());
          case FULL -> Math.max(matchCount, left.rowCount() + right.rowCount());
          case SEMI -> Math.min(matchCount, left.rowCount());
          case RIGHT_SEMI -> Math.min(matchCount, right.rowCount());
          case ANTI, SINGLE, MARK -> left.rowCount();
          case RIGHT_ANTI -> right.rowCount();
          case LATERAL -> left.rowCount() * LATERAL_ROWS_PER_CALL;
        };
    Map<Column, ColumnEstimate> columns = new HashMap<>(left.columns());
    columns.putAll(right.columns());
    return new Estimate(
        rowCount,
        columns,
        join.type().emitsLeftColumns() ? left.distribution() : right.distribution(),
        left.isReplicated() && right.isReplicated());
  }

  /**
   * Returns the number of matching pairs. A key with an unknown domain is taken to be unique in the
   * smaller input, and so is a composite key, whose columns are rarely independent.
   */
  static double estimateMatches(
      Estimate left, Estimate right, List<Equality> keys, List<Expression> residual) {
    double smallerRowCount = Math.min(left.rowCount(), right.rowCount());
    double largestDomain = 1;
    double domainProduct = 1;
    for (Equality key : keys) {
      double known =
          Math.max(left.getDistinctCount(key.left()), right.getDistinctCount(key.right()));
      double domain =
          known > 0
              ? Math.min(known, Math.max(left.rowCount(), right.rowCount()))
              : smallerRowCount;
      largestDomain = Math.max(largestDomain, domain);
      domainProduct *= domain;
    }
    double pairCount =
        left.rowCount()
            * right.rowCount()
            / Math.max(largestDomain, Math.min(domainProduct, smallerRowCount));
    return pairCount * Selectivity.estimateConjunction(residual, new Estimate(pairCount));
  }
}
