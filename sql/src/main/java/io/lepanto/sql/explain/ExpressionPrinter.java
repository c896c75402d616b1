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
import io.lepanto.sql.plan.Expression.When;
import io.lepanto.sql.plan.ExpressionTrees;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Formats plan expressions in SQL's notation. A column prints as its name and its id. */
final class ExpressionPrinter {
  private ExpressionPrinter() {}

  static String formatColumn(Column column) {
    return column.name() + "#" + column.id();
  }

  static <T> String formatList(List<T> elements, Function<T, String> formatter) {
    return elements.stream().map(formatter).collect(Collectors.joining(", "));
  }

  static String formatExpression(Expression expression) {
    List<String> operands =
        ExpressionTrees.getOperands(expression).stream()
            .map(ExpressionPrinter::formatOperand)
            .toList();
    return switch (expression) {
      case ColumnReference reference -> formatColumn(reference.column());
      case Constant constant -> formatConstant(constant);
      case Parameter parameter -> "$" + (parameter.index() + 1);
      case Call call when call.function().isOperator() ->
          operands.size() == 1
              ? call.function().name() + operands.getFirst()
              : String.join(" " + call.function().name() + " ", operands);
      case Call call -> formatCall(call.function().name(), call.arguments());
      case Cast cast -> operands.getFirst() + "::" + cast.type();
      case Case choice -> formatCase(choice);
      case Coalesce coalesce -> formatCall("coalesce", coalesce.operands());
      case Comparison comparison ->
          String.join(" " + getSymbol(comparison.operator()) + " ", operands);
      case And _ -> String.join(" AND ", operands);
      case Or _ -> String.join(" OR ", operands);
      case Expression.Not _ -> "NOT " + operands.getFirst();
      case IsNull _ -> operands.getFirst() + " IS NULL";
      case Expression.InList in -> formatCall(operands.getFirst() + " IN ", in.candidates());
      case ArrayAny any ->
          "%s %s ANY (%s)"
              .formatted(operands.getFirst(), getSymbol(any.operator()), operands.getLast());
      case ScalarSubquery _, ExistsSubquery _, AnySubquery _ -> "(subquery)";
    };
  }

  private static String formatOperand(Expression operand) {
    boolean needsParentheses =
        operand instanceof Expression.Predicate
            || (operand instanceof Call call && call.function().isOperator());
    return needsParentheses ? "(" + formatExpression(operand) + ")" : formatExpression(operand);
  }

  private static String formatCall(String name, List<Expression> arguments) {
    return name + "(" + formatList(arguments, ExpressionPrinter::formatExpression) + ")";
  }

  private static String formatCase(Case choice) {
    StringBuilder text = new StringBuilder("CASE");
    for (When branch : choice.branches()) {
      text.append(" WHEN ").append(formatExpression(branch.condition()));
      text.append(" THEN ").append(formatExpression(branch.result()));
    }
    return text.append(" ELSE ")
        .append(formatExpression(choice.otherwise()))
        .append(" END")
        .toString();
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
