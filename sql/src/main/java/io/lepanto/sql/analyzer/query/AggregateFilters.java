package io.lepanto.sql.analyzer.query;

import io.lepanto.sql.analyzer.scope.ProjectionBuilder;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.RowErrors;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Projects the FILTER conditions of aggregate calls, and guards the calls' operands with them. */
final class AggregateFilters {
  private final Map<Column, Column> filtersByCall = new HashMap<>();

  /**
   * Adds to {@code projection} the condition of each of {@code uses}, whose keys are their outputs.
   */
  <T> AggregateFilters(
      ProjectionBuilder projection,
      Map<Column, T> uses,
      Function<T, @Nullable Expression> getFilter) {
    for (Map.Entry<Column, T> use : uses.entrySet()) {
      Expression filter = getFilter.apply(use.getValue());
      if (filter != null) {
        filtersByCall.put(use.getKey(), projection.addColumn(filter, "filter"));
      }
    }
    if (!filtersByCall.isEmpty()) {
      projection.startNextProjection();
    }
  }

  @Nullable Column findFilter(Column call) {
    return filtersByCall.get(call);
  }

  /** Returns {@code operand} in a form that cannot fail for a row that {@code call} skips. */
  Expression guardOperand(Column call, Expression operand) {
    Column filter = findFilter(call);
    return filter != null && RowErrors.canFail(operand)
        ? Expressions.createOptional(new ColumnReference(filter), operand)
        : operand;
  }

  List<Expression> guardOperands(Column call, List<Expression> operands) {
    return operands.stream().map(operand -> guardOperand(call, operand)).toList();
  }
}
