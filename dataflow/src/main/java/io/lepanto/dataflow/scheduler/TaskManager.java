package io.lepanto.dataflow.scheduler;

import io.lepanto.catalog.SequenceAllocator;
import io.lepanto.common.codec.Codec;
import io.lepanto.common.codec.RecordCodec;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.memory.HeapAccount;
import io.lepanto.common.memory.HeapBudget;
import io.lepanto.dataflow.QueryOptions;
import io.lepanto.dataflow.distribution.WorkAssignment;
import io.lepanto.dataflow.exchange.ExchangeOptions;
import io.lepanto.dataflow.exchange.ExchangeService;
import io.lepanto.dataflow.exchange.NodeTree;
import io.lepanto.dataflow.exchange.QueryChannels;
import io.lepanto.dataflow.profile.OperatorProfiler;
import io.lepanto.dataflow.profile.PlanStatistics;
import io.lepanto.dataflow.profile.TaskSummary;
import io.lepanto.dataflow.task.GatewayLink;
import io.lepanto.dataflow.task.NodeServices;
import io.lepanto.dataflow.task.QueryQueue;
import io.lepanto.dataflow.task.SpillDirectories;
import io.lepanto.dataflow.task.TaskContext;
import io.lepanto.dataflow.task.TaskMessages;
import io.lepanto.dataflow.task.TaskMessages.ProgressRequest;
import io.lepanto.dataflow.task.TaskMessages.TaskDescriptor;
import io.lepanto.dataflow.task.TaskMessages.TaskFailure;
import io.lepanto.dataflow.task.TaskMessages.TaskStart;
import io.lepanto.dataflow.task.TaskState;
import io.lepanto.operator.memory.MemoryAccount;
import io.lepanto.operator.memory.MemoryPool;
import io.lepanto.replication.PlacementMap;
import io.lepanto.rpc.Rpc;
import io.lepanto.transaction.FragmentAccess;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Creates this node's tasks, and passes them the messages of their queries. */
final class TaskManager {
  static final String SPILL_DIRECTORY = "spill";
  private static final Codec<TaskDescriptor> DESCRIPTOR_CODEC =
      RecordCodec.of(TaskDescriptor.class);

  /** A decoded plan with its statistics is about this many times as large as its message. */
  private static final long DECODED_PLAN_FACTOR = 8;

  /** A still larger message consists mostly of long values, which decoding does not enlarge. */
  private static final long MAX_PLAN_OBJECT_BYTES = 32 << 20;

  /** An exchange may hold this fraction of the node's query memory for sending, within limits. */
  private static final int SEND_BUFFER_DIVISOR = 16;

  private static final long MIN_SEND_BUFFER_BYTES = 2 << 20;
  private static final long MAX_SEND_BUFFER_BYTES = 32 << 20;

  /** A query on many nodes may have up to twice that fraction, to keep its chunks full-sized. */
  private static final long SEND_BUFFER_BYTES_PER_NODE = 512 << 10;

  private final NodeEnvironment environment;
  private final Rpc rpc;
  private final PlacementMap placementMap;
  private final FragmentAccess fragments;
  private final SequenceAllocator sequences;
  private final MemoryPool memoryPool;
  private final int driverCount;
  private final long maxCreditBytes;
  private final ExchangeService exchanges;
  private final QueryQueue queue;
  private final TaskWatchdog watchdog;
  private final LongAdder spilledBytes = new LongAdder();
  private final Map<Long, Task> tasks = new ConcurrentHashMap<>();

  TaskManager(
      NodeEnvironment environment,
      Rpc rpc,
      PlacementMap placementMap,
      FragmentAccess fragments,
      SequenceAllocator sequences,
      MemoryPool memoryPool,
      int driverCount,
      long maxCreditBytes) {
    this.environment = environment;
    this.rpc = rpc;
    this.placementMap = placementMap;
    this.fragments = fragments;
    this.sequences = sequences;
    this.memoryPool = memoryPool;
    this.driverCount = driverCount;
    this.maxCreditBytes = maxCreditBytes;
    queue =
        new QueryQueue(environment.clock(), memoryPool.getBudget().getLimitBytes(), driverCount);
    watchdog = new TaskWatchdog(environment, rpc, placementMap, tasks);
    exchanges =
        new ExchangeService(
            environment.nodeId(),
            rpc,
            environment.clock(),
            maxCreditBytes,
            ExchangeService.DEFAULT_LOSS_TIMEOUT);
  }

  /** Removes the spill files of an earlier process, and starts to accept tasks. */
  void start() {
    environment.disk().deletePath(SPILL_DIRECTORY);
    rpc.registerMessageHandler(TaskMessages.START, (_, start) -> startWorkerTask(start));
    rpc.registerMessageHandler(TaskMessages.ABORT, (_, id) -> cancelTask(id.queryId()));
    rpc.registerMessageHandler(
        TaskMessages.COMPLETION,
        (childId, completion) ->
            findTask(completion.queryId())
                .ifPresent(task -> task.addSummary(childId, completion.summary())));
    rpc.registerMessageHandler(
        TaskMessages.FAILURE,
        (_, failure) ->
            findTask(failure.queryId())
                .ifPresent(task -> task.fail(new DatabaseException(failure.error()))));
    rpc.registerRequestHandler(TaskMessages.PROGRESS, (_, request) -> collectProgress(request));
    rpc.registerRequestHandler(
        TaskMessages.STEAL,
        (_, request) ->
            CompletableFuture.completedFuture(
                findTask(request.queryId())
                    .map(task -> task.getState().getSliceScheduler().grantSlices(request))
                    .orElse(TaskMessages.StealResponse.REFUSAL)));
    watchdog.start();
  }

  /** Starts a query of which this node is the gateway, on all its nodes. */
  void startQuery(TaskDescriptor descriptor, GatewayLink gateway) {
    startTask(
        createTask(descriptor, gateway),
        () ->
            new TaskStart(
                descriptor.queryId(), environment.nodeId(), DESCRIPTOR_CODEC.encode(descriptor)));
  }

  /** Aborts this node's task of a query and those below it, if they have not ended. */
  void cancelTask(long queryId) {
    findTask(queryId).ifPresent(Task::cancel);
  }

  /** Returns the tasks of the queries of which this node is the gateway. */
  List<Task> listGatewayTasks() {
    return tasks.values().stream().filter(task -> task.getTree().isRoot()).toList();
  }

  SequenceAllocator getSequences() {
    return sequences;
  }

  HeapBudget getHeapBudget() {
    return memoryPool.getBudget();
  }

  long getSpilledBytes() {
    return spilledBytes.sum();
  }

  private Optional<Task> findTask(long queryId) {
    return Optional.ofNullable(tasks.get(queryId));
  }

  /** Returns what the subtree of this node's task has done. It fails if that task has ended. */
  private CompletableFuture<TaskSummary> collectProgress(ProgressRequest request) {
    return findTask(request.queryId())
        .map(task -> task.collectProgress(request.timeoutMillis()))
        .orElseGet(() -> CompletableFuture.failedFuture(GatewayLink.createCancellation()));
  }

  private void startWorkerTask(TaskStart start) {
    Task task;
    try {
      task = createTask(DESCRIPTOR_CODEC.decode(start.descriptor()), null);
    } catch (RuntimeException | StackOverflowError failure) {
      rpc.sendMessage(
          start.gatewayNodeId(),
          TaskMessages.FAILURE,
          new TaskFailure(start.queryId(), TaskContext.convertFailure(failure).getReport()));
      return;
    }
    try {
      int messageBytes = start.descriptor().length;
      HeapAccount account = task.getState().getContext().getMemoryAccount().getHeapAccount();
      account.reserveWithoutWait(
          messageBytes + Math.min(DECODED_PLAN_FACTOR * messageBytes, MAX_PLAN_OBJECT_BYTES));
    } catch (DatabaseException refusal) {
      task.fail(refusal);
    }
    startTask(task, () -> start);
  }

  private void startTask(Task task, Supplier<TaskStart> message) {
    tasks.put(task.getDescriptor().queryId(), task);
    // A worker's view of the cluster may lag behind that from which the gateway assigned the work.
    if (task.getTree().isRoot()) {
      watchdog.checkPlacement(task);
    }
    task.start(message);
  }

  private Task createTask(TaskDescriptor descriptor, @Nullable GatewayLink gateway) {
    long queryId = descriptor.queryId();
    QueryOptions options = descriptor.request().options();
    WorkAssignment assignment = descriptor.assignment();
    NodeTree tree =
        NodeTree.create(
            assignment.nodeIds(),
            assignment.gatewayNodeId(),
            environment.nodeId(),
            options.relayFanOut());
    PlanStatistics statistics = new PlanStatistics(descriptor.request().plan());
    OperatorProfiler profiler =
        new OperatorProfiler(
            environment.clock(),
            options.measuresTime(),
            statistics.getStatistics(descriptor.request().plan().root()));
    TaskContext context = createContext(descriptor, profiler);
    QueryChannels channels =
        exchanges.openChannels(
            queryId,
            tree,
            createExchangeOptions(options),
            profiler,
            context.getMemoryAccount().getHeapAccount());
    TaskState state =
        new TaskState(
            new NodeServices(environment, rpc, fragments, placementMap, sequences),
            descriptor,
            context,
            statistics,
            channels,
            gateway);
    return new Task(descriptor, tree, state, channels, rpc, () -> tasks.remove(queryId));
  }

  private ExchangeOptions createExchangeOptions(QueryOptions options) {
    long shareBytes = memoryPool.getLimitBytes() / SEND_BUFFER_DIVISOR;
    return new ExchangeOptions(
        options.sharesCredit(),
        options.creditBytes() == 0
            ? maxCreditBytes
            : Math.min(options.creditBytes(), maxCreditBytes),
        options.sharesCredit() && options.creditBytes() == 0,
        options.relayFanOut() != NodeTree.UNLIMITED_FAN_OUT,
        Math.max(
            Math.clamp(shareBytes, MIN_SEND_BUFFER_BYTES, MAX_SEND_BUFFER_BYTES),
            Math.min(2 * shareBytes, SEND_BUFFER_BYTES_PER_NODE * environment.nodeCount())));
  }

  private TaskContext createContext(TaskDescriptor descriptor, OperatorProfiler profiler) {
    long queryId = descriptor.queryId();
    long requestedBytes = descriptor.request().options().memoryLimitBytes();
    long limitBytes = memoryPool.getLimitBytes();
    MemoryAccount account =
        memoryPool.openAccount(requestedBytes == 0 ? limitBytes : requestedBytes);
    return new TaskContext(
        "query-" + Long.toHexString(queryId),
        environment.admission(),
        // A write that waited would only meet more conflicts.
        TableUsage.analyzePlan(descriptor.request().plan()).writesRows()
            ? queue.createExemptEntry(queryId)
            : queue.addQuery(
                descriptor.startMicros(), queryId, account.getHeapAccount()::isLargeInBusyBudget),
        driverCount,
        account,
        new SpillDirectories(
            environment.disk(), SPILL_DIRECTORY + "/" + Long.toHexString(queryId), spilledBytes),
        profiler);
  }
}
