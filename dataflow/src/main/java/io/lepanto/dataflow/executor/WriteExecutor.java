package io.lepanto.dataflow.executor;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.table.Partitioning;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.dataflow.PlanNodes;
import io.lepanto.dataflow.QueryRequest;
import io.lepanto.dataflow.distribution.DistributedRows;
import io.lepanto.dataflow.distribution.Distribution.Fixed;
import io.lepanto.dataflow.distribution.Distribution.Layout;
import io.lepanto.dataflow.distribution.Redistributor;
import io.lepanto.dataflow.distribution.WorkAssignment;
import io.lepanto.dataflow.exchange.SliceRouter;
import io.lepanto.dataflow.task.GatewayLink;
import io.lepanto.dataflow.task.TaskState;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.BatchSink;
import io.lepanto.operator.RowBuffer;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.operator.write.RowValidator;
import io.lepanto.operator.write.SourceLines;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expression.IsNull;
import io.lepanto.sql.plan.Expression.Not;
import io.lepanto.sql.plan.Expression.Or;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.Write;
import io.lepanto.transaction.BulkWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends the rows of Write nodes to the primaries of their fragments, and writes them there. */
final class WriteExecutor {
  /** The writers that one Write node has opened on this node, by fragment. */
  private record Target(
      TableDescriptor table, Map<Integer, BulkWriter> writers, @Nullable SourceLines lines) {}

  private final TaskState task;
  private final Redistributor redistributor;
  private final List<Target> targets = new ArrayList<>();

  /** The fragments whose rows are only counted, because the gateway must write them again. */
  private final Set<Integer> lostFragmentIds = ConcurrentHashMap.newKeySet();

  private final LongAdder writtenRowCount = new LongAdder();

  WriteExecutor(TaskState task) {
    this.task = task;
    this.redistributor = task.getRedistributor();
  }

  /** Writes all of {@code input} now, and returns it again if the statement needs it. */
  DistributedRows writeRows(Write write, DistributedRows input) {
    boolean isOutputRead =
        task.getRequest().returnsRows()
            || !write.table().indexes().isEmpty()
            || !write.referenceChecks().isEmpty()
            || write.table().isIndex();
    SourceLines lines =
        write.sourceLine() == null
            ? null
            : new SourceLines(
                task.getContext(), write.sourceLine().tableName(), write.table().schema());
    Target target = new Target(write.table(), new ConcurrentSkipListMap<>(), lines);
    targets.add(target);
    DistributedRows rows =
        input.distribution() == Fixed.REPLICATED
            ? redistributor.moveToGateway(input, List.of(), false)
            : input;
    if (!write.table().isIndex()) {
      rows = checkAndCountRows(write, rows);
    }
    boolean isUpdate = !write.oldKey().isEmpty() && !write.newRow().isEmpty();
    if (isUpdate || isOutputRead) {
      RowBuffer replayableRows = redistributor.materialize(rows, rows.source());
      rows = rows.withSource(replayableRows);
    }
    TableSchema schema = write.table().schema();
    if (!write.oldKey().isEmpty()) {
      List<Column> distributionKey =
          schema.distributionColumns().stream()
              .map(column -> write.oldKey().get(schema.keyColumns().indexOf(column)))
              .toList();
      DistributedRows oldRows = dropNullKeys(rows, write.oldKey());
      sendRows(target, oldRows, write.oldKey(), distributionKey, BulkWriter::deleteKeys);
    }
    if (!write.newRow().isEmpty()) {
      List<Column> distributionKey =
          schema.distributionColumns().stream().map(write.newRow()::get).toList();
      List<Column> newKey = schema.keyColumns().stream().map(write.newRow()::get).toList();
      DistributedRows newRows = write.table().isIndex() ? dropNullKeys(rows, newKey) : rows;
      sendRows(
          target, newRows, write.listInsertedColumns(), distributionKey, BulkWriter::insertRows);
    }
    return isOutputRead ? rows : rows.withSource(RowSource.EMPTY);
  }

  /** Checks the primary keys, publishes the writes to the transaction, and returns their count. */
  long finishStatement() {
    for (Target target : targets) {
      for (int fragmentId : target.writers().keySet()) {
        useWriter(target, fragmentId, writer -> finishWriter(target, writer));
      }
    }
    GatewayLink gateway = task.getGateway();
    if (gateway != null && isFragmentLocal()) {
      gateway.markFragmentLocal();
    }
    return writtenRowCount.sum();
  }

  private void finishWriter(Target target, BulkWriter writer) {
    List<Object> duplicateKey = writer.finishStatement();
    if (duplicateKey != null) {
      DatabaseException error =
          RowValidator.createDuplicateKeyError(
              target.table(), duplicateKey, task.getStatementContext());
      throw target.lines() == null ? error : target.lines().addDuplicateLine(error, duplicateKey);
    }
  }

  /** Returns whether the plan, run on one fragment's rows alone, gives that fragment's writes. */
  private boolean isFragmentLocal() {
    QueryRequest request = task.getRequest();
    return task.getExchange().isUnused()
        && !request.returnsRows()
        && request.plan().initPlans().isEmpty()
        && !PlanNodes.isVolatile(request.plan())
        && PlanNodes.listNodes(request.plan()).stream().filter(node -> !isRowwise(node)).count()
            == 1;
  }

  private static boolean isRowwise(PlanNode node) {
    return node instanceof PlanNode.Scan
        || node instanceof PlanNode.Filter
        || node instanceof PlanNode.Project
        || node instanceof PlanNode.Join;
  }

  private void useWriter(Target target, int fragmentId, Consumer<BulkWriter> action) {
    try {
      if (!lostFragmentIds.contains(fragmentId)) {
        action.accept(getWriter(target, fragmentId));
      }
    } catch (DatabaseException error) {
      if (!BulkWriter.isParticipantLost(error) || !isFragmentLocal()) {
        throw error;
      }
      lostFragmentIds.add(fragmentId);
    }
  }

  private DistributedRows checkAndCountRows(Write write, DistributedRows rows) {
    StatementContext statement = task.getStatementContext();
    int[] newColumns = rows.findIndexes(write.newRow());
    return rows.withSource(
        rows.mapBatches(
            () -> {
              RowValidator validator = write.newRow().isEmpty() ? null : new RowValidator(write);
              return batch -> {
                if (validator != null) {
                  validator.validateRows(batch.selectColumns(newColumns), statement);
                }
                writtenRowCount.add(batch.getRowCount());
                return batch;
              };
            }));
  }

  private DistributedRows dropNullKeys(DistributedRows rows, List<Column> key) {
    List<Expression> nullTests =
        key.stream().<Expression>map(column -> new IsNull(new ColumnReference(column))).toList();
    return new ExpressionOperators(task).filterRows(new Not(new Or(nullTests)), rows);
  }

  /** Applies {@code operation} to {@code columns} of each row, in each fragment that stores it. */
  private void sendRows(
      Target target,
      DistributedRows rows,
      List<Column> columns,
      List<Column> distributionKey,
      BiConsumer<BulkWriter, RowBatch> operation) {
    int[] columnIndexes = rows.findIndexes(columns);
    DistributedRows narrowed =
        new DistributedRows(
            columns,
            rows.mapBatches(() -> batch -> batch.selectColumns(columnIndexes)),
            rows.distribution());
    Function<RowSource, RowSource> receiver =
        source -> {
          RowSource tableRows =
              target.lines() == null ? source : source.addOperator(target.lines()::createRecorder);
          tableRows.produce(
              () ->
                  distributionKey.isEmpty()
                      ? createReplicatedSink(target, operation)
                      : createDistributedSink(target, narrowed, distributionKey, operation));
          return source;
        };
    if (distributionKey.isEmpty()) {
      if (task.getRequest().target() != null) {
        throw DatabaseException.createUnsupported("COPY with FRAGMENT into a replicated table");
      }
      task.getAssignment().unavailableFragmentIds().forEach(task::checkAvailable);
      redistributor.broadcast(narrowed, receiver);
    } else {
      redistributor.repartition(narrowed, distributionKey, Layout.SLICES, receiver);
    }
  }

  private BatchConsumer createReplicatedSink(
      Target target, BiConsumer<BulkWriter, RowBatch> operation) {
    List<Integer> fragmentIds = task.getAssignment().getFragmentIds(task.getNodeId());
    return new BatchSink(
        batch ->
            fragmentIds.forEach(
                fragmentId ->
                    useWriter(target, fragmentId, writer -> operation.accept(writer, batch))));
  }

  private BatchConsumer createDistributedSink(
      Target target,
      DistributedRows rows,
      List<Column> distributionKey,
      BiConsumer<BulkWriter, RowBatch> operation) {
    WorkAssignment assignment = task.getAssignment();
    int[] sliceFragments =
        IntStream.range(0, assignment.sliceOwners().length)
            .map(sliceIndex -> sliceIndex / Partitioning.SLICE_COUNT)
            .toArray();
    SliceRouter router = new SliceRouter(sliceFragments, rows.findIndexes(distributionKey));
    int columnCount = rows.columns().size() - (target.lines() == null ? 0 : 1);
    RowBatch fragmentRows = RowBatch.create(rows.getRepresentations().subList(0, columnCount));
    return new BatchSink(
        batch -> {
          router.routeRows(batch);
          for (int fragmentId = 0; fragmentId < assignment.getFragmentCount(); fragmentId++) {
            int rowCount = router.getRowCount(fragmentId);
            if (rowCount > 0 && rowCount == batch.getRowCount()) {
              useWriter(target, fragmentId, writer -> operation.accept(writer, batch));
            } else if (rowCount > 0) {
              router.copyRows(batch, fragmentId, fragmentRows);
              useWriter(target, fragmentId, writer -> operation.accept(writer, fragmentRows));
            }
          }
        });
  }

  private synchronized BulkWriter getWriter(Target target, int fragmentId) {
    QueryRequest.TargetFragment expected = task.getRequest().target();
    if (expected != null && expected.fragmentId() != fragmentId) {
      throw new DatabaseException(
          SqlState.CHECK_VIOLATION,
          "a row of relation \"%s\" belongs to fragment %d, but COPY has FRAGMENT %d"
              .formatted(target.table().name(), fragmentId, expected.fragmentId()));
    }
    task.checkAvailable(fragmentId);
    return target
        .writers()
        .computeIfAbsent(
            fragmentId,
            _ ->
                task.getFragmentAccess()
                    .openWriter(
                        task.getTransaction(), fragmentId, target.table().schema().tableId()));
  }
}
