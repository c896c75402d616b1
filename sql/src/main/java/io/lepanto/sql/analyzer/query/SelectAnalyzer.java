package io.lepanto.sql.analyzer.query;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.SqlState;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.analyzer.scope.Clause;
import io.lepanto.sql.analyzer.scope.Ordering;
import io.lepanto.sql.analyzer.scope.ProjectionBuilder;
import io.lepanto.sql.analyzer.scope.QueryLevel.Origin;
import io.lepanto.sql.analyzer.scope.QueryResult;
import io.lepanto.sql.analyzer.scope.RowSource;
import io.lepanto.sql.analyzer.scope.Scope;
import io.lepanto.sql.analyzer.scope.Trees;
import io.lepanto.sql.ast.Identifier;
import io.lepanto.sql.ast.Query;
import io.lepanto.sql.ast.SortItem;
import io.lepanto.sql.ast.ValueExpression;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.Call;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.RowErrors;
import io.lepanto.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Analyzes one SELECT with its ORDER BY. The plan applies the clauses in SQL's logical order: FROM,
 * WHERE, grouping, HAVING, windows, set-returning functions, the select list, DISTINCT and sorting.
 * Outputs that need not precede the sort may remain as expressions in the result.
 */
public final class SelectAnalyzer {
  private final Query.Select select;
  private final List<SortItem> orderBy;
  private final AnalysisContext context;
  private final Scope scope;
  private final OutputList outputs;

  /** The output that each item of {@code orderBy} denotes. */
  private final List<Integer> sortIndexes = new ArrayList<>();

  private final Set<Integer> distinctOnIndexes = new LinkedHashSet<>();
  private PlanNode plan;

  private SelectAnalyzer(Scope outerScope, Query.Select select, List<SortItem> orderBy) {
    this.select = select;
    this.orderBy = orderBy;
    context = outerScope.getContext();
    Scope fromScope = outerScope.createChild();
    RowSource source = new FromClauseAnalyzer(fromScope).analyzeFromList(select.from());
    plan = source.plan();
    scope = fromScope.withVariables(source.variables());
    select.windows().forEach(new WindowAnalyzer(scope)::defineWindow);
    ExpressionAnalyzer items = new ExpressionAnalyzer(scope.withClause(Clause.SELECT_LIST));
    outputs = new OutputList(scope, items.analyzeSelectItems(select.items()));
  }

  static QueryResult analyzeSelect(Scope outerScope, Query.Select select, Query query) {
    SelectAnalyzer analyzer = new SelectAnalyzer(outerScope, select, query.orderBy());
    QueryResult result = analyzer.analyzeClauses(query.limit() != null);
    if (query.locking() != null) {
      analyzer.checkLocking(query.locking());
    }
    return result;
  }

  /** Returns the rows of {@code input} that satisfy the WHERE clause, if there is one. */
  public static PlanNode applyWhere(Scope scope, PlanNode input, @Nullable ValueExpression where) {
    if (where == null) {
      return input;
    }
    return new PlanNode.Filter(
        input,
        new ExpressionAnalyzer(scope.withClause(Clause.WHERE)).analyzeCondition(where, "WHERE"));
  }

  private QueryResult analyzeClauses(boolean hasLimit) {
    plan = applyWhere(scope, plan, select.where());
    Expression having =
        select.having() == null
            ? null
            : new ExpressionAnalyzer(scope.withClause(Clause.HAVING))
                .analyzeCondition(select.having(), "HAVING");
    orderBy.forEach(
        item -> sortIndexes.add(outputs.resolveSortItem(item.expression(), "ORDER BY")));
    List<Set<Expression>> groupingSets =
        GroupingSets.expandClause(select.groupBy(), outputs::resolveGroupKey);
    select
        .distinctOn()
        .forEach(item -> distinctOnIndexes.add(outputs.resolveSortItem(item, "DISTINCT ON")));

    Map<Column, WindowUse> windows = scope.level().getUses(WindowUse.class);
    Map<Column, Call> setReturningCalls = scope.level().getUses(Call.class);
    List<ColumnReference> keyReferences =
        Trees.listReferences(groupingSets.stream().flatMap(Set::stream).toList());
    if (keyReferences.stream()
        .anyMatch(reference -> setReturningCalls.containsKey(reference.column()))) {
      // The function's values are grouped, so they become part of the input.
      plan = ArrayExpansion.joinCalls(scope, plan, setReturningCalls);
      setReturningCalls.keySet().forEach(scope.level()::treatAsInput);
      setReturningCalls.clear();
    }
    if (isGrouped()) {
      GroupingPlanner grouping = new GroupingPlanner(scope, plan, groupingSets);
      outputs.mapExpressions(grouping::rewriteExpression);
      windows =
          WindowPlanner.mapUses(windows, grouping::rewriteExpression, grouping::rewriteExpression);
      setReturningCalls.replaceAll((_, call) -> (Call) grouping.rewriteExpression(call));
      Expression condition = having == null ? null : grouping.rewriteExpression(having);
      plan =
          condition == null
              ? grouping.buildPlan()
              : new PlanNode.Filter(grouping.buildPlan(), condition);
    }
    windows = projectVolatileWindowKeys(windows);
    plan = WindowPlanner.addWindows(context, plan, windows);
    if (orderBy.isEmpty() || usesInKeys(setReturningCalls.keySet())) {
      plan = ArrayExpansion.joinCalls(scope, plan, setReturningCalls);
      setReturningCalls.clear();
    }
    if (select.isDistinct()) {
      outputs.resolveUnknowns();
    }
    ProjectionBuilder projection = new ProjectionBuilder(context, plan);
    outputs.projectOutputs(
        projection, choosePostponedOutputs(setReturningCalls.keySet(), hasLimit));
    List<Ordering> orderings = getOrderings();
    List<SortKey> sortKeys = projection.addSortKeys(orderings);
    plan = projection.buildPlan();
    if (!distinctOnIndexes.isEmpty()) {
      applyDistinctOn(orderings);
    } else if (select.isDistinct()) {
      applyDistinct();
    }
    if (!sortKeys.isEmpty()) {
      plan = new PlanNode.Sort(plan, sortKeys);
    }
    plan = ArrayExpansion.joinCalls(scope, plan, setReturningCalls);
    return new QueryResult(plan, outputs.getVisibleOutputs(), sortKeys);
  }

  /** Returns the outputs by which the rows are sorted or made distinct. */
  private Set<Integer> listKeyIndexes() {
    Set<Integer> indexes = new HashSet<>(sortIndexes);
    indexes.addAll(distinctOnIndexes);
    if (select.isDistinct() && distinctOnIndexes.isEmpty()) {
      IntStream.range(0, outputs.getVisibleOutputs().size()).forEach(indexes::add);
    }
    return indexes;
  }

  private boolean usesInKeys(Set<Column> columns) {
    return listKeyIndexes().stream()
        .anyMatch(index -> Expressions.usesAny(outputs.getExpression(index), columns));
  }

  /**
   * Returns the outputs that are evaluated after the sort and the limit, so that the rows which are
   * not returned cause neither an error nor a side effect.
   *
   * @param expandedColumns the results of the set-returning functions that run after the sort
   */
  private Set<Integer> choosePostponedOutputs(Set<Column> expandedColumns, boolean hasLimit) {
    Set<Integer> indexes = new HashSet<>();
    for (int index = 0; outputs.isVisible(index); index++) {
      Expression value = outputs.getExpression(index);
      boolean isVolatile = Expressions.isVolatile(value);
      boolean isPostponed =
          expandedColumns.isEmpty()
              ? hasLimit && (isVolatile || RowErrors.canFail(value))
              : isVolatile || Expressions.usesAny(value, expandedColumns);
      if (isPostponed) {
        indexes.add(index);
      }
    }
    indexes.removeAll(listKeyIndexes());
    return indexes;
  }

  /** Evaluates each volatile key once for all windows, their bounds and the first equal output. */
  private Map<Column, WindowUse> projectVolatileWindowKeys(Map<Column, WindowUse> windows) {
    List<Expression> volatileKeys =
        windows.values().stream()
            .flatMap(
                use ->
                    Stream.concat(
                        use.window().partitionBy().stream(),
                        use.window().orderBy().stream().map(Ordering::expression)))
            .filter(Expressions::isVolatile)
            .distinct()
            .toList();
    if (volatileKeys.isEmpty()) {
      return windows;
    }
    ProjectionBuilder projection = new ProjectionBuilder(context, plan);
    Map<Expression, Expression> references = new HashMap<>();
    volatileKeys.forEach(
        key -> references.put(key, new ColumnReference(projection.addColumn(key, "window_key"))));
    plan = projection.buildPlan();
    Map<Column, WindowUse> mapped =
        WindowPlanner.mapUses(
            windows, UnaryOperator.identity(), value -> Trees.replaceNodes(value, references::get));
    outputs.mapExpressions(value -> Objects.requireNonNullElse(references.remove(value), value));
    return mapped;
  }

  private boolean isGrouped() {
    return !select.groupBy().isEmpty()
        || select.having() != null
        || scope.level().hasColumns(Origin.AGGREGATE);
  }

  private List<Ordering> getOrderings() {
    return IntStream.range(0, orderBy.size())
        .mapToObj(
            index ->
                Ordering.createForItem(
                    orderBy.get(index), outputs.getExpression(sortIndexes.get(index))))
        .toList();
  }

  private void applyDistinct() {
    for (int index = 0; index < orderBy.size(); index++) {
      if (!outputs.isVisible(sortIndexes.get(index))) {
        throw createError(
            SqlState.INVALID_COLUMN_REFERENCE,
            "for SELECT DISTINCT, ORDER BY expressions must appear in select list",
            AnalysisErrors.getStartPosition(orderBy.get(index).expression()));
      }
    }
    List<Column> columns =
        outputs.getVisibleOutputs().stream()
            .map(output -> ((ColumnReference) output.expression()).column())
            .distinct()
            .toList();
    plan = new PlanNode.Aggregate(plan, columns, List.of());
  }

  /** Keeps the first row, by the remaining sort keys, of each group of equal DISTINCT ON values. */
  private void applyDistinctOn(List<Ordering> orderings) {
    List<Expression> keys =
        distinctOnIndexes.stream().map(outputs::getExpression).distinct().toList();
    boolean areKeysLeading =
        orderings.stream()
            .map(Ordering::expression)
            .distinct()
            .limit(keys.size())
            .allMatch(keys::contains);
    if (!areKeysLeading) {
      throw createError(
          SqlState.INVALID_COLUMN_REFERENCE,
          "SELECT DISTINCT ON expressions must match initial ORDER BY expressions",
          AnalysisErrors.getStartPosition(select.distinctOn().getFirst()));
    }
    List<Ordering> remaining =
        orderings.stream().filter(key -> !keys.contains(key.expression())).toList();
    plan = WindowPlanner.keepFirstRows(context, plan, new WindowUse.Definition(keys, remaining));
  }

  private void checkLocking(Query.Locking locking) {
    if (select.isDistinct() || isGrouped() || scope.level().hasColumns(Origin.WINDOW)) {
      throw createError(
          SqlState.FEATURE_NOT_SUPPORTED,
          locking.clause() + " is not allowed with DISTINCT, grouping or window functions");
    }
    for (Identifier table : locking.tables()) {
      if (scope.variables().stream().noneMatch(variable -> table.name().equals(variable.name()))) {
        throw createError(
            SqlState.UNDEFINED_TABLE,
            "relation \"%s\" in %s clause not found in FROM clause"
                .formatted(table.name(), locking.clause()),
            table.position());
      }
    }
    context.requestRowLocks();
  }
}
