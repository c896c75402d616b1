package io.lepanto.dataflow.scheduler;

import io.lepanto.catalog.SequenceAllocator;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.memory.HeapBudget;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.dataflow.QueryOrigin;
import io.lepanto.dataflow.QueryRequest;
import io.lepanto.dataflow.distribution.WorkAssignment;
import io.lepanto.dataflow.profile.NodeLoad;
import io.lepanto.dataflow.profile.QueryProfile;
import io.lepanto.dataflow.profile.TaskSummary;
import io.lepanto.dataflow.scan.ScanAvailability;
import io.lepanto.dataflow.task.GatewayLink;
import io.lepanto.dataflow.task.TaskMessages.TaskDescriptor;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.memory.MemoryPool;
import io.lepanto.operator.memory.SpillSpace;
import io.lepanto.replication.Placement;
import io.lepanto.replication.PlacementMap;
import io.lepanto.rpc.Rpc;
import io.lepanto.sql.explain.PlanPrinter;
import io.lepanto.sql.plan.Plan;
import io.lepanto.transaction.FragmentAccess;
import io.lepanto.transaction.Transaction;
import io.lepanto.transaction.TransactionHandle;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A node's entry to parallel execution. It starts one task of a query on each node that has work,
 * and hands the result to the session. If a node fails before any row has been handed over, a query
 * that only reads runs again, on the same snapshot and the surviving copies.
 */
public final class QueryCoordinator {
  private static final long PROGRESS_TIMEOUT_MILLIS = 1000;
  private static final long RERUN_DELAY_MILLIS = 10;

  /** How long reruns may keep failing, which covers a failover on a loaded machine. */
  private static final Duration RERUN_TIMEOUT = Duration.ofSeconds(3);

  /** An attempt counts for at most this towards {@link #RERUN_TIMEOUT}, however long the query. */
  private static final Duration MAX_COUNTED_ATTEMPT_TIME = Duration.ofMillis(250);

  private final NodeEnvironment environment;
  private final PlacementMap placementMap;
  private final TaskManager taskManager;
  private final DeposedNodeWatch deposedNodes;

  private QueryCoordinator(
      NodeEnvironment environment, Rpc rpc, PlacementMap placementMap, TaskManager taskManager) {
    this.environment = environment;
    this.placementMap = placementMap;
    this.taskManager = taskManager;

    deposedNodes = new DeposedNodeWatch(environment.clock(), rpc, placementMap);
  }

  /**
   * Starts this node's part in parallel execution, as a gateway and as a worker.
   *
   * @param driverCount the threads of one pipeline, normally the number of cores
   */
  public static QueryCoordinator start(
      NodeEnvironment environment,
      Rpc rpc,
      PlacementMap placementMap,
      FragmentAccess fragments,
      SequenceAllocator sequences,
      MemoryPool memoryPool,
      int driverCount,
      long maxCreditBytes) {
    TaskManager taskManager =
        new TaskManager(
            environment,
            rpc,
            placementMap,
            fragments,
            sequences,
            memoryPool,
            driverCount,
            maxCreditBytes);
    taskManager.start();
    return new QueryCoordinator(environment, rpc, placementMap, taskManager);
  }

  /**
   * Runs one statement of {@code transaction} to its end. An interrupt cancels it with 57014. After
   * any failure the caller must roll the transaction back.
   *
   * @param inputs the source of each {@code GatewayInput}. It is produced on another thread, which
   *     may still be blocked in it after a failure, until the caller closes the input.
   * @param results receives the rows on the calling thread, and owns each batch; it may block
   */
  public QueryResult executeQuery(
      QueryRequest request,
      QueryOrigin origin,
      Transaction transaction,
      Map<String, RowSource> inputs,
      Consumer<RowBatch> results) {
    TableUsage usage = TableUsage.analyzePlan(request.plan());
    Placement initialPlacement = placementMap.getPlacement();
    ScanAvailability.checkScans(request, initialPlacement);
    TransactionHandle handle =
        request.target() == null
            ? acquireHandle(usage, transaction)
            : enlistTarget(request.target(), transaction);
    if (handle != null) {
      handle = handle.withReadTargets(request.listReadTargets());
    }
    long startMicros = environment.clock().getEpochMicros();
    AtomicBoolean hasDeliveredRows = new AtomicBoolean();
    BooleanSupplier isRepeatable =
        () -> !usage.writesRows() && inputs.isEmpty() && !hasDeliveredRows.get();

    long failedNanos = 0;
    while (true) {
      Placement placement = placementMap.getPlacement();
      WorkAssignment assignment =
          usage.assignWork(environment.nodeId(), placement, handle, request.options());
      long queryId = environment.random().nextLong();
      long attemptStartNanos = environment.clock().getNanos();
      GatewayLink link = new GatewayLink(origin, transaction, inputs, assignment.nodeIds());
      deposedNodes.addAttempt(link, isRepeatable);
      try {
        TaskDescriptor descriptor =
            new TaskDescriptor(queryId, startMicros, request, handle, assignment);
        TaskSummary summary =
            runAttempt(
                descriptor,
                link,
                batch -> {
                  hasDeliveredRows.set(true);
                  results.accept(batch);
                });
        if (link.isFragmentLocal()) {
          repeatLostWrites(descriptor, link, initialPlacement);
        }
        return new QueryResult(
            summary.writtenRowCount(),
            new QueryProfile(request.plan(), summary),
            summary.sequenceEffects());
      } catch (DatabaseException failure) {
        // A damaged copy gives up its role. Damage in an input, such as a backup file, is
        // permanent.
        boolean isCopyDamaged =
            failure.getSqlState() == SqlState.DATA_CORRUPTED && inputs.isEmpty();
        if (!isCopyDamaged && !isNodeFailure(failure, usage, placement)) {
          if (handle != null && failure.getSqlState() != SqlState.QUERY_CANCELED) {
            link.recordRemainingScans(request.plan(), listAvailableFragments(placement));
          }
          throw failure;
        }
        long attemptNanos = environment.clock().getNanos() - attemptStartNanos;
        failedNanos +=
            Math.min(attemptNanos, MAX_COUNTED_ATTEMPT_TIME.toNanos())
                + TimeUnit.MILLISECONDS.toNanos(RERUN_DELAY_MILLIS);
        boolean canRerun = isRepeatable.getAsBoolean();
        if (!canRerun || failedNanos > RERUN_TIMEOUT.toNanos()) {
          // The caller rolls back, so nothing is applied, and a new transaction can succeed.
          throw new DatabaseException(
              canRerun ? SqlState.CANNOT_CONNECT_NOW : SqlState.SERIALIZATION_FAILURE,
              failure.getMessage());
        }
        await(
            new CompletableFuture<>()
                .completeOnTimeout(true, RERUN_DELAY_MILLIS, TimeUnit.MILLISECONDS));
      } finally {
        deposedNodes.removeAttempt(link);
      }
    }
  }

  /**
   * Returns the running queries of which this node is the gateway, the oldest first. It asks their
   * nodes along each query's tree, never blocks, and completes within about a second.
   */
  public CompletableFuture<List<RunningQuery>> collectRunningQueries() {
    List<CompletableFuture<RunningQuery>> queries =
        taskManager.listGatewayTasks().stream()
            .sorted(Comparator.comparingLong(task -> task.getDescriptor().startMicros()))
            .map(
                task ->
                    task.collectProgress(PROGRESS_TIMEOUT_MILLIS)
                        .thenApplyAsync(
                            summary -> describeQuery(task, summary), Thread::startVirtualThread))
            .toList();
    return CompletableFuture.allOf(queries.toArray(CompletableFuture[]::new))
        .thenApply(_ -> queries.stream().map(CompletableFuture::join).toList());
  }

  /** Returns a space for temporary files that outlast their query. The caller closes it. */
  public SpillSpace createSpillSpace() {
    String name = "result-" + Long.toHexString(environment.random().nextLong());
    return new SpillSpace(environment.disk(), TaskManager.SPILL_DIRECTORY + "/" + name);
  }

  public SequenceAllocator getSequences() {
    return taskManager.getSequences();
  }

  public HeapBudget getHeapBudget() {
    return taskManager.getHeapBudget();
  }

  /** Returns the bytes that this node's ended tasks have written to temporary files. */
  public long getSpilledBytes() {
    return taskManager.getSpilledBytes();
  }

  /**
   * Repeats a fragment-local write on the fragments that have failed over since {@code previous}.
   * The first run has counted their rows. A loss that this misses makes the commit fail.
   */
  private void repeatLostWrites(TaskDescriptor first, GatewayLink firstLink, Placement previous) {
    Placement current = placementMap.getPlacement();
    Transaction transaction = firstLink.getTransaction();
    List<Integer> changedIds =
        IntStream.range(0, current.getNodeCount())
            .filter(
                id -> current.fragments().get(id).epoch() != previous.fragments().get(id).epoch())
            .boxed()
            .toList();
    List<Integer> lostIds =
        changedIds.isEmpty() ? changedIds : await(transaction.replaceLostParticipants(changedIds));
    if (lostIds.isEmpty()) {
      return;
    }
    QueryRequest request = first.request().repeatOn(lostIds);
    TransactionHandle handle = await(transaction.getHandle());
    WorkAssignment assignment =
        TableUsage.WRITES.assignWork(environment.nodeId(), current, handle, request.options());
    runAttempt(
        new TaskDescriptor(
            environment.random().nextLong(), first.startMicros(), request, handle, assignment),
        new GatewayLink(firstLink.getOrigin(), transaction, Map.of(), assignment.nodeIds()),
        _ -> {});
    repeatLostWrites(first, firstLink, current);
  }

  private static TransactionHandle enlistTarget(
      QueryRequest.TargetFragment target, Transaction transaction) {
    return await(
        target.endsTransaction()
            ? transaction.enlistLastFragment(target.fragmentId())
            : transaction.enlistFragments(List.of(target.fragmentId())));
  }

  private @Nullable TransactionHandle acquireHandle(TableUsage usage, Transaction transaction) {
    if (!usage.writesRows()) {
      return usage == TableUsage.NONE ? null : await(transaction.getHandle());
    }
    return await(transaction.enlistFragments(listAvailableFragments(placementMap.getPlacement())));
  }

  private static List<Integer> listAvailableFragments(Placement placement) {
    return IntStream.range(0, placement.getNodeCount())
        .filter(fragmentId -> !placement.getReaderNodeIds(fragmentId).isEmpty())
        .boxed()
        .toList();
  }

  /** A refusal is final if the placement already showed a fragment without any copy. */
  private static boolean isNodeFailure(
      DatabaseException failure, TableUsage usage, Placement placement) {
    return failure.getSqlState() == SqlState.CONNECTION_FAILURE
        || (failure.getSqlState() == SqlState.CANNOT_CONNECT_NOW
            && !usage.writesRows()
            && IntStream.range(0, placement.getNodeCount())
                .noneMatch(fragmentId -> placement.getReaderNodeIds(fragmentId).isEmpty()));
  }

  private TaskSummary runAttempt(
      TaskDescriptor descriptor, GatewayLink link, Consumer<RowBatch> results) {
    try {
      taskManager.startQuery(descriptor, link);
      for (RowBatch batch = link.takeResult(); batch != null; batch = link.takeResult()) {
        results.accept(batch);
      }
    } catch (RuntimeException | Error failure) {
      taskManager.cancelTask(descriptor.queryId());
      throw failure;
    }
    return link.getSummary();
  }

  private RunningQuery describeQuery(Task task, TaskSummary summary) {
    TaskDescriptor descriptor = task.getDescriptor();
    QueryOrigin origin = Objects.requireNonNull(task.getState().getGateway()).getOrigin();
    Plan plan = descriptor.request().plan();
    return new RunningQuery(
        descriptor.queryId(),
        environment.nodeId(),
        origin.processId(),
        origin.statementText(),
        descriptor.startMicros(),
        PlanPrinter.formatPlan(plan, false, new QueryProfile(plan, summary)::describeNode),
        summary.loads().stream().sorted(Comparator.comparingInt(NodeLoad::nodeId)).toList());
  }

  private static <T> T await(CompletableFuture<T> future) {
    try {
      return future.get();
    } catch (InterruptedException _) {
      throw GatewayLink.createCancellation();
    } catch (ExecutionException failure) {
      throw DatabaseException.fromThrowable(failure);
    }
  }
}
