package io.lepanto.sql.analyzer.query;

import io.lepanto.common.type.DataType;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.analyzer.scope.ProjectionBuilder;
import io.lepanto.sql.analyzer.scope.RowSource;
import io.lepanto.sql.analyzer.scope.Scope;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.Call;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.PlanNode;
import java.util.List;
import java.util.Map;

/** Enumerates the elements of {@code array} with their indexes, as a series of subscripts. */
record ArrayExpansion(FunctionAnalyzer functions, Expression array, int position) {
  /**
   * PostgreSQL's helper for catalog queries, which pgjdbc's metadata methods call. Its result is a
   * record of an element and its index; here that is an array of the two, with these field names.
   */
  static final String PAIR_FUNCTION = "_pg_expandarray";

  static final List<String> PAIR_FIELDS = List.of("x", "n");

  /**
   * Returns the name of a scalar function whose array, if it exists, holds the rows of {@code
   * name}.
   */
  static String formatArrayFunction(String name) {
    return "lepanto_" + name + "_array";
  }

  static boolean isUnnest(Call call) {
    return call.function().name().equals("unnest");
  }

  /**
   * Joins {@code input} with the rows of {@code calls}, which are keyed by their output columns.
   * Several calls must all unnest arrays. They advance in lockstep, and shorter ones yield NULL.
   */
  static PlanNode joinCalls(Scope scope, PlanNode input, Map<Column, Call> calls) {
    AnalysisContext context = scope.getContext();
    if (calls.size() <= 1) {
      return calls.entrySet().stream()
          .findFirst()
          .map(call -> RowSource.joinTableFunction(context, input, call.getValue(), call.getKey()))
          .orElse(input);
    }
    FunctionAnalyzer functions = new FunctionAnalyzer(scope, new ExpressionAnalyzer(scope));
    ProjectionBuilder projection = new ProjectionBuilder(context, input);
    List<ArrayExpansion> arrays =
        calls.values().stream()
            .map(
                call ->
                    new ColumnReference(projection.addColumn(call.arguments().getFirst(), "array")))
            .map(column -> new ArrayExpansion(functions, column, AnalysisErrors.NO_POSITION))
            .toList();
    Expression maxLength =
        functions.createCall(
            "greatest",
            arrays.stream().map(ArrayExpansion::createLength).toList(),
            AnalysisErrors.NO_POSITION);
    Column index = context.createColumn("index", DataType.INTEGER);
    return new PlanNode.Project(
            RowSource.joinTableFunction(
                context, projection.buildPlan(), arrays.getFirst().createSeries(maxLength), index),
            List.copyOf(calls.keySet()),
            arrays.stream()
                .map(expansion -> expansion.createElement(new ColumnReference(index)))
                .toList())
        .passThroughColumns(input.getOutputs());
  }

  Call createIndexSeries() {
    return createSeries(createLength());
  }

  private Expression createLength() {
    return functions.createCall("cardinality", List.of(array), position);
  }

  private Call createSeries(Expression length) {
    return functions.createCall(
        "generate_series", List.of(new Constant(DataType.INTEGER, 1L), length), position);
  }

  Expression createElement(Expression index) {
    return functions.createCall("array_subscript", List.of(array, index), position);
  }

  Expression createPair(Expression index) {
    return functions.createCall(
        "array_constructor", List.of(createElement(index), index), position);
  }
}
