package io.lepanto.sql.analyzer.scope;

import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A query without its final projection. The consumer adds that, because in an INSERT or a set
 * operation it decides the types of literals and parameters.
 *
 * @param outputs expressions over {@code input}
 * @param ordering the query's ORDER BY, as columns of {@code input}
 */
public record QueryResult(PlanNode input, List<Output> outputs, List<SortKey> ordering) {
  public QueryResult(PlanNode input, List<Output> outputs) {
    this(input, outputs, List.of());
  }

  /** Returns the result that emits the columns of {@code plan} under the names of {@code model}. */
  public static QueryResult createForPlan(PlanNode plan, List<Output> model) {
    List<Column> columns = plan.getOutputs();
    return new QueryResult(
        plan,
        IntStream.range(0, model.size())
            .mapToObj(
                index -> model.get(index).withExpression(new ColumnReference(columns.get(index))))
            .toList());
  }

  public List<String> getNames() {
    return outputs.stream().map(Output::name).toList();
  }

  public QueryResult withInput(PlanNode newInput) {
    return new QueryResult(newInput, outputs, ordering);
  }

  public QueryResult withOutputs(List<Output> newOutputs) {
    return new QueryResult(input, newOutputs, ordering);
  }

  /** Returns a plan with one distinct column for each output. Untyped outputs become text. */
  public PlanNode createPlan(AnalysisContext context) {
    List<Column> inputColumns = input.getOutputs();
    Set<Column> unusedInputs = new HashSet<>(inputColumns);
    List<Column> columns = new ArrayList<>();
    List<Expression> expressions = new ArrayList<>();
    for (Output output : outputs) {
      Expression expression = context.getCoercer().resolveUnknown(output.toOperand());
      expressions.add(expression);
      columns.add(
          expression instanceof ColumnReference(Column column) && unusedInputs.remove(column)
              ? column
              : context.createColumn(output.name(), expression.type()));
    }
    return columns.equals(inputColumns)
        ? input
        : new PlanNode.Project(input, List.copyOf(columns), List.copyOf(expressions));
  }
}
