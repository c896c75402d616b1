package io.lepanto.sql.analyzer;

import io.lepanto.sql.plan.Expression;

/** One result column of a query, as an expression that has not been projected yet. */
record Output(String name, Expression expression, int position) {
  Operand toOperand() {
    return new Operand(expression, position);
  }

  Output withExpression(Expression newExpression) {
    return new Output(name, newExpression, position);
  }
}
