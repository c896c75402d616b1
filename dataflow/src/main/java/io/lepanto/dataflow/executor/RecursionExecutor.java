package io.lepanto.dataflow.executor;

import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.dataflow.PlanNodes;
import io.lepanto.dataflow.distribution.DistributedRows;
import io.lepanto.dataflow.distribution.Distribution;
import io.lepanto.dataflow.task.TaskState;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.BatchSink;
import io.lepanto.operator.Columns;
import io.lepanto.operator.Limit;
import io.lepanto.operator.RowBuffer;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.expression.Projection;
import io.lepanto.operator.function.DeferredError;
import io.lepanto.operator.hash.GroupTable;
import io.lepanto.sql.plan.PlanNode;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link PlanNode.RecursiveUnion}. The working table and the result are on the gateway, and
 * each iteration runs the recursive term like any other plan. See journal/recursive-queries.md.
 */
final class RecursionExecutor {
  /** Rows beyond this size go to a buffer that can spill. */
  private static final long MAX_BATCH_BYTES = 64 << 10;

  /** Runs a plan in which a scan of the working table yields the given rows. */
  @FunctionalInterface
  interface StepExecutor {
    DistributedRows executeStep(DistributedRows workingRows);
  }

  private final TaskState task;
  private final PlanNode.RecursiveUnion union;
  private final StepExecutor executor;
  private final List<Representation> representations;

  /**
   * Whether the recursive term maps rows one by one, so that one pipeline serves all iterations.
   */
  private final boolean isRowWise;

  private WorkingTable current;
  private WorkingTable next;

  RecursionExecutor(TaskState task, PlanNode.RecursiveUnion union, StepExecutor executor) {
    this.task = task;
    this.union = union;
    this.executor = executor;
    representations = Columns.getRepresentations(union.columns());
    isRowWise =
        PlanNodes.listNodes(union.step()).stream()
            .allMatch(
                node ->
                    node instanceof PlanNode.Filter
                        || node instanceof PlanNode.Project
                        || (node instanceof PlanNode.CteScan scan
                            && scan.cteId() == union.cteId()));
    current = new WorkingTable();
    next = new WorkingTable();
  }

  /**
   * Returns the result in the order of its iterations. If those need no exchange they run lazily,
   * as far as the consumer reads. Otherwise they run now, until there are {@code rowLimit} rows.
   */
  DistributedRows evaluateUnion(DistributedRows initial, long rowLimit) {
    RowSource initialRows = gatherRows(initial);
    RowSource result = consumers -> runIterations(initialRows, consumers.get());
    if (!isRowWise && task.getAssignment().nodeIds().size() > 1) {
      RowBuffer buffer =
          RowBuffer.materialize(
              task.getContext(), representations, Limit.limitRows(result, 0, rowLimit));
      result =
          consumers -> {
            try (buffer) {
              buffer.replayInOrder(consumers.get());
            }
          };
    }
    return placeOnGateway(result);
  }

  private void runIterations(RowSource initialRows, BatchConsumer output) {
    UnaryOperator<RowBatch> filter =
        union.distinctKeys().isEmpty() ? batch -> batch : new DuplicateFilter()::removeDuplicates;
    Supplier<BatchConsumer> collectors = () -> new BatchSink(batch -> collectRows(batch, filter));
    RowSource workingRows =
        consumers -> {
          BatchConsumer consumer = consumers.get();
          do {
            current.replayRows(consumer);
          } while (isRowWise && beginIteration(output));
          consumer.finish();
        };
    initialRows.produce(collectors);
    while (beginIteration(output)) {
      gatherRows(executor.executeStep(placeOnGateway(workingRows))).produce(collectors);
    }
    current.clearRows();
    output.finish();
  }

  private synchronized void collectRows(RowBatch batch, UnaryOperator<RowBatch> filter) {
    next.addRows(filter.apply(batch));
  }

  /** Emits the collected rows and makes them the working table. Returns false at the end. */
  private boolean beginIteration(BatchConsumer output) {
    task.getContext().checkpoint();
    WorkingTable finished = current;
    finished.clearRows();
    current = next;
    next = finished;
    current.replayRows(output);
    boolean continues = !current.isEmpty() && !output.isSatisfied();
    // An init plan continues after an error, with values on which the recursion may never end.
    boolean hasFailed = DeferredError.hasError(task.getStatementContext());
    long[] votes = {continues ? 1 : 0, hasFailed ? 1 : 0};
    long[] totals = isRowWise ? votes : task.getExchange().sumValues(votes);
    return totals[0] > 0 && totals[1] == 0;
  }

  private RowSource gatherRows(DistributedRows rows) {
    return task.getRedistributor().moveToGateway(rows, List.of(), false).source();
  }

  private DistributedRows placeOnGateway(RowSource source) {
    return new DistributedRows(union.columns(), source, Distribution.Fixed.GATEWAY);
  }

  /** The rows of one iteration. A few rows need no encoding. */
  private final class WorkingTable {
    private final RowBatch firstRows = RowBatch.create(representations);
    private @Nullable RowBuffer overflow;
    private RowBuffer.@Nullable Writer writer;

    boolean isEmpty() {
      return firstRows.getRowCount() == 0 && overflow == null;
    }

    void addRows(RowBatch batch) {
      if (writer == null
          && (firstRows.getRowCount() + batch.getRowCount() > RowBatch.TARGET_ROW_COUNT
              || firstRows.getSizeInBytes() + batch.getSizeInBytes() > MAX_BATCH_BYTES)) {
        overflow = new RowBuffer(task.getContext(), representations);
        writer = overflow.createWriter();
      }
      if (writer == null) {
        firstRows.appendRange(batch, 0, batch.getRowCount());
      } else {
        writer.accept(batch);
      }
    }

    void replayRows(BatchConsumer consumer) {
      if (firstRows.getRowCount() > 0) {
        consumer.accept(firstRows);
      }
      if (writer != null && overflow != null) {
        writer.finish();
        overflow.replayInOrder(new BatchSink(consumer::accept));
      }
    }

    void clearRows() {
      firstRows.clear();
      if (overflow != null) {
        overflow.close();
      }
      overflow = null;
      writer = null;
    }
  }

  /** The keys of all rows so far. They cannot spill, so too many fail with 53200. */
  private final class DuplicateFilter {
    private final Projection keys = Projection.compile(union.distinctKeys(), union.columns());
    private final GroupTable table =
        new GroupTable(
            union.distinctKeys().stream().map(key -> key.type().getRepresentation()).toList());
    private final RowBatch newRows = RowBatch.create(representations);
    private long reservedBytes;

    RowBatch removeDuplicates(RowBatch batch) {
      // While the table doubles, its old arrays exist too.
      long neededBytes = 3 * table.getRetainedBytes() + batch.getSizeInBytes();
      if (neededBytes > reservedBytes) {
        AllocationMeter.reserveBytes(this, neededBytes - reservedBytes);
        reservedBytes = neededBytes;
      }
      int firstNewGroup = table.getGroupCount();
      int[] groups = new int[batch.getRowCount()];
      table.findOrAddGroups(keys.project(batch, task.getStatementContext()), groups);
      int[] firstRowIndexes = new int[table.getGroupCount() - firstNewGroup];
      for (int row = groups.length - 1; row >= 0; row--) {
        if (groups[row] >= firstNewGroup) {
          firstRowIndexes[groups[row] - firstNewGroup] = row;
        }
      }
      Arrays.sort(firstRowIndexes);
      newRows.gather(batch, firstRowIndexes, firstRowIndexes.length);
      return newRows;
    }
  }
}
