package io.lepanto.sql.optimizer;

import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.Comparison;
import io.lepanto.sql.plan.Expression.ComparisonOperator;
import io.lepanto.sql.plan.Expressions;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** An equality whose operands each depend on only one of two sets of columns. */
record Equality(Expression left, Expression right, boolean nullsAreEqual) {
  /**
   * Returns {@code conjunct} oriented so that only its right operand uses {@code rightColumns}, and
   * uses nothing else. Returns null if it is not such an equality, or if an operand has no column.
   */
  static @Nullable Equality matchConjunct(Expression conjunct, Collection<Column> rightColumns) {
    if (!(conjunct
            instanceof Comparison(ComparisonOperator operator, Expression left, Expression right))
        || (operator != ComparisonOperator.EQUAL && operator != ComparisonOperator.NOT_DISTINCT)
        || Expressions.isVolatile(conjunct)
        || Expressions.isInvariant(left)
        || Expressions.isInvariant(right)) {
      return null;
    }
    Equality equality =
        Expressions.usesAny(left, rightColumns)
            ? new Equality(right, left, !operator.isStrict())
            : new Equality(left, right, !operator.isStrict());
    boolean isSeparated =
        Expressions.usesOnly(equality.right, rightColumns)
            && !Expressions.usesAny(equality.left, rightColumns);
    return isSeparated ? equality : null;
  }
}
