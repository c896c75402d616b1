package io.lepanto.sql.optimizer;

import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeKind;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.Call;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expression.Comparison;
import io.lepanto.sql.plan.Expression.ComparisonOperator;
import io.lepanto.sql.plan.ExpressionTrees;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.Filter;
import io.lepanto.sql.plan.PlanNode.Join;
import io.lepanto.sql.plan.PlanNode.Project;
import io.lepanto.sql.plan.PlanNode.TableFunction;
import io.lepanto.sql.plan.PlanNode.With;
import io.lepanto.sql.plan.PlanTrees;
import io.lepanto.sql.plan.RowErrors;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** How a subquery depends on {@code outerColumns}, and what that demands of its decorrelation. */
record Correlation(PlanningContext context, List<Column> outerColumns) {
  /** Equal values of these types can differ, as 1.0 and 1.00 or '1 month' and '30 days' do. */
  private static final Set<TypeKind> KINDS_WITH_UNEQUAL_FORMS =
      Set.of(
          TypeKind.NUMERIC,
          TypeKind.REAL,
          TypeKind.DOUBLE,
          TypeKind.INTERVAL,
          TypeKind.CHAR,
          TypeKind.JSON,
          TypeKind.JSONB);

  /** Returns whether {@code plan} calls a volatile function anew for each outer row. */
  boolean isVolatile(PlanNode plan) {
    if (plan instanceof With with
        && !context.isOuterInput(with.cteId())
        && !Plans.usesAny(with.definition(), outerColumns)) {
      return isVolatile(with.body());
    }
    // PostgreSQL keeps the rows of a table function whose arguments use no outer column.
    return (!(plan instanceof TableFunction)
            && PlanTrees.getExpressions(plan).stream().anyMatch(Expressions::isVolatile))
        || plan.getInputs().stream().anyMatch(this::isVolatile);
  }

  /** Returns whether {@code condition} holds for a node at or above a use of an outer column. */
  boolean hasCorrelatedNode(PlanNode plan, Predicate<PlanNode> condition) {
    return Plans.listNodes(plan).stream()
        .anyMatch(node -> condition.test(node) && Plans.usesAny(node, outerColumns));
  }

  /**
   * Returns the values by which outer rows with equal outer columns must be told apart, because
   * {@code subquery} can give them different results.
   */
  List<Expression> listDiscriminators(PlanNode subquery) {
    if (isVolatile(subquery)) {
      return List.of(
          new Call(context.getFunction("gen_random_uuid", List.of()), List.of(), DataType.UUID));
    }
    List<Expression> expressions =
        Plans.listNodes(subquery).stream()
            .flatMap(node -> PlanTrees.getExpressions(node).stream())
            .toList();
    return outerColumns.stream()
        .filter(column -> KINDS_WITH_UNEQUAL_FORMS.contains(column.type().kind()))
        .map(ColumnReference::new)
        .filter(
            reference ->
                expressions.stream()
                    .anyMatch(expression -> usesOutsideComparison(expression, reference)))
        .map(this::formatValue)
        .toList();
  }

  /** Unlike a cast to text, concat keeps the padding of a char. */
  private Expression formatValue(Expression value) {
    return new Call(
        context.getFunction("concat", List.of(value.type())), List.of(value), DataType.TEXT);
  }

  private static boolean usesOutsideComparison(Expression expression, ColumnReference reference) {
    return expression.equals(reference)
        || ExpressionTrees.getOperands(expression).stream()
            .filter(operand -> !(expression instanceof Comparison && operand.equals(reference)))
            .anyMatch(operand -> usesOutsideComparison(operand, reference));
  }

  /**
   * Rewrites a filter so that its correlated conjuncts apply before whatever can fail in it, or in
   * the projections below it.
   */
  PlanNode applyCorrelationFirst(PlanNode node) {
    if (!(node instanceof Filter(PlanNode input, Expression condition))) {
      return node;
    }
    List<Expression> conjuncts = Expressions.splitConjuncts(condition);
    List<Expression> correlated =
        Plans.selectMatching(
            conjuncts,
            conjunct ->
                Expressions.usesAny(conjunct, outerColumns)
                    && !Expressions.isVolatile(conjunct)
                    && !needsGuard(conjunct, input));
    if (correlated.isEmpty()) {
      return node;
    }
    List<Expression> others =
        Plans.selectMatching(conjuncts, conjunct -> !correlated.contains(conjunct));
    if (input instanceof Project project
        && !Plans.isVolatile(project)
        && hasFailingRowOperator(project)) {
      List<Expression> inlined = Plans.substituteAll(correlated, Plans.getDefinitions(project));
      if (inlined.stream()
          .allMatch(
              conjunct ->
                  !RowErrors.canFail(conjunct)
                      && Plans.countNodes(conjunct) <= Plans.MAX_INLINED_NODE_COUNT)) {
        PlanNode filtered = applyCorrelationFirst(Plans.addFilter(project.input(), inlined));
        return Plans.addFilter(PlanTrees.replaceInput(project, filtered), others);
      }
    }
    if (input instanceof Filter lower && !Plans.isVolatile(lower) && hasFailingRowOperator(lower)) {
      List<Expression> merged =
          Plans.concatenate(Expressions.splitConjuncts(lower.condition()), correlated);
      return Plans.addFilter(applyCorrelationFirst(Plans.addFilter(lower.input(), merged)), others);
    }
    Expression guard = Expressions.combineOperands(true, correlated);
    return Plans.addFilter(
        input,
        conjuncts.stream()
            .map(
                conjunct ->
                    !Expressions.usesAny(conjunct, outerColumns) && needsGuard(conjunct, input)
                        ? Expressions.createOptional(guard, conjunct)
                        : conjunct)
            .toList());
  }

  private static boolean hasFailingRowOperator(PlanNode node) {
    return (node instanceof Project || node instanceof Filter)
        && (RowErrors.canFail(node) || hasFailingRowOperator(node.getInputs().getFirst()));
  }

  /** A possible join key gets no guard, which would turn its hash join into a nested loop. */
  private static boolean needsGuard(Expression conjunct, PlanNode input) {
    boolean mayBeJoinKey =
        conjunct instanceof Comparison comparison
            && (comparison.operator() == ComparisonOperator.EQUAL
                || comparison.operator() == ComparisonOperator.NOT_DISTINCT)
            && ExpressionTrees.getOperands(conjunct).stream().noneMatch(Expressions::isInvariant)
            && (!Expressions.usesOnly(conjunct, input.getOutputs())
                || Plans.listNodes(input).stream().anyMatch(Join.class::isInstance));
    return !mayBeJoinKey && RowErrors.canFail(conjunct);
  }
}
