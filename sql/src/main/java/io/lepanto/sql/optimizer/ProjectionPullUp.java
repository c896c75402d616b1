package io.lepanto.sql.optimizer;

import io.lepanto.sql.analyzer.scope.Trees;
import io.lepanto.sql.plan.AggregateCall;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expression.ExistsSubquery;
import io.lepanto.sql.plan.ExpressionTrees;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.Aggregate;
import io.lepanto.sql.plan.PlanNode.Filter;
import io.lepanto.sql.plan.PlanNode.Join;
import io.lepanto.sql.plan.PlanNode.Project;
import io.lepanto.sql.plan.PlanTrees;
import io.lepanto.sql.plan.RowErrors;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Moves the outputs of a subquery in FROM that can fail to where they are used: above filters and
 * inner joins, and into branches of CASE. PostgreSQL has that effect by flattening the subquery.
 */
final class ProjectionPullUp {
  private final PlanningContext context;

  /** The outputs that are pulled up, as expressions over the rewritten inputs. */
  private final Map<Column, Expression> definitions = new HashMap<>();

  private ProjectionPullUp(PlanningContext context) {
    this.context = context;
  }

  /** Returns a plan with the outputs of {@code node}. */
  static PlanNode rewriteNode(PlanningContext context, PlanNode node) {
    boolean isEligible =
        node instanceof Filter
            || node instanceof Project
            || node instanceof Aggregate
            || (node instanceof Join join && join.type() == JoinType.INNER);
    return isEligible ? new ProjectionPullUp(context).pullUpThrough(node) : node;
  }

  private PlanNode pullUpThrough(PlanNode original) {
    PlanNode node =
        PlanTrees.mapInputs(
            original,
            input ->
                input instanceof Project project ? extractDefinitions(project, original) : input);
    if (definitions.isEmpty()) {
      return original;
    } else if (node instanceof Aggregate aggregate) {
      return guardArguments(aggregate);
    }
    PlanNode inlined =
        PlanTrees.mapExpressions(
            node, expression -> Expressions.substituteColumns(expression, definitions));
    List<Column> outputs = original.getOutputs();
    return node instanceof Project
        ? inlined
        : new Project(
            inlined,
            outputs,
            Plans.substituteAll(Expressions.createReferences(outputs), definitions));
  }

  /** Replaces the outputs that can move into {@code parent} with the columns that they use. */
  private PlanNode extractDefinitions(Project project, PlanNode parent) {
    Map<Column, Expression> movable = Plans.getDefinitions(project);
    movable
        .values()
        .removeIf(
            value ->
                !RowErrors.canFail(value)
                    || Expressions.hasSubquery(value)
                    || Plans.countNodes(value) > Plans.MAX_INLINED_NODE_COUNT);
    if (movable.isEmpty()
        || Trees.isVolatile(new ExistsSubquery(project))
        || (parent instanceof Join && SubqueryAttacher.isRowGenerator(project))) {
      return project;
    }
    List<Expression> subqueries =
        new ArrayList<>(
            Plans.selectMatching(PlanTrees.getExpressions(parent), Expressions::hasSubquery));
    if (parent instanceof Join join && join.left().getOutputs().containsAll(movable.keySet())) {
      subqueries.add(new ExistsSubquery(join.right())); // It may be lateral.
    }
    Trees.listReferences(subqueries).forEach(reference -> movable.remove(reference.column()));
    if (parent instanceof Project upper) {
      movable.keySet().removeIf(column -> countUnconditionalUses(upper.expressions(), column) > 1);
    }
    definitions.putAll(movable);
    Map<Column, Expression> remaining = Plans.getDefinitions(project);
    if (!(parent instanceof Aggregate)) {
      remaining.keySet().removeAll(movable.keySet());
    }
    return new Project(
            project.input(), List.copyOf(remaining.keySet()), List.copyOf(remaining.values()))
        .passThroughColumns(
            Plans.selectMatching(
                Expressions.listColumns(List.copyOf(movable.values())),
                project.input().getOutputs()::contains));
  }

  /**
   * Counts the uses as an operand that every row evaluates, each of which would repeat the work.
   */
  private static int countUnconditionalUses(List<Expression> expressions, Column column) {
    int useCount = 0;
    for (Expression expression : expressions) {
      List<Expression> operands = ExpressionTrees.getOperands(expression);
      List<Expression> evaluated =
          Guard.isShortCircuit(expression) ? operands.subList(0, 1) : operands;
      useCount +=
          Collections.frequency(evaluated, new ColumnReference(column))
              + countUnconditionalUses(evaluated, column);
    }
    return useCount;
  }

  private PlanNode guardArguments(Aggregate aggregate) {
    Map<Column, Expression> arguments = new LinkedHashMap<>();
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : aggregate.aggregates()) {
      Column filter = call.filter();
      calls.add(
          call.mapInputs(
              column -> {
                Expression value = definitions.get(column);
                if (filter == null
                    || value == null
                    || column.equals(filter)
                    || Expressions.usesAny(value, List.of(filter))) {
                  return column;
                }
                Column copy = context.copyColumn(column);
                arguments.put(copy, Expressions.createOptional(new ColumnReference(filter), value));
                return copy;
              }));
    }
    return new Aggregate(
        Plans.appendColumns(aggregate.input(), arguments),
        aggregate.groupColumns(),
        List.copyOf(calls));
  }
}
