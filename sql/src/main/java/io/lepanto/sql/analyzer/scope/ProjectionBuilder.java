package io.lepanto.sql.analyzer.scope;

import io.lepanto.sql.analyzer.typing.TypeRules;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Adds computed columns to a plan, for the nodes that take columns instead of expressions. */
public final class ProjectionBuilder {
  private final AnalysisContext context;

  private final List<Column> columns = new ArrayList<>();
  private final List<Expression> expressions = new ArrayList<>();
  private final Map<Expression, Column> columnsByExpression = new HashMap<>();
  private PlanNode input;
  private int inputColumnCount;

  public ProjectionBuilder(AnalysisContext context, PlanNode input) {
    this.context = context;
    this.input = input;
    for (Column column : input.getOutputs()) {
      appendColumn(column, new ColumnReference(column));
    }
    inputColumnCount = columns.size();
    context.countNodes(inputColumnCount);
  }

  private void appendColumn(Column column, Expression expression) {
    columns.add(column);
    expressions.add(expression);
    columnsByExpression.put(expression, column);
    columnsByExpression.put(new ColumnReference(column), column);
  }

  /** Returns a column that holds {@code expression}, which is an existing one if possible. */
  public Column addColumn(Expression expression, String name) {
    Column column = columnsByExpression.get(expression);
    if (column == null || Trees.isVolatile(expression)) {
      column = context.createColumn(name, expression.type());
      appendColumn(column, expression);
    }
    return column;
  }

  /**
   * Returns {@code output} as a reference to a column. An untyped literal or parameter stays as it
   * is, because the consumer of the query decides its type.
   */
  public Output addOutput(Output output) {
    return TypeRules.isUnknown(output.expression().type())
        ? output
        : output.withExpression(new ColumnReference(addColumn(output.expression(), output.name())));
  }

  /** Lets the expressions that are added from now on use the columns that were added so far. */
  public void startNextProjection() {
    input = buildPlan();
    inputColumnCount = columns.size();
    expressions.clear();
    expressions.addAll(Expressions.createReferences(columns));
  }

  public List<Column> addColumns(List<Expression> values, String name) {
    return values.stream().map(value -> addColumn(value, name)).toList();
  }

  public @Nullable Column addOptionalColumn(@Nullable Expression expression, String name) {
    return expression == null ? null : addColumn(expression, name);
  }

  /** Returns the sort keys, without those that repeat an earlier column. */
  public List<SortKey> addSortKeys(List<Ordering> orderings) {
    Map<Column, SortKey> keys = new LinkedHashMap<>();
    for (Ordering ordering : orderings) {
      Column column = addColumn(ordering.expression(), "sort_key");
      keys.putIfAbsent(
          column, new SortKey(column, ordering.isDescending(), ordering.isNullsFirst()));
    }
    return List.copyOf(keys.values());
  }

  /** Returns a plan that emits all input columns and all added ones. */
  public PlanNode buildPlan() {
    return columns.size() == inputColumnCount
        ? input
        : new PlanNode.Project(input, List.copyOf(columns), List.copyOf(expressions));
  }
}
