package io.lepanto.sql.optimizer;

import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.ArrayAny;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expression.Comparison;
import io.lepanto.sql.plan.Expression.ComparisonOperator;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.Expression.InList;
import io.lepanto.sql.plan.Expression.Or;
import io.lepanto.sql.plan.ExpressionTrees;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.Aggregate;
import io.lepanto.sql.plan.PlanNode.Filter;
import io.lepanto.sql.plan.PlanNode.Join;
import io.lepanto.sql.plan.PlanNode.Limit;
import io.lepanto.sql.plan.PlanNode.Project;
import io.lepanto.sql.plan.PlanNode.Scan;
import io.lepanto.sql.plan.PlanNode.Sort;
import io.lepanto.sql.plan.PlanNode.Values;
import io.lepanto.sql.plan.PlanNode.Window;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Derives the predicates that a join's condition implies for one of its inputs. */
final class PredicateInference {
  private static final int MAX_INFERRED_LIST_SIZE = 1_000;

  private PredicateInference() {}

  /** Returns the column that {@code conjunct} compares with invariant values, or null. */
  static @Nullable Column findRestrictedColumn(Expression conjunct) {
    boolean isRestriction =
        conjunct instanceof InList
            || conjunct instanceof ArrayAny
            || (conjunct instanceof Comparison comparison && comparison.operator().isStrict());
    List<Expression> operands = isRestriction ? ExpressionTrees.getOperands(conjunct) : List.of();
    return isRestriction
            && operands.getFirst() instanceof ColumnReference reference
            && operands.stream().skip(1).allMatch(Expressions::isInvariant)
        ? reference.column()
        : null;
  }

  /** Carries the restrictions of {@code source} across the equalities to {@code targetColumns}. */
  static List<Expression> inferRestrictions(
      PlanNode source, List<Expression> joinConjuncts, Collection<Column> targetColumns) {
    List<Expression> inferred = new ArrayList<>();
    for (Expression conjunct : joinConjuncts) {
      if (Equality.matchConjunct(conjunct, targetColumns)
              instanceof Equality(ColumnReference from, ColumnReference to, boolean nullsAreEqual)
          && !nullsAreEqual) {
        inferred.addAll(listRestrictions(source, from.column(), to));
      }
    }
    return inferred;
  }

  /** Returns restrictions on {@code target} that hold for each non-NULL value of {@code column}. */
  static List<Expression> listRestrictions(PlanNode plan, Column column, Expression target) {
    if (plan instanceof Join join) {
      // Listing the outputs at each level of a tree of joins would take cubic time.
      return Plans.concatenate(
          listRestrictions(join.left(), column, target),
          listRestrictions(join.right(), column, target));
    }
    int index = plan.getOutputs().indexOf(column);
    if (index < 0) {
      return List.of();
    }
    return switch (plan) {
      case Scan scan -> selectRestrictions(scan.filter(), column, target);
      case Filter filter ->
          Plans.concatenate(
              selectRestrictions(filter.condition(), column, target),
              listRestrictions(filter.input(), column, target));
      case Values values ->
          restrictToValues(target, values.rows().stream().map(row -> row.get(index)).toList());
      case Project project ->
          project.expressions().get(index) instanceof ColumnReference source
              ? listRestrictions(project.input(), source.column(), target)
              : restrictToValues(target, List.of(project.expressions().get(index)));
      case Aggregate _, Sort _, Limit _, Window _ ->
          listRestrictions(plan.getInputs().getFirst(), column, target);
      default -> List.of();
    };
  }

  private static List<Expression> selectRestrictions(
      @Nullable Expression condition, Column column, Expression target) {
    List<Expression> restrictions =
        Plans.selectMatching(
            Expressions.splitConjuncts(condition),
            conjunct -> column.equals(findRestrictedColumn(conjunct)));
    return Plans.substituteAll(restrictions, Map.of(column, target));
  }

  private static List<Expression> restrictToValues(Expression target, List<Expression> values) {
    if (values.isEmpty()
        || values.size() > MAX_INFERRED_LIST_SIZE
        || !values.stream().allMatch(Expressions::isInvariant)) {
      return List.of();
    }
    return List.of(
        values.size() == 1
            ? new Comparison(ComparisonOperator.EQUAL, target, values.getFirst())
            : new InList(target, values));
  }

  /**
   * Returns the conjuncts that use only {@code columns}, and what the others imply for them: {@code
   * (a = 1 AND x = 2) OR (a = 3 AND x = 4)} implies {@code a = 1 OR a = 3}.
   */
  static List<Expression> restrictToColumns(
      List<Expression> conjuncts, Collection<Column> columns) {
    List<Expression> implied = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      if (isEvaluableOn(conjunct, columns)) {
        implied.add(conjunct);
      } else if (conjunct instanceof Or or) {
        // Only simple restrictions are copied, because other terms might fail outside their branch.
        List<Expression> branches =
            or.operands().stream()
                .map(
                    branch ->
                        Plans.selectMatching(
                            Expressions.splitConjuncts(branch),
                            term ->
                                findRestrictedColumn(term) != null && isEvaluableOn(term, columns)))
                .map(terms -> Expressions.combineOperands(true, terms))
                .toList();
        if (!branches.contains(Constant.TRUE)) {
          implied.add(new Or(branches));
        }
      }
    }
    return implied;
  }

  /** Returns whether {@code conjunct} may move to an operator that has only {@code columns}. */
  static boolean isEvaluableOn(Expression conjunct, Collection<Column> columns) {
    return Expressions.usesOnly(conjunct, columns) && !Expressions.isVolatile(conjunct);
  }
}
