package io.lepanto.dataflow.executor;

import io.lepanto.common.type.TimeZones;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.dataflow.distribution.DistributedRows;
import io.lepanto.dataflow.distribution.Distribution.Fixed;
import io.lepanto.dataflow.task.TaskState;
import io.lepanto.operator.Columns;
import io.lepanto.operator.ForwardingConsumer;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.expression.ExpressionEvaluator;
import io.lepanto.operator.expression.Projection;
import io.lepanto.operator.expression.RowFilter;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.operator.table.TableFunctions;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.PlanNode;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The plan nodes that only evaluate expressions, and so never communicate. */
final class ExpressionOperators {
  private final TaskState task;

  ExpressionOperators(TaskState task) {
    this.task = task;
  }

  DistributedRows evaluateValues(PlanNode.Values values) {
    RowSource source =
        consumers -> {
          RowBatch batch = RowBatch.create(Columns.getRepresentations(values.columns()));
          values.rows().forEach(row -> batch.appendValues(evaluateConstants(row)));
          RowSource.of(batch).produce(consumers);
        };
    return placeOnGateway(values, source);
  }

  DistributedRows evaluateTableFunction(PlanNode.TableFunction function) {
    RowSource source =
        consumers ->
            TableFunctions.evaluate(
                    task.getContext(),
                    function,
                    evaluateConstants(function.arguments()),
                    getTimeZone())
                .produce(consumers);
    return placeOnGateway(function, source);
  }

  /** Repeats each row of {@code input} for each value that {@code function} has for it. */
  DistributedRows applyLateralFunction(
      PlanNode.Join join, PlanNode.TableFunction function, DistributedRows input) {
    StatementContext statement = task.getStatementContext();
    UnaryOperator<RowSource> operator =
        source ->
            TableFunctions.expandRows(
                task.getContext(),
                function,
                () -> {
                  Projection arguments = Projection.compile(function.arguments(), input.columns());
                  return batch -> arguments.project(batch, statement)::getRow;
                },
                getTimeZone(),
                source);
    DistributedRows rows =
        input.addOperator(operator).withColumns(join.getOutputs(), input.distribution());
    return join.condition() == null ? rows : filterRows(join.condition(), rows);
  }

  DistributedRows filterRows(Expression condition, DistributedRows input) {
    StatementContext statement = task.getStatementContext();
    return input.addOperator(
        source ->
            DistributedRows.mapBatches(
                source,
                () -> {
                  RowFilter filter = RowFilter.compile(condition, input.columns());
                  return batch -> filter.filter(batch, statement);
                }));
  }

  DistributedRows projectRows(PlanNode.Project node, DistributedRows input) {
    StatementContext statement = task.getStatementContext();
    boolean needsRowOrder = statement.sequences() != null && SequenceOrder.needsRowOrder(node);
    UnaryOperator<RowSource> operator =
        source ->
            needsRowOrder
                ? DistributedRows.mapBatches(
                    source, () -> SequenceOrder.compileProjection(node, input.columns(), statement))
                : source.addOperator(
                    consumer -> {
                      Consumer<RowBatch> projector =
                          Projection.compile(node.expressions(), input.columns())
                              .createSplittingConsumer(
                                  input.getRepresentations(), statement, consumer::accept);
                      return new ForwardingConsumer(consumer) {
                        @Override
                        public void accept(RowBatch batch) {
                          projector.accept(batch);
                        }
                      };
                    });
    return input
        .addOperator(operator)
        .withColumns(
            node.columns(), input.distribution().project(node.columns(), node.expressions()));
  }

  DistributedRows expandRows(PlanNode.Expand node, DistributedRows input) {
    StatementContext statement = task.getStatementContext();
    UnaryOperator<RowSource> operator =
        source ->
            source.addOperator(
                consumer -> {
                  List<Projection> projections =
                      Projection.compileAlternatives(node.projections(), input.columns());
                  return new ForwardingConsumer(consumer) {
                    @Override
                    public void accept(RowBatch batch) {
                      for (Projection projection : projections) {
                        downstream.accept(projection.project(batch, statement));
                      }
                    }
                  };
                });
    return input
        .addOperator(operator)
        .withColumns(
            node.columns(), input.distribution() instanceof Fixed fixed ? fixed : Fixed.ARBITRARY);
  }

  private List<@Nullable Object> evaluateConstants(List<Expression> expressions) {
    List<@Nullable Object> values = new ArrayList<>(expressions.size());
    for (Expression expression : expressions) {
      values.add(ExpressionEvaluator.evaluateConstant(expression, task.getStatementContext()));
    }
    return values;
  }

  private ZoneId getTimeZone() {
    return TimeZones.parseZone(task.getStatementContext().timeZone());
  }

  private DistributedRows placeOnGateway(PlanNode.Leaf node, RowSource source) {
    return new DistributedRows(
        node.columns(), task.getRedistributor().keepOnGateway(source), Fixed.GATEWAY);
  }
}
