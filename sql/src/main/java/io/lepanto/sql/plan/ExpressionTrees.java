package io.lepanto.sql.plan;

import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.sql.plan.Expression.And;
import io.lepanto.sql.plan.Expression.AnySubquery;
import io.lepanto.sql.plan.Expression.ArrayAny;
import io.lepanto.sql.plan.Expression.Call;
import io.lepanto.sql.plan.Expression.Case;
import io.lepanto.sql.plan.Expression.Cast;
import io.lepanto.sql.plan.Expression.Coalesce;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expression.Comparison;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.Expression.ExistsSubquery;
import io.lepanto.sql.plan.Expression.IsNull;
import io.lepanto.sql.plan.Expression.Or;
import io.lepanto.sql.plan.Expression.Parameter;
import io.lepanto.sql.plan.Expression.ScalarSubquery;
import io.lepanto.sql.plan.Expression.When;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Traverses and rebuilds {@link Expression}s without regard to their kind. */
public final class ExpressionTrees {
  /** Every pass of the planner visits trees, so metering the visits lets planning be cancelled. */
  static final int VISIT_WORK_UNITS = 16;

  /** A rewrite copies shared operands, so a tree can grow far beyond the text of its statement. */
  private static final long OPERAND_BYTES = 48;

  private ExpressionTrees() {}

  /** Returns the direct operands of {@code expression}, which exclude the plan of a subquery. */
  public static List<Expression> getOperands(Expression expression) {
    List<Expression> operands = new ArrayList<>();
    mapOperands(
        expression,
        operand -> {
          operands.add(operand);
          return operand;
        });
    return operands;
  }

  /** Returns {@code expression} with {@code mapper} applied to each direct operand, in order. */
  public static Expression mapOperands(Expression expression, UnaryOperator<Expression> mapper) {
    WorkMeter.addWork(VISIT_WORK_UNITS);
    return switch (expression) {
      case ColumnReference _,
          Constant _,
          Parameter _,
          Expression.Variable _,
          ScalarSubquery _,
          ExistsSubquery _ ->
          expression;
      case Call call -> new Call(call.function(), mapList(call.arguments(), mapper), call.type());
      case Cast cast -> new Cast(mapper.apply(cast.operand()), cast.type(), cast.isExplicit());
      case Case choice ->
          new Case(
              mapList(
                  choice.branches(),
                  branch ->
                      new When(mapper.apply(branch.condition()), mapper.apply(branch.result()))),
              mapper.apply(choice.otherwise()),
              choice.type());
      case Expression.Let let ->
          new Expression.Let(let.variable(), mapper.apply(let.value()), mapper.apply(let.body()));
      case Coalesce coalesce -> new Coalesce(mapList(coalesce.operands(), mapper), coalesce.type());
      case Comparison comparison ->
          new Comparison(
              comparison.operator(),
              mapper.apply(comparison.left()),
              mapper.apply(comparison.right()));
      case And and -> new And(mapList(and.operands(), mapper));
      case Or or -> new Or(mapList(or.operands(), mapper));
      case Expression.Not not -> new Expression.Not(mapper.apply(not.operand()));
      case IsNull test -> new IsNull(mapper.apply(test.operand()));
      case Expression.InList in ->
          new Expression.InList(mapper.apply(in.operand()), mapList(in.candidates(), mapper));
      case ArrayAny any ->
          new ArrayAny(any.operator(), mapper.apply(any.operand()), mapper.apply(any.array()));
      case AnySubquery any -> new AnySubquery(any.query(), mapper.apply(any.condition()));
    };
  }

  /** Returns the plan of {@code expression} if it is a subquery, and otherwise null. */
  public static @Nullable PlanNode getSubquery(Expression expression) {
    return switch (expression) {
      case ScalarSubquery subquery -> subquery.query();
      case ExistsSubquery subquery -> subquery.query();
      case AnySubquery subquery -> subquery.query();
      default -> null;
    };
  }

  /** Applies {@code mapper} to the plan of {@code expression} if it is a subquery. */
  public static Expression mapSubquery(Expression expression, UnaryOperator<PlanNode> mapper) {
    return switch (expression) {
      case ScalarSubquery subquery ->
          new ScalarSubquery(mapper.apply(subquery.query()), subquery.type());
      case ExistsSubquery subquery -> new ExistsSubquery(mapper.apply(subquery.query()));
      case AnySubquery subquery ->
          new AnySubquery(mapper.apply(subquery.query()), subquery.condition());
      default -> expression;
    };
  }

  /** A loop instead of a stream, because the depth of the recursion is that of the tree. */
  static <T> List<T> mapList(List<T> elements, UnaryOperator<T> mapper) {
    List<T> mapped = new ArrayList<>(elements.size());
    for (T element : elements) {
      mapped.add(mapper.apply(element));
    }
    List<T> copy = List.copyOf(mapped);
    AllocationMeter.reserveBytes(copy, OPERAND_BYTES * copy.size());
    return copy;
  }
}
