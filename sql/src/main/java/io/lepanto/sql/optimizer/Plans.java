package io.lepanto.sql.optimizer;

import io.lepanto.common.type.DataType;
import io.lepanto.sql.plan.AggregateCall;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.Coalesce;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expression.Comparison;
import io.lepanto.sql.plan.Expression.ComparisonOperator;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.ExpressionTrees;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.Filter;
import io.lepanto.sql.plan.PlanNode.Join;
import io.lepanto.sql.plan.PlanNode.Leaf;
import io.lepanto.sql.plan.PlanNode.Project;
import io.lepanto.sql.plan.PlanTrees;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Constructors and queries for plan nodes that several passes use. */
final class Plans {
  /** Bounds the growth of an expression from inlining the expressions of nested projections. */
  static final int MAX_INLINED_NODE_COUNT = 200;

  private Plans() {}

  static <T> List<T> concatenate(Collection<? extends T> first, Collection<? extends T> second) {
    return Stream.<T>concat(first.stream(), second.stream()).toList();
  }

  static <T> List<T> selectMatching(Collection<T> elements, Predicate<T> condition) {
    return elements.stream().filter(condition).toList();
  }

  /** Maps each of {@code columns} to the expression at the same index. */
  static Map<Column, Expression> zipColumns(List<Column> columns, List<Expression> values) {
    Map<Column, Expression> definitions = new LinkedHashMap<>();
    for (int index = 0; index < columns.size(); index++) {
      definitions.put(columns.get(index), values.get(index));
    }
    return definitions;
  }

  /** Maps each of {@code columns} to a reference to the replacement at the same index. */
  static Map<Column, Expression> createRenaming(List<Column> columns, List<Column> replacements) {
    return zipColumns(columns, Expressions.createReferences(replacements));
  }

  static List<Expression> substituteAll(
      Collection<Expression> expressions, Map<Column, Expression> values) {
    return expressions.stream()
        .map(expression -> Expressions.substituteColumns(expression, values))
        .toList();
  }

  /** Returns one comparison for each pair of columns at the same index. */
  static List<Expression> compareColumns(
      ComparisonOperator operator, List<Column> left, List<Column> right) {
    return IntStream.range(0, left.size())
        .<Expression>mapToObj(
            index ->
                new Comparison(
                    operator,
                    new ColumnReference(left.get(index)),
                    new ColumnReference(right.get(index))))
        .toList();
  }

  static PlanNode addFilter(PlanNode input, Collection<Expression> conjuncts) {
    return conjuncts.isEmpty()
        ? input
        : new Filter(input, Expressions.combineOperands(true, conjuncts));
  }

  static PlanNode createJoin(
      JoinType type, PlanNode left, PlanNode right, Collection<Expression> conjuncts) {
    return new Join(type, left, right, List.of(), Expressions.combineConjuncts(conjuncts), null);
  }

  /** Returns a join that has the type and the mark of {@code join}, and no keys yet. */
  static PlanNode rebuildJoin(
      Join join, PlanNode left, PlanNode right, Collection<Expression> conjuncts) {
    return new Join(
        join.type(), left, right, List.of(), Expressions.combineConjuncts(conjuncts), join.mark());
  }

  /** Returns a plan whose outputs are exactly {@code columns}, all of which {@code input} has. */
  static PlanNode selectColumns(PlanNode input, List<Column> columns) {
    return input.getOutputs().equals(columns)
        ? input
        : new Project(input, columns, Expressions.createReferences(columns));
  }

  /** Returns a plan that emits the outputs of {@code input} and then {@code definitions}. */
  static PlanNode appendColumns(PlanNode input, Map<Column, Expression> definitions) {
    if (definitions.isEmpty()) {
      return input;
    }
    List<Column> outputs = input.getOutputs();
    return new Project(
        input,
        concatenate(outputs, definitions.keySet()),
        concatenate(Expressions.createReferences(outputs), definitions.values()));
  }

  static Map<Column, Expression> getDefinitions(Project project) {
    return zipColumns(project.columns(), project.expressions());
  }

  static boolean isPassThrough(Project project) {
    return project.expressions().equals(Expressions.createReferences(project.columns()));
  }

  /** Returns {@code plan} and all its descendants, parents first. */
  static List<PlanNode> listNodes(PlanNode plan) {
    List<PlanNode> nodes = new ArrayList<>(List.of(plan));
    for (int index = 0; index < nodes.size(); index++) {
      nodes.addAll(nodes.get(index).getInputs());
    }
    return nodes;
  }

  /** Applies {@code rule} to each node, children first. */
  static PlanNode rewriteBottomUp(PlanNode node, UnaryOperator<PlanNode> rule) {
    return rule.apply(PlanTrees.mapInputs(node, input -> rewriteBottomUp(input, rule)));
  }

  /** Returns the columns of enclosing queries that {@code plan}, which has no subquery, uses. */
  static Set<Column> findFreeColumns(PlanNode plan) {
    Set<Column> free = new LinkedHashSet<>();
    List<PlanNode> nodes = listNodes(plan);
    nodes.forEach(node -> free.addAll(Expressions.listColumns(PlanTrees.getExpressions(node))));
    nodes.forEach(node -> node.getOutputs().forEach(free::remove));
    return free;
  }

  /** Returns whether {@code node} computes a volatile expression for each row of its inputs. */
  static boolean isVolatile(PlanNode node) {
    return !(node instanceof Leaf)
        && PlanTrees.getExpressions(node).stream().anyMatch(Expressions::isVolatile);
  }

  /** Returns whether {@code plan} uses one of {@code outerColumns}. */
  static boolean usesAny(PlanNode plan, Collection<Column> outerColumns) {
    return !Collections.disjoint(findFreeColumns(plan), outerColumns);
  }

  static int countNodes(Expression expression) {
    return 1 + ExpressionTrees.getOperands(expression).stream().mapToInt(Plans::countNodes).sum();
  }

  /**
   * Returns the value of {@code call} for an input without rows, given that it is otherwise NULL.
   */
  static Expression restoreEmptyResult(AggregateCall call, Expression value) {
    return List.of("count", "regr_count").contains(call.function().name())
        ? new Coalesce(List.of(value, new Constant(DataType.BIGINT, 0L)), DataType.BIGINT)
        : value;
  }
}
