package io.lepanto.sql.optimizer;

import io.lepanto.common.type.DataType;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.And;
import io.lepanto.sql.plan.Expression.Case;
import io.lepanto.sql.plan.Expression.Coalesce;
import io.lepanto.sql.plan.Expression.Comparison;
import io.lepanto.sql.plan.Expression.ComparisonOperator;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.Expression.IsNull;
import io.lepanto.sql.plan.Expression.Not;
import io.lepanto.sql.plan.Expression.Or;
import io.lepanto.sql.plan.Expression.When;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.RowErrors;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * The rows that reach a subquery within CASE, COALESCE, AND or OR. Its join meets the other rows
 * too, and may give them any value, but must not fail for them.
 *
 * @param condition true for those rows, and false for all others
 */
record Guard(Expression condition) {
  static final Guard ALL_ROWS = new Guard(Constant.TRUE);

  boolean isConditional() {
    return !equals(ALL_ROWS);
  }

  List<Expression> listConjuncts() {
    return isConditional() ? List.of(condition) : List.of();
  }

  /** Returns {@code value} in a form that neither fails nor has an effect for the other rows. */
  Expression protectValue(Expression value) {
    return isConditional() && RowErrors.canFail(value)
        ? Expressions.createOptional(condition, value)
        : value;
  }

  /** Like {@link #protectValue}, but an equality with {@code outerColumns} remains a join key. */
  Expression protectConjunct(Expression conjunct, Collection<Column> outerColumns) {
    if (!isConditional()) {
      return conjunct;
    }
    Equality equality = Equality.matchConjunct(conjunct, outerColumns);
    if (equality == null) {
      return protectValue(conjunct);
    }
    return new Comparison(
        ((Comparison) conjunct).operator(), equality.left(), protectValue(equality.right()));
  }

  /** Returns whether {@code parent} evaluates its later operands only for some rows. */
  static boolean isShortCircuit(Expression parent) {
    return parent instanceof Case
        || parent instanceof Coalesce
        || parent instanceof And
        || parent instanceof Or;
  }

  /** Returns the guard of the operand of {@code parent} that follows {@code earlierOperands}. */
  Guard narrowToOperand(Expression parent, List<Expression> earlierOperands) {
    if (!isShortCircuit(parent) || earlierOperands.isEmpty()) {
      return this;
    }
    List<Expression> exits = new ArrayList<>(listConjuncts().stream().map(Not::new).toList());
    for (int index = 0; index < earlierOperands.size(); index += parent instanceof Case ? 2 : 1) {
      Expression operand = earlierOperands.get(index);
      boolean isLast = index == earlierOperands.size() - 1;
      exits.add(
          switch (parent) {
            case Coalesce _ -> new Not(new IsNull(operand));
            case And _ -> new Not(operand);
            case Case _ when isLast ->
                new Comparison(ComparisonOperator.DISTINCT, operand, Constant.TRUE);
            default -> operand;
          });
    }
    // Unlike a conjunction, a CASE is never split or reordered.
    return new Guard(
        new Case(
            exits.stream().map(exit -> new When(exit, Constant.FALSE)).toList(),
            Constant.TRUE,
            DataType.BOOLEAN));
  }
}
