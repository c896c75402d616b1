package io.lepanto.sql.analyzer.typing;

import io.lepanto.common.type.DataType;
import io.lepanto.sql.plan.Expression;

/** An analyzed expression and the position at which errors about its type point. */
public record Operand(Expression expression, int position) {
  public DataType getType() {
    return expression.type();
  }
}
