package io.lepanto.sql.optimizer;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeKind;
import io.lepanto.sql.function.FunctionSignature.Volatility;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.And;
import io.lepanto.sql.plan.Expression.ArrayAny;
import io.lepanto.sql.plan.Expression.Call;
import io.lepanto.sql.plan.Expression.Case;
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
import io.lepanto.sql.plan.Expression.When;
import io.lepanto.sql.plan.ExpressionTrees;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanTrees;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Folds constants and normalizes predicates, preserving three-valued results. Afterwards AND and OR
 * are flat, NOT is as low as possible, and a comparison has its invariant operand on the right.
 */
final class ExpressionSimplifier {
  /** A plan is cached and sent to every node, so a call that builds a long value stays a call. */
  private static final int MAX_FOLDING_GROWTH_BYTES = 1024;

  private final ConstantEvaluator evaluator;

  ExpressionSimplifier(ConstantEvaluator evaluator) {
    this.evaluator = evaluator;
  }

  /** Simplifies every expression of {@code plan} and of its subqueries. */
  PlanNode simplifyPlan(PlanNode plan) {
    return Plans.rewriteBottomUp(
        plan, node -> PlanTrees.mapExpressions(node, this::simplifyExpression));
  }

  Expression simplifyExpression(Expression original) {
    Expression expression =
        ExpressionTrees.mapSubquery(
            ExpressionTrees.mapOperands(original, this::simplifyExpression), this::simplifyPlan);
    return switch (expression) {
      case And and -> combineOperands(true, and.operands());
      case Or or -> factorDisjunction(combineOperands(false, or.operands()));
      case Not not -> negateCondition(not.operand());
      case Comparison comparison -> foldConstants(simplifyComparison(comparison));
      case Case choice -> simplifyCase(choice);
      case InList(ColumnReference operand, List<Expression> candidates)
          when variesByRow(candidates) ->
          compareWithEach(ComparisonOperator.EQUAL, operand, candidates);
      case ArrayAny(ComparisonOperator operator, ColumnReference operand, Call array)
          when array.function().name().equals("array_constructor")
              && variesByRow(array.arguments()) ->
          compareWithEach(operator, operand, array.arguments());
      case Call call
          when PlanProperties.isStrict(call)
              && call.arguments().stream().anyMatch(ExpressionSimplifier::isNull) ->
          new Constant(call.type(), null);
      default -> foldConstants(expression);
    };
  }

  private static boolean variesByRow(List<Expression> candidates) {
    return !Expressions.listColumns(candidates).isEmpty();
  }

  /** Comparisons of columns are vectorized, unlike a search in a list that each row has anew. */
  private Expression compareWithEach(
      ComparisonOperator operator, Expression operand, List<Expression> candidates) {
    return combineOperands(
        false,
        candidates.stream()
            .map(candidate -> simplifyComparison(new Comparison(operator, operand, candidate)))
            .toList());
  }

  private Expression foldConstants(Expression expression) {
    boolean isImmutable =
        switch (expression) {
          case Call call -> call.function().volatility() == Volatility.IMMUTABLE;
          case Cast cast ->
              !usesTimeZone(cast.type())
                  && !usesTimeZone(cast.operand().type())
                  && !cast.type().getScalarType().kind().isObjectReference();
          case Comparison _, IsNull _, InList _, ArrayAny _, Coalesce _, Not _ -> true;
          default -> false;
        };
    if (!isImmutable
        || !ExpressionTrees.getOperands(expression).stream().allMatch(Constant.class::isInstance)) {
      return expression;
    }
    try {
      Constant folded = new Constant(expression.type(), evaluator.evaluateConstant(expression));
      long operandBytes =
          ExpressionTrees.getOperands(expression).stream()
              .mapToLong(ExpressionSimplifier::countBytes)
              .sum();
      return expression instanceof Call
              && countBytes(folded) > operandBytes + MAX_FOLDING_GROWTH_BYTES
          ? expression
          : folded;
    } catch (DatabaseException e) {
      return expression; // It fails again at run time, but only if a row reaches it.
    }
  }

  private static long countBytes(Expression constant) {
    return 2 * Long.BYTES
        + (((Constant) constant).value() instanceof ByteString bytes ? bytes.getLength() : 0L);
  }

  private static boolean isNull(Expression expression) {
    return expression instanceof Constant constant && constant.value() == null;
  }

  private static boolean usesTimeZone(DataType type) {
    return Objects.requireNonNullElse(type.elementType(), type).kind() == TypeKind.TIMESTAMPTZ;
  }

  private static Expression combineOperands(boolean isAnd, List<Expression> operands) {
    Set<Expression> seen = new HashSet<>();
    List<Expression> flattened = new ArrayList<>();
    for (Expression operand : operands) {
      boolean isNested = isAnd ? operand instanceof And : operand instanceof Or;
      for (Expression term : isNested ? ExpressionTrees.getOperands(operand) : List.of(operand)) {
        if (term.equals(isAnd ? Constant.FALSE : Constant.TRUE)) {
          return term;
        }
        if (!term.equals(isAnd ? Constant.TRUE : Constant.FALSE)
            && (seen.add(term) || Expressions.isVolatile(term))) {
          flattened.add(term);
        }
      }
    }
    return Expressions.combineOperands(isAnd, flattened);
  }

  /**
   * Turns {@code (a AND b) OR (a AND c)} into {@code a AND (b OR c)}, which can expose a join key.
   */
  private static Expression factorDisjunction(Expression expression) {
    if (!(expression instanceof Or or)) {
      return expression;
    }
    List<List<Expression>> branches =
        or.operands().stream().map(Expressions::splitConjuncts).toList();
    List<Expression> common = new ArrayList<>(branches.getFirst());
    branches.forEach(common::retainAll);
    common.removeIf(Expressions::isVolatile);
    if (common.isEmpty()) {
      return expression;
    }
    List<Expression> remainders =
        branches.stream()
            .map(
                branch ->
                    combineOperands(
                        true, Plans.selectMatching(branch, term -> !common.contains(term))))
            .toList();
    return combineOperands(
        true, Plans.concatenate(common, List.of(combineOperands(false, remainders))));
  }

  private Expression negateCondition(Expression condition) {
    return switch (condition) {
      case Not not -> not.operand();
      case Comparison comparison ->
          new Comparison(
              comparison.operator().getNegation(), comparison.left(), comparison.right());
      case And _, Or _ ->
          combineOperands(
              condition instanceof Or,
              ExpressionTrees.getOperands(condition).stream().map(this::negateCondition).toList());
      default -> foldConstants(new Not(condition));
    };
  }

  private Expression simplifyComparison(Comparison comparison) {
    ComparisonOperator operator = comparison.operator();
    Expression left = comparison.left();
    Expression right = comparison.right();
    if (isScalarInput(left) && !isScalarInput(right)) {
      return simplifyComparison(new Comparison(operator.getCommutator(), right, left));
    }
    if (isNull(right) && !operator.isStrict()) {
      return operator == ComparisonOperator.DISTINCT
          ? negateCondition(foldConstants(new IsNull(left)))
          : new IsNull(left);
    }
    if (isNull(right)) {
      return new Constant(DataType.BOOLEAN, null);
    }
    // Comparing the column itself lets zone maps and key lookups apply.
    if (left instanceof Cast cast && isLossless(cast) && right instanceof Constant) {
      Expression narrowed = foldConstants(new Cast(right, cast.operand().type(), true));
      Expression isExact =
          new Comparison(
              ComparisonOperator.EQUAL,
              foldConstants(new Cast(narrowed, cast.type(), true)),
              right);
      if (foldConstants(isExact).equals(Constant.TRUE)) {
        return new Comparison(operator, cast.operand(), narrowed);
      }
    }
    return comparison;
  }

  /** Returns whether {@code expression} uses neither a column nor a subquery. */
  private static boolean isScalarInput(Expression expression) {
    return !(expression instanceof ColumnReference)
        && ExpressionTrees.getSubquery(expression) == null
        && ExpressionTrees.getOperands(expression).stream()
            .allMatch(ExpressionSimplifier::isScalarInput);
  }

  private static boolean isLossless(Cast cast) {
    return switch (cast.operand().type().kind()) {
      case SMALLINT ->
          List.of(DataType.INTEGER, DataType.BIGINT, DataType.NUMERIC).contains(cast.type());
      case INTEGER, BIGINT -> List.of(DataType.BIGINT, DataType.NUMERIC).contains(cast.type());
      case DATE -> cast.type().equals(DataType.TIMESTAMP);
      default -> false;
    };
  }

  private static Expression simplifyCase(Case choice) {
    List<When> branches = new ArrayList<>();
    Expression otherwise = choice.otherwise();
    for (When branch : choice.branches()) {
      if (branch.condition().equals(Constant.TRUE)) {
        otherwise = branch.result();
        break;
      }
      if (!(branch.condition() instanceof Constant)) {
        branches.add(branch);
      }
    }
    return branches.isEmpty()
        ? otherwise
        : new Case(List.copyOf(branches), otherwise, choice.type());
  }
}
