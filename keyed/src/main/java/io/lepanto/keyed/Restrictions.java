package io.lepanto.keyed;

import io.lepanto.operator.function.Casts;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.PlanNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Comparisons that an enclosing join will apply to the rows of a plan. The plan may therefore omit
 * the rows that violate them, which lets its scans use the join's values as keys.
 */
record Restrictions(List<Expression.Comparison> comparisons) {
  static final Restrictions NONE = new Restrictions(List.of());

  /** Adds the comparisons among {@code conjuncts}. */
  Restrictions withConjuncts(List<Expression> conjuncts) {
    List<Expression.Comparison> all = new ArrayList<>(comparisons);
    for (Expression conjunct : conjuncts) {
      if (conjunct instanceof Expression.Comparison comparison
          && !Expressions.isVolatile(comparison)) {
        all.add(comparison);
      }
    }
    return new Restrictions(all);
  }

  /** Returns the restrictions on the input of {@code node}. */
  Restrictions deriveForInput(PlanNode.Unary node) {
    return switch (node) {
      // A comparison with a computed column is never usable below it.
      case PlanNode.Filter _, PlanNode.Sort _, PlanNode.Aggregate _ -> this;
      case PlanNode.Project project -> {
        Map<Column, Expression> sources = new HashMap<>();
        findSourceColumns(project)
            .forEach(
                (column, source) -> sources.put(column, new Expression.ColumnReference(source)));
        yield new Restrictions(
            comparisons.stream()
                .map(test -> (Expression.Comparison) Expressions.substituteColumns(test, sources))
                .toList());
      }
      case PlanNode.Window window -> {
        List<Column> others = new ArrayList<>(window.getOutputs());
        others.removeAll(window.partitionBy());
        yield new Restrictions(
            comparisons.stream().filter(test -> !Expressions.usesAny(test, others)).toList());
      }
      default -> NONE;
    };
  }

  /**
   * Returns the comparisons of one of {@code columns} with a value over {@code knownColumns},
   * including those that follow from equalities.
   */
  List<Expression> listBounds(List<Column> columns, Set<Column> knownColumns) {
    Set<Expression> bounds = new LinkedHashSet<>();
    for (Column column : comparisons.isEmpty() ? List.<Column>of() : columns) {
      List<Column> equalColumns = new ArrayList<>(List.of(column));
      for (int index = 0; index < equalColumns.size(); index++) {
        for (Expression.Comparison test : comparisons) {
          boolean isLeft = KeyAccess.isColumn(test.left(), equalColumns.get(index));
          Expression value = isLeft ? test.right() : test.left();
          if (!isLeft && !KeyAccess.isColumn(test.right(), equalColumns.get(index))) {
            continue;
          }
          if (Expressions.usesOnly(value, knownColumns)) {
            bounds.add(
                index == 0
                    ? test
                    : new Expression.Comparison(
                        isLeft ? test.operator() : test.operator().getCommutator(),
                        new Expression.ColumnReference(column),
                        value));
          } else if (test.operator() == Expression.ComparisonOperator.EQUAL
              && value instanceof Expression.ColumnReference(Column other)
              && !equalColumns.contains(other)) {
            equalColumns.add(other);
          }
        }
      }
    }
    return List.copyOf(bounds);
  }

  /** Returns whether a row is needed only if it has the same value, or NULL, in both columns. */
  boolean equatesColumns(Column first, Column second) {
    List<Expression> operands = Expressions.createReferences(List.of(first, second));
    return comparisons.stream()
        .anyMatch(
            test ->
                (test.operator() == Expression.ComparisonOperator.EQUAL
                        || test.operator() == Expression.ComparisonOperator.NOT_DISTINCT)
                    && List.of(test.left(), test.right()).containsAll(operands));
  }

  /** Maps each output of {@code project} that is a copy to the column that it copies. */
  static Map<Column, Column> findSourceColumns(PlanNode.Project project) {
    Map<Column, Column> sources = new HashMap<>();
    for (int index = 0; index < project.columns().size(); index++) {
      if (Casts.removeIdentityCasts(project.expressions().get(index))
          instanceof Expression.ColumnReference(Column source)) {
        sources.put(project.columns().get(index), source);
      }
    }
    return sources;
  }
}
