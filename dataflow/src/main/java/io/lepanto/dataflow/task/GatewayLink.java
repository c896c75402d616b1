package io.lepanto.dataflow.task;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.memory.PeakReservation;
import io.lepanto.common.table.ScanConstraint;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.dataflow.PlanNodes;
import io.lepanto.dataflow.QueryOrigin;
import io.lepanto.dataflow.profile.TaskSummary;
import io.lepanto.operator.RowSource;
import io.lepanto.sql.plan.Plan;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.transaction.Transaction;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Joins one attempt of a query to the session thread that waits for it: inputs and recorded scans
 * go one way, and result rows and the summary or the first failure come back. Thread-safe.
 */
public final class GatewayLink {

  private static final int MAX_QUEUED_BATCHES = 4;

  /** Batches above this size are queued one at a time. */
  private static final int LARGE_BATCH_BYTES = 1 << 20;

  private final QueryOrigin origin;
  private final Transaction transaction;
  private final Map<String, RowSource> inputs;
  private final List<Integer> nodeIds;
  private final Set<PlanNode> recordedScans = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Deque<RowBatch> results = new ArrayDeque<>();

  private @Nullable TaskSummary summary;
  private @Nullable DatabaseException failure;
  private volatile boolean isFragmentLocal;

  public GatewayLink(
      QueryOrigin origin,
      Transaction transaction,
      Map<String, RowSource> inputs,
      List<Integer> nodeIds) {
    this.origin = origin;
    this.transaction = transaction;
    this.inputs = inputs;
    this.nodeIds = nodeIds;
  }

  public QueryOrigin getOrigin() {
    return origin;
  }

  public Transaction getTransaction() {
    return transaction;
  }

  /** See {@link Transaction#recordScan}. */
  public synchronized void recordScan(
      PlanNode.Scan scan, ScanConstraint constraint, Collection<Integer> fragmentIds) {
    recordedScans.add(scan);
    transaction.recordScan(scan.table().schema().tableId(), constraint, fragmentIds);
  }

  /**
   * Records the scans that the gateway had not begun when the query failed. Another node's error
   * may depend on them, and the transaction may continue from a savepoint.
   */
  public synchronized void recordRemainingScans(Plan plan, List<Integer> fragmentIds) {
    for (PlanNode node : PlanNodes.listNodes(plan)) {
      if (node instanceof PlanNode.Scan scan && !recordedScans.contains(scan)) {
        recordScan(scan, ScanConstraint.ALL_ROWS, fragmentIds);
      }
    }
  }

  /** Returns the nodes that run a task of this attempt. */
  public List<Integer> getNodeIds() {
    return nodeIds;
  }

  /** Records that each fragment's writes follow from that fragment's rows alone. */
  public void markFragmentLocal() {
    isFragmentLocal = true;
  }

  public boolean isFragmentLocal() {
    return isFragmentLocal;
  }

  RowSource getInput(String name) {
    return Objects.requireNonNull(inputs.get(name), name);
  }

  /** Queues a copy of {@code batch} in {@code memory}, and waits while the client is behind. */
  void putResult(RowBatch batch, PeakReservation memory) {
    if (batch.getRowCount() == 0) {
      return;
    }
    long batchBytes = batch.getSizeInBytes();
    int maxQueuedCount = batchBytes > LARGE_BATCH_BYTES ? 1 : MAX_QUEUED_BATCHES;
    memory.growTo((maxQueuedCount + 1) * batchBytes); // The session holds one more.
    AllocationMeter.reserveTemporaryBytes(batchBytes);
    RowBatch copy = AllocationMeter.callUnmetered(batch::copy);
    synchronized (this) {
      while (failure == null && results.size() >= maxQueuedCount) {
        awaitChange();
      }
      throwIfFailed();
      results.add(copy);
      notifyAll();
    }
  }

  /** Returns the next result batch, or null once every task has succeeded. It is interruptible. */
  public synchronized @Nullable RowBatch takeResult() {
    while (!isResultReady()) {
      awaitChange();
    }
    throwIfFailed();
    notifyAll();
    return results.poll();
  }

  private boolean isResultReady() {
    return failure != null || !results.isEmpty() || summary != null;
  }

  /** Records that every task has succeeded. */
  public synchronized void complete(TaskSummary allTasks) {
    summary = allTasks;
    notifyAll();
  }

  /** Returns the summary, after {@link #takeResult} has returned null. */
  public synchronized TaskSummary getSummary() {
    return Objects.requireNonNull(summary);
  }

  /** Ends the attempt. Only the first cause is kept. */
  public synchronized void fail(DatabaseException cause) {
    if (failure == null) {
      failure = cause;
      notifyAll();
    }
  }

  public static DatabaseException createCancellation() {
    return new DatabaseException(
        SqlState.QUERY_CANCELED, "canceling statement due to user request");
  }

  private void throwIfFailed() {
    if (failure != null) {
      throw failure;
    }
  }

  @SuppressWarnings("WaitNotInLoop") // Each caller loops on its own condition.
  private void awaitChange() {
    try {
      wait();
    } catch (InterruptedException _) {
      fail(createCancellation());
    }
  }
}
