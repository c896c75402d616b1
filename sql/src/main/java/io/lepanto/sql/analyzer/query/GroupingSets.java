package io.lepanto.sql.analyzer.query;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.SqlState;
import io.lepanto.sql.analyzer.scope.ColumnLimits;
import io.lepanto.sql.ast.GroupingElement;
import io.lepanto.sql.ast.ValueExpression;
import io.lepanto.sql.plan.Expression;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Expands a GROUP BY clause into its list of grouping sets. */
final class GroupingSets {
  private static final int MAX_SET_COUNT = 4_096;

  private final Function<ValueExpression, Expression> keyResolver;

  private GroupingSets(Function<ValueExpression, Expression> keyResolver) {
    this.keyResolver = keyResolver;
  }

  /** Returns at least one set. An empty clause gives one empty set. */
  static List<Set<Expression>> expandClause(
      List<GroupingElement> elements, Function<ValueExpression, Expression> keyResolver) {
    GroupingSets expander = new GroupingSets(keyResolver);
    List<Set<Expression>> sets = List.of(Set.of());
    for (GroupingElement element : elements) {
      sets = multiplySets(sets, expander.expandElement(element));
    }
    return sets;
  }

  private List<Set<Expression>> expandElement(GroupingElement element) {
    List<Set<Expression>> sets = new ArrayList<>();
    switch (element) {
      case GroupingElement.Keys keys -> sets.add(resolveKeys(keys));
      case GroupingElement.Rollup rollup -> {
        sets.add(Set.of());
        for (GroupingElement.Keys keys : rollup.elements()) {
          checkSetCount(sets.size() + 1);
          sets.addFirst(uniteSets(sets.getFirst(), resolveKeys(keys)));
        }
      }
      case GroupingElement.Cube cube -> {
        sets.add(Set.of());
        for (GroupingElement.Keys keys : cube.elements()) {
          sets = multiplySets(sets, List.of(resolveKeys(keys), Set.of()));
        }
      }
      case GroupingElement.Sets alternatives -> {
        for (GroupingElement alternative : alternatives.elements()) {
          sets.addAll(expandElement(alternative));
          checkSetCount(sets.size());
        }
      }
    }
    return sets;
  }

  private Set<Expression> resolveKeys(GroupingElement.Keys keys) {
    return uniteSets(Set.of(), keys.expressions().stream().map(keyResolver).toList());
  }

  private static List<Set<Expression>> multiplySets(
      List<Set<Expression>> left, List<Set<Expression>> right) {
    checkSetCount(left.size() * right.size());
    List<Set<Expression>> product = new ArrayList<>();
    for (Set<Expression> leftSet : left) {
      for (Set<Expression> rightSet : right) {
        product.add(uniteSets(leftSet, rightSet));
      }
    }
    return product;
  }

  private static Set<Expression> uniteSets(Set<Expression> left, Collection<Expression> right) {
    Set<Expression> union = new LinkedHashSet<>(left);
    union.addAll(right);
    ColumnLimits.checkOutputCount(union.size());
    return union;
  }

  private static void checkSetCount(int setCount) {
    if (setCount > MAX_SET_COUNT) {
      throw createError(
          SqlState.STATEMENT_TOO_COMPLEX,
          "too many grouping sets present (maximum " + MAX_SET_COUNT + ")");
    }
  }
}
