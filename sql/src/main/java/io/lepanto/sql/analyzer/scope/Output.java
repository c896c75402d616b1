package io.lepanto.sql.analyzer.scope;

import io.lepanto.sql.analyzer.typing.Operand;
import io.lepanto.sql.plan.Expression;

/** One result column of a query, as an expression that has not been projected yet. */
public record Output(String name, Expression expression, int position) {
  public Operand toOperand() {
    return new Operand(expression, position);
  }

  public Output withExpression(Expression newExpression) {
    return new Output(name, newExpression, position);
  }
}
