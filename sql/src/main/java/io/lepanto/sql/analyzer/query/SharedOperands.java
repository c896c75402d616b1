package io.lepanto.sql.analyzer.query;

import io.lepanto.sql.analyzer.scope.Trees;
import io.lepanto.sql.ast.ValueExpression;
import io.lepanto.sql.plan.Expression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Lets a construct use an operand several times that SQL evaluates once. Such an operand is
 * analyzed for each use, which keeps columns visible to the optimizer, unless it turns out to be
 * volatile.
 */
final class SharedOperands {
  private final IdentityHashMap<ValueExpression, Integer> variableIndexes = new IdentityHashMap<>();
  private final Map<Integer, Expression> volatileValues = new HashMap<>();

  /** Returns the result of {@code analysis}, in which each of {@code operands} has one value. */
  Expression shareOperands(List<ValueExpression> operands, Supplier<Expression> analysis) {
    List<ValueExpression> added = new ArrayList<>();
    for (ValueExpression operand : operands) {
      if (variableIndexes.putIfAbsent(operand, variableIndexes.size()) == null) {
        added.add(operand);
      }
    }
    Expression body = analysis.get();
    for (ValueExpression operand : added.reversed()) {
      variableIndexes.remove(operand);
      int index = variableIndexes.size();
      Expression value = volatileValues.remove(index);
      if (value != null) {
        body = new Expression.Let(new Expression.Variable(index, value.type()), value, body);
      }
    }
    return body;
  }

  /**
   * Returns the variable that stands for {@code operand}, or else the result of {@code analysis}.
   */
  Expression resolveOperand(ValueExpression operand, Supplier<Expression> analysis) {
    Integer index = variableIndexes.get(operand);
    if (index == null) {
      return analysis.get();
    }
    Expression value = Objects.requireNonNullElseGet(volatileValues.get(index), analysis);
    if (!Trees.isVolatile(value)) {
      return value;
    }
    volatileValues.put(index, value);
    return new Expression.Variable(index, value.type());
  }
}
