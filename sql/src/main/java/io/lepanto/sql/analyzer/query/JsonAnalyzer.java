package io.lepanto.sql.analyzer.query;

import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.scope.Output;
import io.lepanto.sql.analyzer.scope.QueryResult;
import io.lepanto.sql.analyzer.scope.RowSource;
import io.lepanto.sql.analyzer.scope.Scope;
import io.lepanto.sql.analyzer.scope.WholeRowTracker;
import io.lepanto.sql.analyzer.typing.Coercer;
import io.lepanto.sql.analyzer.typing.Operand;
import io.lepanto.sql.analyzer.typing.OverloadResolver;
import io.lepanto.sql.analyzer.typing.TypeRules;
import io.lepanto.sql.ast.FromItem;
import io.lepanto.sql.ast.ValueExpression;
import io.lepanto.sql.ast.ValueExpression.ColumnName;
import io.lepanto.sql.ast.ValueExpression.FunctionCall;
import io.lepanto.sql.ast.ValueExpression.RowConstructor;
import io.lepanto.sql.ast.ValueExpression.Wildcard;
import io.lepanto.sql.function.JsonSetFunction;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.Cast;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Expresses JSON's aggregates, set-returning functions and row arguments by scalar functions. */
record JsonAnalyzer(Scope scope, ExpressionAnalyzer expressions, FunctionAnalyzer functions) {
  /** Returns null unless {@code call} is a JSON function that needs such a translation. */
  @Nullable Expression analyzeCall(FunctionCall call) {
    List<ValueExpression> arguments = call.arguments();
    int position = call.position();
    return switch (call.name()) {
      case "json_agg", "jsonb_agg" -> {
        requireArgumentCount(call, 1);
        boolean isRow = isRow(arguments.getFirst());
        // DISTINCT must compare the SQL values. Otherwise the conversion admits arrays too.
        ValueExpression element =
            call.isDistinct() && !isRow
                ? arguments.getFirst()
                : new FunctionCall(call.isDistinct() ? "to_jsonb" : "to_json", arguments, position);
        yield collectElements(call, element, List.of(createText(isRow ? ", \n " : ", ")));
      }
      case "json_object_agg", "jsonb_object_agg" -> {
        requireArgumentCount(call, 2);
        if (call.isDistinct()) {
          throw AnalysisErrors.createUnsupported("DISTINCT in " + call.name(), position);
        }
        yield collectElements(
            call, new FunctionCall("json_build_object", arguments, position), List.of());
      }
      case "row_to_json" -> {
        FunctionAnalyzer.rejectAggregateClauses(call);
        yield arguments.size() == 1 && isRow(arguments.getFirst())
            ? analyzeArgument(arguments.getFirst())
            : null;
      }
      case "to_json",
          "to_jsonb",
          "json_build_array",
          "jsonb_build_array",
          "json_build_object",
          "jsonb_build_object" -> {
        FunctionAnalyzer.rejectAggregateClauses(call);
        yield functions.createCall(
            call.name(), arguments.stream().map(this::analyzeArgument).toList(), position);
      }
      default -> null;
    };
  }

  /** Analyzes {@code function} in FROM. A result column without a name gets {@code defaultName}. */
  QueryResult analyzeSource(
      FromItem.TableFunction item, JsonSetFunction function, String defaultName) {
    Expression.Call resolved = functions.resolveArguments(item.call());
    Column tuple = scope.getContext().createColumn("tuple", resolved.type());
    List<String> fields = new ArrayList<>(function.listVisibleFields());
    if (item.hasOrdinality()) {
      fields.add("ordinality");
    }
    return new QueryResult(
        RowSource.joinTableFunction(scope.getContext(), RowSource.SINGLE_ROW, resolved, tuple),
        fields.stream()
            .map(
                field ->
                    new Output(
                        function == JsonSetFunction.OBJECT_KEYS && field.equals("key")
                            ? defaultName
                            : field,
                        selectField(function, new Expression.ColumnReference(tuple), field),
                        item.call().position()))
            .toList());
  }

  /** Returns the value in a select list of any set-returning {@code call} with {@code output}. */
  Expression selectOnlyField(FunctionCall call, Expression output) {
    JsonSetFunction function = JsonSetFunction.findByName(call.name());
    if (function == null) {
      return output;
    } else if (function.listVisibleFields().size() > 1) {
      throw AnalysisErrors.createUnsupported(call.name() + " outside FROM", call.position());
    }
    return selectField(function, output, function.listVisibleFields().getFirst());
  }

  /** Returns the field {@code name} of a {@code tuple} that {@code function} has produced. */
  private Expression selectField(JsonSetFunction function, Expression tuple, String name) {
    long index = JsonSetFunction.TUPLE_FIELDS.indexOf(name);
    Expression field =
        functions.createCall(
            name.equals("value") && !function.returnsTextValues() ? "->" : "->>",
            List.of(tuple, new Constant(DataType.INTEGER, index)),
            AnalysisErrors.NO_POSITION);
    return name.equals("ordinality") ? new Cast(field, DataType.BIGINT, true) : field;
  }

  /** Returns {@code document[subscript]}. */
  Expression analyzeSubscript(Operand document, Operand subscript) {
    Coercer coercer = scope.getContext().getCoercer();
    DataType type = subscript.getType();
    if (!TypeRules.canCast(type, DataType.INTEGER, TypeRules.CastContext.IMPLICIT)
        && !TypeRules.canCast(type, DataType.TEXT, TypeRules.CastContext.IMPLICIT)) {
      throw AnalysisErrors.createError(
          SqlState.DATATYPE_MISMATCH,
          "subscript type %s is not supported".formatted(type),
          subscript.position());
    }
    return functions.createCall(
        "jsonb_extract_path",
        List.of(document.expression(), coercer.coerce(subscript, DataType.TEXT)),
        document.position());
  }

  private void requireArgumentCount(FunctionCall call, int expectedCount) {
    if (call.arguments().size() != expectedCount) {
      throw OverloadResolver.createUndefinedError(
          call.name(),
          expressions.analyzeOperands(call.arguments()).stream().map(Operand::getType).toList(),
          call.position());
    }
  }

  private Expression collectElements(
      FunctionCall call, ValueExpression element, List<Expression> options) {
    Expression array =
        functions.analyzeCall(
            new FunctionCall(
                "array_agg",
                List.of(element),
                call.isDistinct(),
                call.orderBy(),
                false,
                call.filter(),
                call.window(),
                call.position()));
    return functions.createCall(
        "lepanto_" + call.name(),
        Stream.concat(Stream.of(array), options.stream()).toList(),
        call.position());
  }

  private boolean isRow(ValueExpression argument) {
    return argument instanceof RowConstructor
        || (argument instanceof Wildcard wildcard && !wildcard.qualifier().isEmpty())
        || (argument instanceof ColumnName name && scope.isRowReference(name));
  }

  /** Analyzes a value of any type. A row becomes a json object. */
  private Expression analyzeArgument(ValueExpression argument) {
    return switch (argument) {
      case RowConstructor(List<ValueExpression> values, int position)
          when values.stream().noneMatch(Wildcard.class::isInstance) ->
          createObject(
              IntStream.range(0, values.size())
                  .mapToObj(
                      index ->
                          new Output(
                              "f" + (index + 1), analyzeArgument(values.get(index)), position))
                  .toList());
      case Wildcard wildcard when isRow(wildcard) -> analyzeWholeRow(wildcard);
      case ColumnName name when isRow(name) ->
          analyzeWholeRow(new Wildcard(List.of(name.name()), name.position()));
      default -> expressions.analyzeValue(argument);
    };
  }

  private Expression analyzeWholeRow(Wildcard row) {
    List<Output> fields = scope.expandWildcard(row);
    Expression object = createObject(fields);
    WholeRowTracker.NullRowMeaning meaning = scope.getNullRowMeaning(row);
    if (meaning == WholeRowTracker.NullRowMeaning.PRESENT) {
      return object;
    }
    Expression absentRow = new Constant(DataType.JSON, null);
    if (meaning == WholeRowTracker.NullRowMeaning.UNKNOWN) {
      Expression failure =
          functions.createFailure(
              SqlState.FEATURE_NOT_SUPPORTED,
              "a whole row of NULLs from an outer join is not supported unless it has a NOT NULL column");
      absentRow = Expressions.createOptional(failure, createObject(List.of()));
    }
    List<Expression> nullTests =
        fields.stream()
            .<Expression>map(field -> new Expression.IsNull(field.expression()))
            .toList();
    return Expressions.createChoice(
        Expressions.combineOperands(true, nullTests), absentRow, object);
  }

  private Expression createObject(List<Output> fields) {
    return functions.createCall(
        "lepanto_json_row",
        fields.stream()
            .flatMap(field -> Stream.of(createText(field.name()), field.expression()))
            .toList(),
        AnalysisErrors.NO_POSITION);
  }

  private static Expression createText(String text) {
    return new Constant(DataType.TEXT, ByteString.encodeUtf8(text));
  }
}
