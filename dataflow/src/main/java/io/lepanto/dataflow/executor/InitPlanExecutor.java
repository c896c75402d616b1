package io.lepanto.dataflow.executor;

import io.lepanto.common.codec.Codec;
import io.lepanto.common.codec.RecordCodec;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorReport;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.dataflow.PlanNodes;
import io.lepanto.dataflow.distribution.DistributedRows;
import io.lepanto.dataflow.distribution.Distribution;
import io.lepanto.dataflow.distribution.Redistributor;
import io.lepanto.dataflow.task.TaskState;
import io.lepanto.operator.BatchSink;
import io.lepanto.operator.Columns;
import io.lepanto.operator.Limit;
import io.lepanto.operator.RowBuffer;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.function.DeferredError;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.ExpressionTrees;
import io.lepanto.sql.plan.Plan;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanTrees;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives every task the values of the init plans. A failing expression does not abort the tasks,
 * whose exchanges must pair up. They finish the init plan, and agree on a {@link DeferredError}.
 */
record InitPlanExecutor(TaskState task, Function<PlanNode, DistributedRows> executor) {
  private static final List<Column> ERROR_COLUMNS =
      List.of(
          new Column(0, "is_gateway", DataType.BOOLEAN), new Column(1, "report", DataType.BYTEA));

  void evaluateInitPlans() {
    Plan plan = task.getRequest().plan();
    int parameterIndex = task.getStatementContext().parameters().size();
    for (PlanNode initPlan : plan.initPlans()) {
      DeferredError deferred = new DeferredError();
      task.setLastParameter(parameterIndex, deferred);
      DistributedRows rows = executor.apply(initPlan);
      List<List<@Nullable Object>> firstRows =
          broadcastRows(rows.withSource(Limit.limitRows(rows.source(), 0, 2)));
      DatabaseException error =
          evaluatesOperations(initPlan) ? agreeOnError(deferred.findError()) : null;
      if (error != null && isReadByLaterPlan(initPlan, plan)) {
        throw error;
      } else if (error == null && firstRows.size() > 1) {
        error = DeferredError.createCardinalityError();
      }
      Object value = firstRows.isEmpty() ? null : firstRows.getFirst().getFirst();
      task.setLastParameter(parameterIndex++, error == null ? value : error);
    }
  }

  /** Returns false if {@code plan} only compares and copies columns and constants. */
  private static boolean evaluatesOperations(PlanNode plan) {
    return PlanNodes.listNodes(plan).stream()
        .flatMap(node -> PlanTrees.getExpressions(node).stream())
        .anyMatch(InitPlanExecutor::evaluatesOperations);
  }

  private static boolean evaluatesOperations(Expression expression) {
    return expression instanceof Expression.Call
        || expression instanceof Expression.Cast
        || expression instanceof Expression.Parameter
        || ExpressionTrees.getOperands(expression).stream()
            .anyMatch(InitPlanExecutor::evaluatesOperations);
  }

  private static boolean isReadByLaterPlan(PlanNode initPlan, Plan plan) {
    return initPlan instanceof PlanNode.With with
        && countScans(PlanNodes.listNodes(plan), with)
            > countScans(PlanNodes.listNodes(with), with);
  }

  private static long countScans(List<PlanNode> nodes, PlanNode.With with) {
    return nodes.stream()
        .filter(node -> node instanceof PlanNode.CteScan scan && scan.cteId() == with.cteId())
        .count();
  }

  /**
   * The gateway runs the last operators, so its error may only follow from that of another node.
   */
  private @Nullable DatabaseException agreeOnError(@Nullable DatabaseException localError) {
    Codec<ErrorReport> codec = RecordCodec.of(ErrorReport.class);
    RowSource source = RowSource.EMPTY;
    if (localError != null) {
      RowBatch batch = RowBatch.create(Columns.getRepresentations(ERROR_COLUMNS));
      batch.appendValues(
          List.of(
              task.getGateway() == null ? 0L : 1L,
              ByteString.wrap(codec.encode(localError.getReport()))));
      source = RowSource.of(batch);
    }
    return broadcastRows(new DistributedRows(ERROR_COLUMNS, source, Distribution.Fixed.ARBITRARY))
        .stream()
        .min(Comparator.comparing(row -> Objects.equals(row.getFirst(), 1L)))
        .map(
            row ->
                new DatabaseException(
                    codec.decode(((ByteString) Objects.requireNonNull(row.getLast())).getBytes())))
        .orElse(null);
  }

  private List<List<@Nullable Object>> broadcastRows(DistributedRows rows) {
    Redistributor redistributor = task.getRedistributor();
    List<List<@Nullable Object>> result = new ArrayList<>();
    try (RowBuffer buffer =
        redistributor.broadcast(rows, source -> redistributor.materialize(rows, source))) {
      buffer.replayInOrder(
          new BatchSink(
              batch -> {
                for (int row = 0; row < batch.getRowCount(); row++) {
                  result.add(batch.getRow(row));
                }
              }));
    }
    return result;
  }
}
