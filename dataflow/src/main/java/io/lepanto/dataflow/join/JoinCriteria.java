package io.lepanto.dataflow.join;

import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.JoinKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a join computes, apart from its inputs; see {@link PlanNode.Join}. */
record JoinCriteria(
    JoinType type, List<JoinKey> keys, @Nullable Expression condition, @Nullable Column mark) {
  static JoinCriteria of(PlanNode.Join join) {
    return new JoinCriteria(join.type(), join.keys(), join.condition(), join.mark());
  }

  JoinCriteria withType(JoinType newType) {
    return new JoinCriteria(newType, keys, condition, mark);
  }

  boolean canSwapSides() {
    return type != JoinType.SINGLE && type != JoinType.MARK && type != JoinType.LATERAL;
  }

  /** Returns the criteria that give the same rows with the inputs exchanged. */
  JoinCriteria swapSides() {
    JoinType swappedType =
        switch (type) {
          case INNER, FULL -> type;
          case LEFT -> JoinType.RIGHT;
          case RIGHT -> JoinType.LEFT;
          case SEMI -> JoinType.RIGHT_SEMI;
          case RIGHT_SEMI -> JoinType.SEMI;
          case ANTI -> JoinType.RIGHT_ANTI;
          case RIGHT_ANTI -> JoinType.ANTI;
          case SINGLE, MARK, LATERAL -> throw new IllegalStateException("type=" + type);
        };
    return new JoinCriteria(
        swappedType,
        keys.stream()
            .map(key -> new JoinKey(key.right(), key.left(), key.nullsAreEqual()))
            .toList(),
        condition,
        mark);
  }

  /** Returns whether the result has both matching pairs and the right rows without a match. */
  boolean isRightOuter() {
    return type == JoinType.RIGHT || type == JoinType.FULL;
  }

  /** A {@link BroadcastJoin} evaluates the condition of a right outer join twice. */
  boolean canBroadcastRight() {
    return !isRightOuter() || condition == null || !Expressions.isVolatile(condition);
  }

  boolean canBroadcastLeft() {
    return canSwapSides() && swapSides().canBroadcastRight();
  }

  /** Returns whether only the distinct keys of the right input affect the result. */
  boolean needsOnlyRightKeys() {
    return !type.emitsRightColumns() && condition == null;
  }
}
