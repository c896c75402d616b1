package io.lepanto.sql.optimizer;

import io.lepanto.common.type.DataType;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.Expression.Parameter;
import io.lepanto.sql.plan.ExpressionTrees;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.CteScan;
import io.lepanto.sql.plan.PlanNode.Filter;
import io.lepanto.sql.plan.PlanNode.Join;
import io.lepanto.sql.plan.PlanNode.Project;
import io.lepanto.sql.plan.PlanNode.Unary;
import io.lepanto.sql.plan.PlanNode.UnionAll;
import io.lepanto.sql.plan.PlanNode.Values;
import io.lepanto.sql.plan.PlanNode.Window;
import io.lepanto.sql.plan.PlanNode.With;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Local rules that remove operators without changing the result. */
final class PlanCleanup {

  private PlanCleanup() {}

  /** Inlines a WITH query whose only purpose was to keep filters out of its definition. */
  static PlanNode inlineSingleScan(PlanNode node) {
    if (!(node instanceof With with)) {
      return node;
    }
    PlanNode source = with.body();
    while (source instanceof Unary unary) {
      source = unary.input();
    }
    if (!(source instanceof CteScan scan) || scan.cteId() != with.cteId()) {
      return node;
    }
    PlanNode renamed =
        new Project(
            with.definition(),
            scan.columns(),
            Expressions.createReferences(with.definition().getOutputs()));
    return Plans.rewriteBottomUp(with.body(), input -> input instanceof CteScan ? renamed : input);
  }

  /** Drops the work that only duplicates would need, if the keys of the inputs exclude them. */
  static PlanNode exploitUniqueKeys(PlanNode node) {
    if (node instanceof Join join
        && join.type() == JoinType.SINGLE
        && PlanProperties.hasAtMostOneMatch(join.left(), join.right(), join.condition())) {
      return new Join(
          JoinType.LEFT, join.left(), join.right(), join.keys(), join.condition(), null);
    }
    if (node instanceof Filter(Window window, Expression condition)
        && window.calls().size() == 1
        && window.calls().getFirst().function().name().equals("row_number")) {
      Column rowNumber = window.calls().getFirst().output();
      if (condition.equals(Expressions.createBigintEquality(rowNumber, 1))
          && PlanProperties.isUnique(window.partitionBy(), window.input())) {
        return Plans.appendColumns(
            window.input(), Map.of(rowNumber, new Constant(DataType.BIGINT, 1L)));
      }
    }
    return node;
  }

  /** Merges {@code node} with its input if both are projections or both are unions. */
  static PlanNode mergeWithInput(PlanNode node) {
    return switch (node) {
      case Project project -> mergeProject(project);
      case UnionAll union ->
          new UnionAll(
              union.inputs().stream()
                  .flatMap(
                      input ->
                          input instanceof UnionAll nested
                              ? nested.inputs().stream()
                              : Stream.of(input))
                  .toList(),
              union.columns());
      default -> node;
    };
  }

  private static PlanNode mergeProject(Project project) {
    PlanNode input = project.input();
    if (Plans.isPassThrough(project) && project.columns().equals(input.getOutputs())) {
      return input;
    }
    if (input instanceof Project inner && canInline(project, Plans.getDefinitions(inner))) {
      return mergeProject(
          new Project(
              inner.input(),
              project.columns(),
              Plans.substituteAll(project.expressions(), Plans.getDefinitions(inner))));
    }
    if (input instanceof Values values && values.rows().size() == 1) {
      Map<Column, Expression> definitions =
          Plans.zipColumns(values.columns(), values.rows().getFirst());
      List<Expression> row = Plans.substituteAll(project.expressions(), definitions);
      if (canInline(project, definitions)) {
        return new Values(project.columns(), List.of(row));
      }
    }
    return project;
  }

  /** Returns whether inlining {@code definitions} repeats none and skips no volatile one. */
  private static boolean canInline(Project project, Map<Column, Expression> definitions) {
    Set<Column> computedColumns = new HashSet<>();
    Deque<Expression> pending = new ArrayDeque<>(project.expressions());
    while (!pending.isEmpty()) {
      Expression expression = pending.pop();
      pending.addAll(ExpressionTrees.getOperands(expression));
      if (expression instanceof ColumnReference(Column column)
          && isComputed(definitions.get(column))
          && !computedColumns.add(column)) {
        return false;
      }
    }
    return definitions.entrySet().stream()
        .allMatch(
            entry ->
                computedColumns.contains(entry.getKey())
                    || !Expressions.isVolatile(entry.getValue()));
  }

  private static boolean isComputed(@Nullable Expression definition) {
    return !(definition instanceof ColumnReference
        || definition instanceof Constant
        || definition instanceof Parameter);
  }
}
