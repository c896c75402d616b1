package io.lepanto.operator.expression;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.PlanNode;
import org.jspecify.annotations.Nullable;

/**
 * The evaluated operands of a {@link PlanNode.Limit}.
 *
 * @param count {@link Long#MAX_VALUE} if there is no limit
 */
public record LimitBounds(long offset, long count) {
  /** Evaluates the operands, and fails if one is negative. */
  public static LimitBounds evaluate(PlanNode.Limit limit, StatementContext context) {
    long offset = evaluateOperand(limit.offset(), 0, context);
    long count = evaluateOperand(limit.count(), Long.MAX_VALUE, context);
    if (offset < 0) {
      throw new DatabaseException(
          SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE, "OFFSET must not be negative");
    } else if (count < 0) {
      throw new DatabaseException(
          SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE, "LIMIT must not be negative");
    }
    return new LimitBounds(offset, count);
  }

  private static long evaluateOperand(
      @Nullable Expression operand, long defaultValue, StatementContext context) {
    return operand != null
            && ExpressionEvaluator.evaluateConstant(operand, context) instanceof Long value
        ? value
        : defaultValue;
  }
}
