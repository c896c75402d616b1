package io.lepanto.sql.optimizer;

import io.lepanto.common.type.TypeKind;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.And;
import io.lepanto.sql.plan.Expression.ArrayAny;
import io.lepanto.sql.plan.Expression.Call;
import io.lepanto.sql.plan.Expression.Cast;
import io.lepanto.sql.plan.Expression.Coalesce;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expression.Comparison;
import io.lepanto.sql.plan.Expression.ComparisonOperator;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.Expression.InList;
import io.lepanto.sql.plan.Expression.IsNull;
import io.lepanto.sql.plan.Expression.Not;
import io.lepanto.sql.plan.Expression.Or;
import io.lepanto.sql.plan.ExpressionTrees;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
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
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Proves facts about the rows of a plan. A false answer means only that there is no proof. */
final class PlanProperties {
  /** The types that convert to numeric without loss. */
  static final Set<TypeKind> EXACT_KINDS =
      Set.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT, TypeKind.NUMERIC);

  private PlanProperties() {}

  /** Returns whether a NULL argument makes {@code call} NULL. Signatures do not declare that. */
  static boolean isStrict(Call call) {
    return call.function().isOperator() && !call.function().name().equals("||");
  }

  /** Returns whether {@code expression} is NULL whenever all of {@code columns} are. */
  private static boolean propagatesNull(Expression expression, Collection<Column> columns) {
    return switch (expression) {
      case ColumnReference reference -> columns.contains(reference.column());
      case Cast cast -> propagatesNull(cast.operand(), columns);
      case Not not -> propagatesNull(not.operand(), columns);
      case InList in -> propagatesNull(in.operand(), columns);
      case Comparison comparison ->
          comparison.operator().isStrict()
              && (propagatesNull(comparison.left(), columns)
                  || propagatesNull(comparison.right(), columns));
      case Call call ->
          isStrict(call)
              && call.arguments().stream().anyMatch(argument -> propagatesNull(argument, columns));
      default -> false;
    };
  }

  /** Returns whether {@code condition} cannot be true when all of {@code columns} are NULL. */
  static boolean rejectsNulls(Expression condition, Collection<Column> columns) {
    return switch (condition) {
      case And and -> and.operands().stream().anyMatch(operand -> rejectsNulls(operand, columns));
      case Or or -> or.operands().stream().allMatch(operand -> rejectsNulls(operand, columns));
      case Not(IsNull test) -> propagatesNull(test.operand(), columns);
      case ArrayAny any -> propagatesNull(any.operand(), columns);
      default -> propagatesNull(condition, columns);
    };
  }

  /** Returns whether {@code expression} is never NULL, given the columns that never are. */
  static boolean isNeverNull(Expression expression, Predicate<Column> isColumnNeverNull) {
    return switch (expression) {
      case ColumnReference reference -> isColumnNeverNull.test(reference.column());
      case Constant constant -> constant.value() != null;
      case IsNull _ -> true;
      case Comparison comparison when !comparison.operator().isStrict() -> true;
      case Coalesce coalesce ->
          coalesce.operands().stream().anyMatch(operand -> isNeverNull(operand, isColumnNeverNull));
      case Cast _, Comparison _, And _, Or _, Not _ ->
          ExpressionTrees.getOperands(expression).stream()
              .allMatch(operand -> isNeverNull(operand, isColumnNeverNull));
      default -> false;
    };
  }

  /** Returns whether {@code column} is an output of {@code plan} that is never NULL. */
  static boolean isNeverNull(Column column, PlanNode plan) {
    int index = plan.getOutputs().indexOf(column);
    if (index < 0) {
      return false;
    }
    return switch (plan) {
      case Scan scan ->
          !scan.table().columns().get(scan.tableColumns().indexOf(column)).isNullable()
              || (scan.filter() != null && rejectsNulls(scan.filter(), List.of(column)));
      case Filter filter ->
          rejectsNulls(filter.condition(), List.of(column)) || isNeverNull(column, filter.input());
      case Project project ->
          isNeverNull(
              project.expressions().get(index), input -> isNeverNull(input, project.input()));
      case Join join ->
          (!join.type().tracksRightMatches() && isNeverNull(column, join.left()))
              || (!join.type().keepsUnmatchedLeftRows() && isNeverNull(column, join.right()));
      case Aggregate _, Sort _, Limit _, Window _ ->
          isNeverNull(column, plan.getInputs().getFirst());
      default -> false;
    };
  }

  /** Returns whether no two rows of {@code plan} agree on all of {@code columns}. */
  static boolean isUnique(Collection<Column> columns, PlanNode plan) {
    return switch (plan) {
      case Scan scan -> {
        Set<Column> fixed = addDeterminedColumns(columns, scan.filter());
        yield scan.table().schema().keyColumns().stream()
            .map(scan.tableColumns()::get)
            .allMatch(fixed::contains);
      }
      case Values values -> values.rows().size() <= 1;
      case Aggregate aggregate -> columns.containsAll(aggregate.groupColumns());
      case Project project -> {
        Map<Column, Expression> definitions = Plans.getDefinitions(project);
        List<Expression> sources =
            columns.stream()
                .map(definitions::get)
                .filter(ColumnReference.class::isInstance)
                .toList();
        yield isUnique(Expressions.listColumns(sources), project.input());
      }
      case Join join -> isUniqueInJoin(columns, join);
      case Filter _, Sort _, Limit _, Window _ -> isUnique(columns, plan.getInputs().getFirst());
      default -> false;
    };
  }

  /** Returns whether no row of {@code probe} has two partners in {@code build}. */
  static boolean hasAtMostOneMatch(PlanNode probe, PlanNode build, @Nullable Expression condition) {
    return isUnique(addDeterminedColumns(probe.getOutputs(), condition), build);
  }

  private static boolean isUniqueInJoin(Collection<Column> columns, Join join) {
    JoinType type = join.type();
    if (!type.emitsRightColumns() || type == JoinType.SINGLE) {
      return isUnique(columns, join.left());
    }
    return ((type == JoinType.INNER || type == JoinType.LEFT)
            && isUniqueThroughProbe(columns, join.left(), join.right(), join.condition()))
        || ((type == JoinType.INNER || type == JoinType.RIGHT)
            && isUniqueThroughProbe(columns, join.right(), join.left(), join.condition()));
  }

  private static boolean isUniqueThroughProbe(
      Collection<Column> columns, PlanNode probe, PlanNode build, @Nullable Expression condition) {
    // Proving a join tree unique from both of its sides at every level would take exponential time.
    return Plans.listNodes(build).stream().noneMatch(Join.class::isInstance)
        && hasAtMostOneMatch(probe, build, condition)
        && isUnique(columns, probe);
  }

  /** Adds the columns that {@code condition} equates with expressions over {@code columns}. */
  private static Set<Column> addDeterminedColumns(
      Collection<Column> columns, @Nullable Expression condition) {
    Set<Column> determined = new HashSet<>(columns);
    for (Expression conjunct : Expressions.splitConjuncts(condition)) {
      if (conjunct instanceof Comparison comparison
          && comparison.operator() == ComparisonOperator.EQUAL) {
        List<Expression> operands = List.of(comparison.left(), comparison.right());
        for (List<Expression> sides : List.of(operands, operands.reversed())) {
          if (sides.getFirst() instanceof ColumnReference reference
              && PredicateInference.isEvaluableOn(sides.getLast(), columns)) {
            determined.add(reference.column());
          }
        }
      }
    }
    return determined;
  }
}
