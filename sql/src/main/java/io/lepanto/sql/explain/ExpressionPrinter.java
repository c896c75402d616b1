package io.lepanto.sql.explain;

import io.lepanto.common.format.TypeCodec;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.And;
import io.lepanto.sql.plan.Expression.AnySubquery;
import io.lepanto.sql.plan.Expression.ArrayAny;
import io.lepanto.sql.plan.Expression.Call;
import io.lepanto.sql.plan.Expression.Case;
import io.lepanto.sql.plan.Expression.Cast;
import io.lepanto.sql.plan.Expression.Coalesce;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expression.Comparison;
import io.lepanto.sql.plan.Expression.ComparisonOperator;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.Expression.ExistsSubquery;
import io.lepanto.sql.plan.Expression.IsNull;
import io.lepanto.sql.plan.Expression.Or;
import io.lepanto.sql.plan.Expression.Parameter;
import io.lepanto.sql.plan.Expression.ScalarSubquery;
import io.lepanto.sql.plan.ExpressionTrees;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Formats plan expressions in SQL's notation. A column prints as its name and its id. */
public final class ExpressionPrinter {
  private ExpressionPrinter() {}

  public static String formatColumn(Column column) {
    return column.name() + "#" + column.id();
  }

  static <T> String formatList(List<T> elements, Function<T, String> formatter) {
    return elements.stream().map(formatter).collect(Collectors.joining(", "));
  }

  public static String formatExpression(Expression expression) {
    List<String> operands =
        ExpressionTrees.getOperands(expression).stream()
            .map(operand -> formatOperand(expression, operand))
            .toList();
    return switch (expression) {
      case ColumnReference reference -> formatColumn(reference.column());
      case Constant constant -> formatConstant(constant);
      case Parameter parameter -> "$" + (parameter.index() + 1);
      case Call call when call.function().isOperator() ->
          operands.size() == 1
              ? call.function().name() + operands.getFirst()
              : String.join(" " + call.function().name() + " ", operands);
      case Call call -> formatCall(call.function().name(), operands);
      case Cast cast -> operands.getFirst() + "::" + cast.type();
      case Case _ -> formatCase(operands);
      case Expression.Let let ->
          "LET %s := %s IN (%s)"
              .formatted(formatExpression(let.variable()), operands.getFirst(), operands.getLast());
      case Expression.Variable variable -> "@" + variable.index();
      case Coalesce _ -> formatCall("coalesce", operands);
      case Comparison comparison ->
          String.join(" " + getSymbol(comparison.operator()) + " ", operands);
      case And _ -> String.join(" AND ", operands);
      case Or _ -> String.join(" OR ", operands);
      case Expression.Not _ -> "NOT " + operands.getFirst();
      case IsNull _ -> operands.getFirst() + " IS NULL";
      case Expression.InList _ ->
          formatCall(operands.getFirst() + " IN ", operands.subList(1, operands.size()));
      case ArrayAny any ->
          "%s %s ANY (%s)"
              .formatted(operands.getFirst(), getSymbol(any.operator()), operands.getLast());
      case ScalarSubquery _, ExistsSubquery _, AnySubquery _ -> "(subquery)";
    };
  }

  private static String formatOperand(Expression parent, Expression operand) {
    boolean needsParentheses =
        (parent instanceof Cast || usesOperatorSyntax(parent)) && usesOperatorSyntax(operand);
    return needsParentheses ? "(" + formatExpression(operand) + ")" : formatExpression(operand);
  }

  private static boolean usesOperatorSyntax(Expression expression) {
    return expression instanceof Expression.Predicate
        || (expression instanceof Call call && call.function().isOperator());
  }

  private static String formatCall(String name, List<String> arguments) {
    return name + "(" + String.join(", ", arguments) + ")";
  }

  /** {@code operands} alternates conditions and results, and ends with the ELSE result. */
  private static String formatCase(List<String> operands) {
    StringBuilder text = new StringBuilder("CASE");
    for (int index = 0; index < operands.size() - 1; index++) {
      text.append(index % 2 == 0 ? " WHEN " : " THEN ").append(operands.get(index));
    }
    return text.append(" ELSE ").append(operands.getLast()).append(" END").toString();
  }

  private static String formatConstant(Constant constant) {
    if (constant.value() == null) {
      return "NULL";
    }
    String text = TypeCodec.of(constant.type(), ZoneOffset.UTC).formatText(constant.value());
    return switch (constant.type().kind()) {
      case BOOLEAN -> Boolean.toString(constant.equals(Constant.TRUE));
      case SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE -> text;
      default -> "'" + text.replace("'", "''") + "'";
    };
  }

  private static String getSymbol(ComparisonOperator operator) {
    return switch (operator) {
      case EQUAL -> "=";
      case NOT_EQUAL -> "<>";
      case LESS -> "<";
      case LESS_OR_EQUAL -> "<=";
      case GREATER -> ">";
      case GREATER_OR_EQUAL -> ">=";
      case NOT_DISTINCT -> "IS NOT DISTINCT FROM";
      case DISTINCT -> "IS DISTINCT FROM";
    };
  }
}
