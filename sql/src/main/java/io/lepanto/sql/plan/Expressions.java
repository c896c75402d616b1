package io.lepanto.sql.plan;

import io.lepanto.sql.function.FunctionSignature.Volatility;
import io.lepanto.sql.plan.Expression.And;
import io.lepanto.sql.plan.Expression.Call;
import io.lepanto.sql.plan.Expression.ColumnReference;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Questions about expressions. They do not look into the plans of subqueries. */
public final class Expressions {
  private Expressions() {}

  /** Returns the operands of nested conjunctions, and none for a null {@code condition}. */
  public static List<Expression> splitConjuncts(@Nullable Expression condition) {
    return switch (condition) {
      case null -> List.of();
      case And and ->
          and.operands().stream().flatMap(operand -> splitConjuncts(operand).stream()).toList();
      default -> List.of(condition);
    };
  }

  /** Returns the distinct columns that {@code expressions} refer to, in order of appearance. */
  public static List<Column> listColumns(List<Expression> expressions) {
    Set<Column> columns = new LinkedHashSet<>();
    expressions.forEach(expression -> addColumns(expression, columns));
    return List.copyOf(columns);
  }

  /** Returns whether two evaluations on the same row can differ. */
  public static boolean isVolatile(Expression expression) {
    return (expression instanceof Call call && call.function().volatility() == Volatility.VOLATILE)
        || ExpressionTrees.getOperands(expression).stream().anyMatch(Expressions::isVolatile);
  }

  private static void addColumns(Expression expression, Set<Column> columns) {
    if (expression instanceof ColumnReference reference) {
      columns.add(reference.column());
    }
    for (Expression operand : ExpressionTrees.getOperands(expression)) {
      addColumns(operand, columns);
    }
  }
}
