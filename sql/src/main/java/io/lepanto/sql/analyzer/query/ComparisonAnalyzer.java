package io.lepanto.sql.analyzer.query;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DataType;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.scope.Scope;
import io.lepanto.sql.analyzer.typing.Coercer;
import io.lepanto.sql.analyzer.typing.Operand;
import io.lepanto.sql.analyzer.typing.OverloadResolver;
import io.lepanto.sql.analyzer.typing.TypeRules;
import io.lepanto.sql.ast.ValueExpression;
import io.lepanto.sql.ast.ValueExpression.ArrayConstructor;
import io.lepanto.sql.ast.ValueExpression.DistinctTest;
import io.lepanto.sql.ast.ValueExpression.OperatorCall;
import io.lepanto.sql.ast.ValueExpression.QuantifiedArray;
import io.lepanto.sql.ast.ValueExpression.QuantifiedSubquery;
import io.lepanto.sql.ast.ValueExpression.RowConstructor;
import io.lepanto.sql.parser.SyntaxLimits;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.And;
import io.lepanto.sql.plan.Expression.AnySubquery;
import io.lepanto.sql.plan.Expression.ArrayAny;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expression.Comparison;
import io.lepanto.sql.plan.Expression.ComparisonOperator;
import io.lepanto.sql.plan.Expression.Or;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Analyzes operators, and the comparisons of values with rows, lists, arrays and subqueries. */
final class ComparisonAnalyzer {
  private static final Map<String, ComparisonOperator> OPERATORS =
      Map.of(
          "=", ComparisonOperator.EQUAL,
          "<>", ComparisonOperator.NOT_EQUAL,
          "<", ComparisonOperator.LESS,
          "<=", ComparisonOperator.LESS_OR_EQUAL,
          ">", ComparisonOperator.GREATER,
          ">=", ComparisonOperator.GREATER_OR_EQUAL);

  private final Scope scope;
  private final ExpressionAnalyzer expressions;
  private final Coercer coercer;

  ComparisonAnalyzer(Scope scope, ExpressionAnalyzer expressions) {
    this.scope = scope;
    this.expressions = expressions;
    coercer = scope.getContext().getCoercer();
  }

  Expression analyzeOperator(OperatorCall call) {
    List<ValueExpression> operands = call.operands();
    if (operands.size() == 2 && OPERATORS.containsKey(call.symbol())) {
      if (operands.stream().anyMatch(RowConstructor.class::isInstance)
          && operands.stream().anyMatch(ValueExpression.ScalarSubquery.class::isInstance)) {
        throw AnalysisErrors.createUnsupported(
            "comparing a row with a scalar subquery", call.position());
      }
      List<ValueExpression> rightFields = operands.getLast().getFields();
      List<ValueExpression> leftFields =
          getMatchingFields(operands.getFirst(), rightFields.size(), call.position());
      List<ValueExpression> repeatedFields =
          leftFields.size() == 1
              ? List.of()
              : Stream.concat(leftFields.stream(), rightFields.stream()).toList();
      return expressions
          .getSharedOperands()
          .shareOperands(
              repeatedFields,
              () ->
                  compareRows(
                      call.symbol(),
                      leftFields,
                      index -> expressions.analyzeOperand(rightFields.get(index)),
                      call.position()));
    }
    return applyOperator(call.symbol(), expressions.analyzeOperands(operands), call.position());
  }

  private static List<ValueExpression> getMatchingFields(
      ValueExpression row, int expectedCount, int position) {
    List<ValueExpression> fields = row.getFields();
    if (fields.size() != expectedCount) {
      throw createError(
          SqlState.SYNTAX_ERROR, "unequal number of entries in row expressions", position);
    }
    if (fields.isEmpty()) {
      throw createError(
          SqlState.FEATURE_NOT_SUPPORTED, "cannot compare rows of zero length", position);
    }
    return fields;
  }

  private Expression applyOperator(String symbol, List<Operand> operands, int position) {
    return operands.size() == 2 && OPERATORS.containsKey(symbol)
        ? compareOperands(symbol, operands.getFirst(), operands.getLast(), position)
        : new FunctionAnalyzer(scope, expressions).resolveCall(symbol, operands, position);
  }

  /** Returns the comparison that {@code symbol} denotes, with the casts that it needs. */
  Comparison compareOperands(String symbol, Operand left, Operand right, int position) {
    DataType type = getComparisonType(symbol, left.getType(), right.getType(), position);
    return new Comparison(
        Objects.requireNonNull(OPERATORS.get(symbol)),
        coercer.coerceForComparison(left, type),
        coercer.coerceForComparison(right, type));
  }

  private static DataType getComparisonType(
      String symbol, DataType left, DataType right, int position) {
    DataType type = TypeRules.findComparisonType(left, right);
    if (type == null) {
      throw OverloadResolver.createUndefinedError(symbol, List.of(left, right), position);
    }
    return type;
  }

  private Expression compareRows(
      String symbol, List<ValueExpression> left, IntFunction<Operand> right, int position) {
    BiFunction<String, Integer, Expression> compareField =
        (fieldSymbol, index) ->
            applyOperator(
                fieldSymbol,
                List.of(expressions.analyzeOperand(left.get(index)), right.apply(index)),
                position);
    if (left.size() == 1 || symbol.equals("=") || symbol.equals("<>")) {
      List<Expression> comparisons = new ArrayList<>();
      for (int index = 0; index < left.size(); index++) {
        comparisons.add(compareField.apply(symbol, index));
      }
      return Expressions.combineOperands(symbol.equals("="), comparisons);
    }
    if (!OPERATORS.containsKey(symbol) || 2 * left.size() > SyntaxLimits.MAX_DEPTH) {
      throw AnalysisErrors.createUnsupported(
          "operator %s on rows of %d fields".formatted(symbol, left.size()), position);
    }
    // (a, b) < (x, y) becomes a <= x AND (a < x OR b < y), whose first term bounds a key range.
    String strictSymbol = symbol.substring(0, 1);
    Expression result = compareField.apply(symbol, left.size() - 1);
    for (int index = left.size() - 2; index >= 0; index--) {
      Expression alternatives = new Or(List.of(compareField.apply(strictSymbol, index), result));
      result = new And(List.of(compareField.apply(strictSymbol + "=", index), alternatives));
    }
    return result;
  }

  Expression analyzeDistinctTest(DistinctTest test) {
    List<Operand> right = expressions.analyzeOperands(test.right().getFields());
    List<Operand> left =
        expressions.analyzeOperands(getMatchingFields(test.left(), right.size(), test.position()));
    List<Expression> differences = new ArrayList<>();
    for (int index = 0; index < left.size(); index++) {
      Comparison equality =
          compareOperands("=", left.get(index), right.get(index), test.position());
      differences.add(
          new Comparison(ComparisonOperator.DISTINCT, equality.left(), equality.right()));
    }
    return Expressions.combineOperands(false, differences);
  }

  Expression analyzeInList(ValueExpression.InList in) {
    if (in.candidates().size() == 1 || in.operand() instanceof RowConstructor) {
      return compareWithEach("=", false, in.operand(), in.candidates(), in.position());
    }
    Operand operand = expressions.analyzeOperand(in.operand());
    List<Operand> candidates = expressions.analyzeOperands(in.candidates());
    DataType common = operand.getType();
    for (int index = 0; index < candidates.size() && common != null; index++) {
      common = TypeRules.findCommonType(common, candidates.get(index).getType());
    }
    if (common == null) {
      return compareWithEach("=", false, in.operand(), in.candidates(), in.position());
    }
    DataType type = getComparisonType("=", operand.getType(), common, in.position());
    return new Expression.InList(
        coercer.coerceForComparison(operand, type),
        candidates.stream()
            .map(candidate -> coercer.coerceForComparison(candidate, type))
            .toList());
  }

  private Expression compareWithEach(
      String symbol,
      boolean isAll,
      ValueExpression operand,
      List<ValueExpression> candidates,
      int position) {
    List<Expression> comparisons = new ArrayList<>();
    for (ValueExpression candidate : candidates) {
      OperatorCall call = new OperatorCall(symbol, List.of(operand, candidate), position);
      comparisons.add(requireBoolean(analyzeOperator(call), position));
    }
    return Expressions.combineOperands(isAll, comparisons);
  }

  private static Expression requireBoolean(Expression comparison, int position) {
    if (!comparison.type().equals(DataType.BOOLEAN)) {
      throw createError(
          SqlState.DATATYPE_MISMATCH,
          "operator of ANY or ALL must yield type boolean, not type " + comparison.type(),
          position);
    }
    return comparison;
  }

  Expression analyzeQuantifiedSubquery(QuantifiedSubquery comparison) {
    return expressions
        .getSharedOperands()
        .shareOperands(comparison.operand().getFields(), () -> compareWithSubquery(comparison));
  }

  private Expression compareWithSubquery(QuantifiedSubquery comparison) {
    int position = comparison.position();
    PlanNode plan =
        expressions.analyzeSubquery(comparison.query(), position).createPlan(scope.getContext());
    List<Column> columns = plan.getOutputs();
    List<ValueExpression> fields = comparison.operand().getFields();
    if (columns.size() != fields.size() || fields.isEmpty()) {
      String quantity = columns.size() > fields.size() ? "many" : "few";
      throw createError(
          SqlState.SYNTAX_ERROR, "subquery has too " + quantity + " columns", position);
    }
    IntFunction<Operand> right =
        index -> new Operand(new ColumnReference(columns.get(index)), position);
    Expression condition =
        requireBoolean(compareRows(comparison.symbol(), fields, right, position), position);

    return comparison.isAll()
        ? new Expression.Not(new AnySubquery(plan, negateCondition(condition)))
        : new AnySubquery(plan, condition);
  }

  private static Expression negateCondition(Expression condition) {
    return condition
            instanceof Comparison(ComparisonOperator operator, Expression left, Expression right)
        ? new Comparison(operator.getNegation(), left, right)
        : new Expression.Not(condition);
  }

  Expression analyzeQuantifiedArray(QuantifiedArray comparison) {
    String symbol = comparison.symbol();
    int position = comparison.position();
    ComparisonOperator operator = OPERATORS.get(symbol);
    if (operator == null) {
      if (!(comparison.array() instanceof ArrayConstructor array)) {
        throw AnalysisErrors.createUnsupported(
            "operator " + symbol + " with ANY or ALL of anything but ARRAY[...]", position);
      }
      return expressions
          .getSharedOperands()
          .shareOperands(
              List.of(comparison.operand()),
              () ->
                  compareWithEach(
                      symbol,
                      comparison.isAll(),
                      comparison.operand(),
                      array.elements(),
                      position));
    }
    Operand operand = expressions.analyzeOperand(comparison.operand());
    Operand array = expressions.analyzeOperand(comparison.array());
    DataType elementType =
        TypeRules.isUnknown(array.getType()) ? DataType.UNKNOWN : array.getType().elementType();
    if (elementType == null) {
      throw createError(
          SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side", position);
    }
    DataType type = getComparisonType(symbol, operand.getType(), elementType, position);
    Expression any =
        new ArrayAny(
            comparison.isAll() ? operator.getNegation() : operator,
            coercer.coerceForComparison(operand, type),
            coercer.coerceForComparison(array, DataType.createArray(type)));
    return comparison.isAll() ? new Expression.Not(any) : any;
  }
}
