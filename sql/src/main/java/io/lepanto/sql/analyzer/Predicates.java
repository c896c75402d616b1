package io.lepanto.sql.analyzer;

import io.lepanto.common.type.DataType;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.And;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expression.Comparison;
import io.lepanto.sql.plan.Expression.ComparisonOperator;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.Expression.Or;
import java.util.List;

/** Constructors for the predicates that the analyzer synthesizes. */
final class Predicates {
  private Predicates() {}

  /** Returns the conjunction or the disjunction of any number of operands. */
  static Expression combineOperands(boolean isAnd, List<Expression> operands) {
    if (operands.isEmpty()) {
      return isAnd ? Constant.TRUE : Constant.FALSE;
    }
    if (operands.size() == 1) {
      return operands.getFirst();
    }
    return isAnd ? new And(List.copyOf(operands)) : new Or(List.copyOf(operands));
  }

  static Expression createBigintEquality(Column column, long value) {
    return new Comparison(
        ComparisonOperator.EQUAL,
        new ColumnReference(column),
        new Constant(DataType.BIGINT, value));
  }

  /** Returns the operator whose result is the three-valued negation of that of {@code operator}. */
  static ComparisonOperator negateOperator(ComparisonOperator operator) {
    return switch (operator) {
      case EQUAL -> ComparisonOperator.NOT_EQUAL;
      case NOT_EQUAL -> ComparisonOperator.EQUAL;
      case LESS -> ComparisonOperator.GREATER_OR_EQUAL;
      case LESS_OR_EQUAL -> ComparisonOperator.GREATER;
      case GREATER -> ComparisonOperator.LESS_OR_EQUAL;
      case GREATER_OR_EQUAL -> ComparisonOperator.LESS;
      case NOT_DISTINCT -> ComparisonOperator.DISTINCT;
      case DISTINCT -> ComparisonOperator.NOT_DISTINCT;
    };
  }
}
