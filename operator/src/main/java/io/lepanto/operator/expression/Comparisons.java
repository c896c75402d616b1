package io.lepanto.operator.expression;

import io.lepanto.sql.plan.Expression;

/** The meaning of the comparison operators. */
public final class Comparisons {
  private static final int LESS_BIT = 1;
  private static final int EQUAL_BIT = 2;
  private static final int GREATER_BIT = 4;

  private Comparisons() {}

  /** Returns the operator that gives the same result with the operands exchanged. */
  public static Expression.ComparisonOperator mirror(Expression.ComparisonOperator operator) {
    return switch (operator) {
      case LESS -> Expression.ComparisonOperator.GREATER;
      case LESS_OR_EQUAL -> Expression.ComparisonOperator.GREATER_OR_EQUAL;
      case GREATER -> Expression.ComparisonOperator.LESS;
      case GREATER_OR_EQUAL -> Expression.ComparisonOperator.LESS_OR_EQUAL;
      default -> operator;
    };
  }

  /** Returns the orders that satisfy {@code operator}, as a mask for {@link #testOrder}. */
  static int getOrderMask(Expression.ComparisonOperator operator) {
    return switch (operator) {
      case EQUAL, NOT_DISTINCT -> EQUAL_BIT;
      case NOT_EQUAL, DISTINCT -> LESS_BIT | GREATER_BIT;
      case LESS -> LESS_BIT;
      case LESS_OR_EQUAL -> LESS_BIT | EQUAL_BIT;
      case GREATER -> GREATER_BIT;
      case GREATER_OR_EQUAL -> GREATER_BIT | EQUAL_BIT;
    };
  }

  /** Returns 1 if {@code orderMask} accepts {@code order}, a comparator's result, or else 0. */
  static int testOrder(int orderMask, int order) {
    return (orderMask >> (Integer.signum(order) + 1)) & 1;
  }

  /** Returns whether {@code operator} treats NULL as a value. */
  static boolean comparesNulls(Expression.ComparisonOperator operator) {
    return operator == Expression.ComparisonOperator.DISTINCT
        || operator == Expression.ComparisonOperator.NOT_DISTINCT;
  }
}
