package io.lepanto.sql.analyzer;

import io.lepanto.common.type.DataType;
import io.lepanto.sql.plan.Expression;

/** An analyzed expression and the position at which errors about its type point. */
record Operand(Expression expression, int position) {
  DataType getType() {
    return expression.type();
  }
}
