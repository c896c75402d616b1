package io.lepanto.sql.analyzer.scope;

import io.lepanto.sql.ast.SortItem;
import io.lepanto.sql.plan.Expression;
import java.util.function.UnaryOperator;

/** A sort key whose expression has not been projected yet. */
public record Ordering(Expression expression, boolean isDescending, boolean isNullsFirst) {
  public static Ordering createForItem(SortItem item, Expression expression) {
    return new Ordering(expression, item.isDescending(), item.isNullsFirst());
  }

  public Ordering mapExpression(UnaryOperator<Expression> mapper) {
    return new Ordering(mapper.apply(expression), isDescending, isNullsFirst);
  }
}
