package io.lepanto.sql.analyzer.query;

import io.lepanto.common.type.DataType;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.analyzer.scope.Clause;
import io.lepanto.sql.analyzer.scope.Output;
import io.lepanto.sql.analyzer.scope.ProjectionBuilder;
import io.lepanto.sql.analyzer.scope.QueryResult;
import io.lepanto.sql.analyzer.scope.RowSource;
import io.lepanto.sql.analyzer.scope.Scope;
import io.lepanto.sql.ast.FromItem;
import io.lepanto.sql.ast.ValueExpression.FunctionCall;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.catalog.SystemTable;
import io.lepanto.sql.function.JsonSetFunction;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.Call;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Analyzes a function in a FROM clause. */
final class TableFunctionAnalyzer {
  /**
   * The columns of the functions that return several. The scalar function {@code
   * lepanto_FUNCTION_COLUMN} extracts each from the function's value.
   */
  private static final Map<String, List<String>> COLUMNS_BY_FUNCTION =
      Map.of("pg_options_to_table", List.of("option_name", "option_value"));

  private final Scope scope;
  private final AnalysisContext context;
  private final ExpressionAnalyzer expressions;
  private final FunctionAnalyzer functions;

  TableFunctionAnalyzer(Scope outerScope) {
    scope = outerScope.withClause(Clause.FROM_FUNCTION);
    context = scope.getContext();
    expressions = new ExpressionAnalyzer(scope);
    functions = new FunctionAnalyzer(scope, expressions);
  }

  QueryResult analyzeFunction(FromItem.TableFunction function) {
    FunctionCall call = function.call();
    String name = call.name();
    JsonSetFunction jsonFunction = JsonSetFunction.findByName(name);
    if (jsonFunction != null) {
      return new JsonAnalyzer(scope, expressions, functions)
          .analyzeSource(function, jsonFunction, getColumnName(function));
    }
    if (function.hasOrdinality()) {
      return analyzeWithOrdinality(function, functions.resolveArguments(call));
    }
    if (context.getOverloads().isSetReturning(name)
        || context.getOverloads().hasFunction(ArrayExpansion.formatArrayFunction(name))) {
      Call resolved = functions.resolveArguments(call);
      Column column = context.createColumn(getColumnName(function), resolved.type());
      return new QueryResult(
          RowSource.joinTableFunction(context, RowSource.SINGLE_ROW, resolved, column),
          listOutputs(function, new ColumnReference(column)));
    }
    if (call.arguments().isEmpty()
        && context
                .getCatalog()
                .findRelation(Catalog.SYSTEM_SCHEMA, name + SystemTable.FUNCTION_SUFFIX)
            instanceof SystemTable table) {
      List<Column> columns = context.createColumns(table);
      return new QueryResult(
          new PlanNode.GatewayInput(table.getQualifiedName(), columns),
          columns.stream()
              .map(
                  column -> new Output(column.name(), new ColumnReference(column), call.position()))
              .toList());
    }
    return new QueryResult(
        RowSource.SINGLE_ROW, listOutputs(function, expressions.analyzeValue(call)));
  }

  private QueryResult analyzeWithOrdinality(FromItem.TableFunction function, Call resolved) {
    int position = function.call().position();
    if (!ArrayExpansion.isUnnest(resolved)) {
      throw AnalysisErrors.createUnsupported(
          "WITH ORDINALITY on function " + function.call().name(), position);
    }
    ProjectionBuilder projection = new ProjectionBuilder(context, RowSource.SINGLE_ROW);
    Column array = projection.addColumn(resolved.arguments().getFirst(), "array");
    ArrayExpansion expansion = new ArrayExpansion(functions, new ColumnReference(array), position);
    ColumnReference index = new ColumnReference(context.createColumn("index", DataType.INTEGER));
    List<Output> outputs = new ArrayList<>(listOutputs(function, expansion.createElement(index)));
    outputs.add(
        new Output("ordinality", new Expression.Cast(index, DataType.BIGINT, false), position));
    return new QueryResult(
        RowSource.joinTableFunction(
            context, projection.buildPlan(), expansion.createIndexSeries(), index.column()),
        outputs);
  }

  private List<Output> listOutputs(FromItem.TableFunction function, Expression value) {
    FunctionCall call = function.call();
    List<String> names = COLUMNS_BY_FUNCTION.get(call.name());
    if (names == null) {
      return List.of(new Output(getColumnName(function), value, call.position()));
    }
    List<Output> outputs = new ArrayList<>();
    for (String name : names) {
      String accessor = "lepanto_%s_%s".formatted(call.name(), name);
      outputs.add(
          new Output(
              name,
              functions.createCall(accessor, List.of(value), call.position()),
              call.position()));
    }
    return outputs;
  }

  private static String getColumnName(FromItem.TableFunction function) {
    return function.alias() == null ? function.call().name() : function.alias().name();
  }
}
