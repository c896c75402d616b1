package io.lepanto.dataflow.executor;

import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the columns by which the operators above a plan node match or group rows. A distribution on
 * such columns may save an exchange, so it is not given up for work stealing. A wrong answer never
 * changes a result.
 */
final class KeyColumns {
  private KeyColumns() {}

  /** Returns the key columns for an input of {@code node}, whose own are {@code keyColumns}. */
  static List<Column> pushDown(List<Column> keyColumns, PlanNode node, int inputIndex) {
    return switch (node) {
      case PlanNode.Filter _ -> keyColumns;
      case PlanNode.Aggregate aggregate -> aggregate.groupColumns();
      case PlanNode.Join join ->
          Stream.concat(
                  keyColumns.stream(),
                  join.keys().stream().flatMap(key -> Stream.of(key.left(), key.right())))
              .toList();
      case PlanNode.Project project ->
          findSources(keyColumns, project.columns(), project.expressions());
      case PlanNode.UnionAll union ->
          findSources(
              keyColumns,
              union.columns(),
              Expressions.createReferences(union.inputs().get(inputIndex).getOutputs()));
      default -> List.of();
    };
  }

  private static List<Column> findSources(
      List<Column> keyColumns, List<Column> outputs, List<Expression> expressions) {
    List<Column> sources = new ArrayList<>();
    for (int index = 0; index < outputs.size(); index++) {
      if (expressions.get(index) instanceof Expression.ColumnReference reference
          && keyColumns.contains(outputs.get(index))) {
        sources.add(reference.column());
      }
    }
    return sources;
  }
}
