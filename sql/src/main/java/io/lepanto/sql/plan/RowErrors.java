package io.lepanto.sql.plan;

import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeKind;
import io.lepanto.sql.plan.Expression.Call;
import io.lepanto.sql.plan.Expression.Cast;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.PlanNode.Join;
import java.util.List;
import java.util.Set;

/**
 * Tells whether an expression can raise an error for some rows. Such an expression must not be
 * evaluated for a row that the query excludes from it. An unlisted function is assumed to fail.
 */
public final class RowErrors {
  private static final Set<String> TOTAL_FUNCTIONS =
      Set.of(
          "&",
          "|",
          "#",
          "||",
          "bit_count",
          "length",
          "char_length",
          "octet_length",
          "lower",
          "upper",
          "btrim",
          "ltrim",
          "rtrim",
          "left",
          "right",
          "starts_with",
          "cardinality",
          "concat",
          "md5",
          "replace",
          "strpos",
          "floor",
          "ceil",
          "array_constructor",
          "array_subscript",
          "random",
          "gen_random_uuid",
          "clock_timestamp");

  /** No value of the first argument makes these fail, unlike an invalid pattern or length. */
  private static final Set<String> TOTAL_IN_FIRST_ARGUMENT =
      Set.of("~~", "!~~", "~~*", "!~~*", "~", "!~", "~*", "!~*", "substr", "substring", "round");

  /** No value of the last argument makes these fail, unlike an invalid field name. */
  private static final Set<String> TOTAL_IN_LAST_ARGUMENT = Set.of("extract", "date_part");

  private static final Set<String> TOTAL_NUMERIC_OPERATORS = Set.of("+", "-", "*");

  /** Each of these types can represent all values of the earlier ones. */
  private static final List<TypeKind> WIDENING_ORDER =
      List.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT, TypeKind.NUMERIC);

  private RowErrors() {}

  /** Returns whether the values of a row can make {@code expression} fail. */
  public static boolean canFail(Expression expression) {
    boolean isTotal =
        switch (expression) {
          case Call call -> isTotal(call);
          case Cast cast -> isTotal(cast.operand().type(), cast.type());
          default -> true;
        };
    return ExpressionTrees.getSubquery(expression) != null
        || (!isTotal && !Expressions.isInvariant(expression))
        || ExpressionTrees.getOperands(expression).stream().anyMatch(RowErrors::canFail);
  }

  /** Returns whether the rows of its inputs can make {@code node} itself fail. */
  public static boolean canFail(PlanNode node) {
    return (node instanceof Join join && join.type() == JoinType.SINGLE)
        || PlanTrees.getExpressions(node).stream().anyMatch(RowErrors::canFail);
  }

  private static boolean isTotal(Call call) {
    String name = call.function().name();
    List<Expression> arguments = call.arguments();
    if (TOTAL_IN_FIRST_ARGUMENT.contains(name)) {
      return arguments.stream().skip(1).allMatch(Expressions::isInvariant);
    } else if (TOTAL_IN_LAST_ARGUMENT.contains(name)) {
      return Expressions.isInvariant(arguments.getFirst());
    } else if (name.equals("/") || name.equals("%")) {
      return WIDENING_ORDER.contains(call.type().kind())
          && arguments.getLast() instanceof Constant(_, Number divisor)
          && divisor.longValue() > 0;
    }
    return TOTAL_FUNCTIONS.contains(name)
        || (call.type().equals(DataType.NUMERIC) && TOTAL_NUMERIC_OPERATORS.contains(name));
  }

  private static boolean isTotal(DataType source, DataType target) {
    int sourceIndex = WIDENING_ORDER.indexOf(source.kind());
    return target.equals(DataType.TEXT)
        || (target.kind() == TypeKind.DATE
            && List.of(TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ).contains(source.kind()))
        || (sourceIndex >= 0
            && sourceIndex <= WIDENING_ORDER.indexOf(target.kind())
            && target.precision() == DataType.UNSPECIFIED);
  }
}
