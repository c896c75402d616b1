package io.lepanto.sql.analyzer.query;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.SqlState;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.scope.Clause;
import io.lepanto.sql.analyzer.scope.ColumnLimits;
import io.lepanto.sql.analyzer.scope.Output;
import io.lepanto.sql.analyzer.scope.ProjectionBuilder;
import io.lepanto.sql.analyzer.scope.QueryLevel;
import io.lepanto.sql.analyzer.scope.Scope;
import io.lepanto.sql.analyzer.typing.Coercer;
import io.lepanto.sql.ast.ValueExpression;
import io.lepanto.sql.ast.ValueExpression.BooleanLiteral;
import io.lepanto.sql.ast.ValueExpression.ColumnName;
import io.lepanto.sql.ast.ValueExpression.NullLiteral;
import io.lepanto.sql.ast.ValueExpression.NumberLiteral;
import io.lepanto.sql.ast.ValueExpression.StringLiteral;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.Coalesce;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * The select list of a query, followed by the extra expressions that ORDER BY and DISTINCT ON need.
 * It resolves the items of those clauses and of GROUP BY, which may be output names or ordinals.
 */
final class OutputList {
  private final List<Output> outputs;
  private final int visibleCount;
  private final Scope scope;
  private final Coercer coercer;

  /** For each expression that GROUP BY names, the outputs by which it does so. */
  private final Map<Expression, List<Integer>> groupedOutputs = new HashMap<>();

  /** The select list as it was analyzed. */
  private final List<Expression> originalExpressions;

  OutputList(Scope scope, List<Output> visibleOutputs) {
    this.scope = scope;
    outputs = new ArrayList<>(visibleOutputs);
    visibleCount = outputs.size();
    originalExpressions = outputs.stream().map(Output::expression).toList();
    coercer = scope.getContext().getCoercer();
  }

  Expression getExpression(int index) {
    return outputs.get(index).expression();
  }

  List<Output> getVisibleOutputs() {
    return List.copyOf(outputs.subList(0, visibleCount));
  }

  boolean isVisible(int index) {
    return index < visibleCount;
  }

  void mapExpressions(UnaryOperator<Expression> mapper) {
    outputs.replaceAll(output -> output.withExpression(mapper.apply(output.expression())));
  }

  /** Gives the type text to the outputs that have no type, as comparing them requires. */
  void resolveUnknowns() {
    IntStream.range(0, outputs.size()).forEach(this::resolveUnknown);
  }

  private int resolveUnknown(int index) {
    Output output = outputs.get(index);
    outputs.set(index, output.withExpression(coercer.resolveUnknown(output.toOperand())));
    return index;
  }

  /** Replaces each output by a column of {@code projection}, except at {@code skippedIndexes}. */
  void projectOutputs(ProjectionBuilder projection, Set<Integer> skippedIndexes) {
    for (int index = 0; index < outputs.size(); index++) {
      if (!skippedIndexes.contains(index)) {
        outputs.set(index, projection.addOutput(outputs.get(index)));
      }
    }
  }

  /**
   * Returns the index of the output that an item of {@code clauseName} denotes, adding it if new.
   */
  int resolveSortItem(ValueExpression item, String clauseName) {
    int index = findByNameOrOrdinal(item, clauseName);
    if (index >= 0) {
      return resolveUnknown(index);
    }
    Expression expression =
        new ExpressionAnalyzer(scope.withClause(Clause.ORDER_BY)).analyzeValue(item);
    for (index = 0; index < outputs.size(); index++) {
      if (getExpression(index).equals(expression)) {
        return index;
      }
    }
    outputs.add(new Output("sort_key", expression, AnalysisErrors.getStartPosition(item)));
    ColumnLimits.checkOutputCount(outputs.size());
    return index;
  }

  /**
   * Resolves an item of GROUP BY, in which an input column takes precedence over an output name.
   */
  Expression resolveGroupKey(ValueExpression item) {
    boolean isInputColumn = item instanceof ColumnName name && scope.hasLocalColumn(name.name());
    int index = isInputColumn ? -1 : findByNameOrOrdinal(item, "GROUP BY");
    if (index < 0) {
      Expression value =
          new ExpressionAnalyzer(scope.withClause(Clause.GROUP_BY)).analyzeValue(item);
      index = originalExpressions.indexOf(value);
      if (index < 0) {
        return value;
      }
    }
    separateFromEqualKeys(resolveUnknown(index));
    List<Expression> key = List.of(getExpression(index));
    QueryLevel level = scope.level();
    String problem = " functions are not allowed in GROUP BY";
    level.rejectOrigin(
        key, QueryLevel.Origin.AGGREGATE, SqlState.GROUPING_ERROR, "aggregate" + problem);
    level.rejectOrigin(key, QueryLevel.Origin.WINDOW, SqlState.WINDOWING_ERROR, "window" + problem);

    return key.getFirst();
  }

  /**
   * Two outputs are separate grouping keys even if their expressions are equal. Keys are identified
   * by their expressions, so each further output is wrapped in one more identity function.
   */
  private void separateFromEqualKeys(int index) {
    List<Integer> equalOutputs =
        groupedOutputs.computeIfAbsent(originalExpressions.get(index), _ -> new ArrayList<>());
    if (equalOutputs.contains(index)) {
      return;
    }
    if (!equalOutputs.isEmpty()) {
      Expression previous = getExpression(equalOutputs.getLast());
      outputs.set(
          index,
          outputs.get(index).withExpression(new Coalesce(List.of(previous), previous.type())));
    }
    equalOutputs.add(index);
  }

  /** Returns -1 if {@code item} is neither a constant nor the name of an output. */
  private int findByNameOrOrdinal(ValueExpression item, String clauseName) {
    return switch (item) {
      case ColumnName name when name.qualifier().isEmpty() -> findByName(name, clauseName);
      case NumberLiteral literal when literal.text().matches("-?\\d{1,9}") -> {
        int ordinal = Integer.parseInt(literal.text());
        if (ordinal < 1 || ordinal > visibleCount) {
          throw createError(
              SqlState.INVALID_COLUMN_REFERENCE,
              "%s position %d is not in select list".formatted(clauseName, ordinal),
              item.position());
        }
        yield ordinal - 1;
      }
      case NumberLiteral _, StringLiteral _, BooleanLiteral _, NullLiteral _ ->
          throw createError(
              SqlState.SYNTAX_ERROR, "non-integer constant in " + clauseName, item.position());
      default -> -1;
    };
  }

  private int findByName(ColumnName name, String clauseName) {
    int match = -1;
    for (int index = visibleCount - 1; index >= 0; index--) {
      if (outputs.get(index).name().equals(name.name())) {
        if (match >= 0 && !getExpression(match).equals(getExpression(index))) {
          throw createError(
              SqlState.AMBIGUOUS_COLUMN,
              "%s \"%s\" is ambiguous".formatted(clauseName, name.name()),
              name.position());
        }
        match = index;
      }
    }
    return match;
  }
}
