package io.lepanto.sql.analyzer.scope;

import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.parser.SyntaxLimits;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.Call;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.ExpressionTrees;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanTrees;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Inspects and rewrites expressions and plans, including the plans of their subqueries. */
public final class Trees {
  /** Bounds the recursion of every later pass over a plan. */
  private static final int MAX_HEIGHT = SyntaxLimits.MAX_DEPTH;

  private Trees() {}

  /** Fails with 54001 if {@code plan} is too deep, as views and WITH clauses can make it. */
  static void checkHeight(PlanNode plan) {
    visitPlan(plan, 0, _ -> {});
  }

  private static void visitPlan(PlanNode node, int depth, Consumer<Expression> visitor) {
    checkDepth(depth);
    for (Expression expression : PlanTrees.getExpressions(node)) {
      visitExpression(expression, depth + 1, visitor);
    }
    for (PlanNode input : node.getInputs()) {
      visitPlan(input, depth + 1, visitor);
    }
  }

  private static void visitExpression(
      Expression expression, int depth, Consumer<Expression> visitor) {
    checkDepth(depth);
    visitor.accept(expression);
    for (Expression operand : ExpressionTrees.getOperands(expression)) {
      visitExpression(operand, depth + 1, visitor);
    }
    PlanNode subquery = ExpressionTrees.getSubquery(expression);
    if (subquery != null) {
      visitPlan(subquery, depth + 1, visitor);
    }
  }

  private static void checkDepth(int depth) {
    if (depth > MAX_HEIGHT) {
      throw SyntaxLimits.createDepthError();
    }
  }

  private static Stream<Expression> streamNodes(Expression expression) {
    Stream.Builder<Expression> nodes = Stream.builder();
    visitExpression(expression, 0, nodes);
    return nodes.build();
  }

  public static List<ColumnReference> listReferences(List<Expression> expressions) {
    return expressions.stream()
        .flatMap(Trees::streamNodes)
        .filter(ColumnReference.class::isInstance)
        .map(ColumnReference.class::cast)
        .toList();
  }

  public static boolean isVolatile(Expression expression) {
    return streamNodes(expression)
        .anyMatch(
            node ->
                node instanceof Call call
                    && call.function().volatility() == FunctionSignature.Volatility.VOLATILE);
  }

  /** Returns whether {@code expression} contains neither a column nor a subquery. */
  public static boolean isSelfContained(Expression expression) {
    return streamNodes(expression)
        .noneMatch(
            node -> node instanceof ColumnReference || ExpressionTrees.getSubquery(node) != null);
  }

  /** Replaces the outermost nodes for which {@code replacer} does not return null. */
  public static Expression replaceNodes(
      Expression expression, Function<Expression, @Nullable Expression> replacer) {
    return rewriteExpression(expression, replacer, UnaryOperator.identity());
  }

  /** Replaces each plan node that has no input. */
  static PlanNode replaceLeaves(PlanNode plan, UnaryOperator<PlanNode> leafMapper) {
    return rewritePlan(plan, _ -> null, leafMapper);
  }

  private static Expression rewriteExpression(
      Expression expression,
      Function<Expression, @Nullable Expression> replacer,
      UnaryOperator<PlanNode> leafMapper) {
    Expression replacement = replacer.apply(expression);
    if (replacement != null) {
      return replacement;
    }
    return ExpressionTrees.mapSubquery(
        ExpressionTrees.mapOperands(
            expression, operand -> rewriteExpression(operand, replacer, leafMapper)),
        subquery -> rewritePlan(subquery, replacer, leafMapper));
  }

  private static PlanNode rewritePlan(
      PlanNode node,
      Function<Expression, @Nullable Expression> replacer,
      UnaryOperator<PlanNode> leafMapper) {
    PlanNode rewritten =
        PlanTrees.mapExpressions(
            node, expression -> rewriteExpression(expression, replacer, leafMapper));
    return rewritten instanceof PlanNode.Leaf
        ? leafMapper.apply(rewritten)
        : PlanTrees.mapInputs(rewritten, input -> rewritePlan(input, replacer, leafMapper));
  }
}
