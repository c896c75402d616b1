package io.lepanto.execution.dataflow;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.io.Pacer;
import io.lepanto.common.io.TrafficClass;
import io.lepanto.execution.dataflow.TaskMessages.QueryIds;
import io.lepanto.execution.dataflow.TaskMessages.TaskDescriptor;
import io.lepanto.execution.dataflow.TaskMessages.TaskId;
import io.lepanto.execution.dataflow.TaskMessages.TaskReport;
import io.lepanto.execution.exchange.ExchangeService;
import io.lepanto.execution.exchange.QueryChannels;
import io.lepanto.execution.memory.MemoryPool;
import io.lepanto.execution.memory.SpillSpace;
import io.lepanto.replication.Placement;
import io.lepanto.replication.PlacementMap;
import io.lepanto.rpc.Rpc;
import io.lepanto.transaction.FragmentAccess;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs this node's tasks, and aborts those that a failure elsewhere would leave waiting: when a
 * connection to a participant is lost, a participant leaves the cluster, or a probe goes
 * unanswered.
 */
final class TaskManager {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskManager.class);
  private static final String SPILL_DIRECTORY = "spill";
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);

  /** A prepared task. Whoever sets {@code isClaimed} runs it, if only to report its failure. */
  private record Task(
      TaskDescriptor descriptor, TaskState state, long createdNanos, AtomicBoolean isClaimed) {}

  private final NodeEnvironment environment;
  private final Rpc rpc;
  private final PlacementMap placementMap;
  private final FragmentAccess fragments;
  private final MemoryPool memoryPool;
  private final int driverCount;
  private final ExchangeService exchanges;
  private final QueryQueue queue;
  private final LongAdder spilledBytes = new LongAdder();
  private final Map<Long, Task> tasks = new ConcurrentHashMap<>();

  /** The queries of which this node is the gateway. */
  private final Map<Long, GatewayLink> gatewayLinks = new ConcurrentHashMap<>();

  TaskManager(
      NodeEnvironment environment,
      Rpc rpc,
      PlacementMap placementMap,
      FragmentAccess fragments,
      MemoryPool memoryPool,
      int driverCount) {
    this.environment = environment;
    this.rpc = rpc;
    this.placementMap = placementMap;
    this.fragments = fragments;
    this.memoryPool = memoryPool;
    this.driverCount = driverCount;
    queue = new QueryQueue(environment.clock());
    exchanges =
        new ExchangeService(environment.nodeId(), rpc, ExchangeService.DEFAULT_CREDIT_BYTES);
  }

  /** Removes the spill files of an earlier process, and starts to accept tasks. */
  void start() {
    environment.disk().deletePath(SPILL_DIRECTORY);
    rpc.registerRequestHandler(
        TaskMessages.PREPARE,
        (_, descriptor) -> CompletableFuture.completedFuture(prepareTask(descriptor)));
    rpc.registerMessageHandler(TaskMessages.START, (_, id) -> startTask(id.queryId()));
    rpc.registerMessageHandler(TaskMessages.ABORT, (_, id) -> abortTask(id.queryId()));
    rpc.registerMessageHandler(TaskMessages.REPORT, (_, report) -> handleReport(report));
    rpc.registerRequestHandler(
        TaskMessages.PROBE, (_, ids) -> CompletableFuture.completedFuture(findEndedQueries(ids)));
    rpc.addConnectionListener(
        (peerNodeId, trafficClass) -> {
          if (trafficClass == TrafficClass.QUERY) {
            abortTasksWith(peerNodeId);
          }
        });
    placementMap.addListener(this::abortTasksWithDeadNodes);
    scheduleProbes();
  }

  void addGatewayLink(long queryId, GatewayLink link) {
    gatewayLinks.put(queryId, link);
  }

  void removeGatewayLink(long queryId) {
    gatewayLinks.remove(queryId);
  }

  TaskId prepareTask(TaskDescriptor descriptor) {
    long queryId = descriptor.queryId();
    long requestedBytes = descriptor.request().options().memoryLimitBytes();
    long limitBytes = memoryPool.getLimitBytes();
    TaskContext context =
        new TaskContext(
            new Pacer(environment.clock(), environment.admission()),
            // A write that waited would only meet more conflicts.
            TableUsage.analyzePlan(descriptor.request().plan()).writesRows()
                ? queue.createExemptEntry(queryId)
                : queue.addQuery(descriptor.startMicros(), queryId),
            driverCount,
            memoryPool.openAccount(
                requestedBytes == 0 ? limitBytes : Math.min(requestedBytes, limitBytes)),
            new SpillSpace(environment.disk(), SPILL_DIRECTORY + "/" + Long.toHexString(queryId)));
    QueryChannels channels = exchanges.openChannels(queryId, descriptor.assignment().nodeIds());
    TaskState state =
        new TaskState(
            environment.nodeId(),
            descriptor,
            context,
            channels,
            fragments,
            placementMap,
            gatewayLinks.get(queryId));
    tasks.put(
        queryId, new Task(descriptor, state, environment.clock().getNanos(), new AtomicBoolean()));
    context.addAbortListener(channels::close);
    context.addAbortListener(_ -> startTask(queryId));
    return new TaskId(queryId);
  }

  long getSpilledBytes() {
    return spilledBytes.sum();
  }

  void startTask(long queryId) {
    Task task = tasks.get(queryId);
    if (task != null && task.isClaimed().compareAndSet(false, true)) {
      Thread.ofVirtual().name("query-" + Long.toHexString(queryId)).start(() -> runTask(task));
    }
  }

  private void abortTask(long queryId) {
    Task task = tasks.get(queryId);
    if (task != null) {
      task.state().getContext().abort(GatewayLink.createCancellation());
    }
  }

  private void runTask(Task task) {
    long queryId = task.descriptor().queryId();
    TaskState state = task.state();
    TaskContext context = state.getContext();
    AtomicBoolean isReported = new AtomicBoolean();
    // A failure is reported at once, because a driver may be blocked on the client's input.
    context.addAbortListener(
        cause -> {
          if (!isReported.getAndSet(true)) {
            logIfUnexpected(queryId, cause);
            sendReport(task, new TaskReport(queryId, cause.getReport(), 0, List.of()));
          }
        });
    @Nullable TaskReport report = null;
    try (context;
        PlanExecutor executor = new PlanExecutor(state)) {
      context.throwIfAborted();
      report = new TaskReport(queryId, null, executor.runPlan(), summarizeStatistics(state));
    } catch (RuntimeException | Error failure) {
      context.abort(failure);
    }
    spilledBytes.add(context.getSpillSpace().getSpilledBytes());
    tasks.remove(queryId);
    if (report != null && !isReported.getAndSet(true)) {
      sendReport(task, report);
      context.abort(GatewayLink.createCancellation());
    }
  }

  private static List<NodeStatistics.Summary> summarizeStatistics(TaskState state) {
    if (!state.getOptions().collectsStatistics()) {
      return List.of();
    }
    return PlanNodes.listNodes(state.getRequest().plan()).stream()
        .map(node -> state.getStatistics(node).summarize())
        .toList();
  }

  private static void logIfUnexpected(long queryId, DatabaseException cause) {
    if (cause.getSqlState() == SqlState.INTERNAL_ERROR) {
      LOGGER.error("task failed: queryId={}", Long.toHexString(queryId), cause);
    }
  }

  private void sendReport(Task task, TaskReport report) {
    int gatewayNodeId = task.descriptor().assignment().gatewayNodeId();
    if (gatewayNodeId == environment.nodeId()) {
      handleReport(report);
    } else {
      rpc.sendMessage(gatewayNodeId, TaskMessages.REPORT, report);
    }
  }

  private void handleReport(TaskReport report) {
    GatewayLink link = gatewayLinks.get(report.queryId());
    if (link != null) {
      link.addReport(report);
    }
  }

  private QueryIds findEndedQueries(QueryIds candidates) {
    Set<Long> endedIds = new HashSet<>(candidates.queryIds());
    endedIds.removeIf(gatewayLinks::containsKey);
    return new QueryIds(endedIds);
  }

  private void abortTasksWithDeadNodes(Placement placement) {
    if (tasks.isEmpty() && gatewayLinks.isEmpty()) {
      return;
    }
    for (int nodeId = 0; nodeId < placement.getNodeCount(); nodeId++) {
      if (nodeId != environment.nodeId() && !placement.isNodeLive(nodeId)) {
        abortTasksWith(nodeId);
      }
    }
  }

  private void abortTasksWith(int peerNodeId) {
    DatabaseException cause =
        new DatabaseException(
            SqlState.CONNECTION_FAILURE,
            "node %d lost contact with node %d during the query"
                .formatted(environment.nodeId(), peerNodeId));
    for (Task task : tasks.values()) {
      if (task.descriptor().assignment().nodeIds().contains(peerNodeId)) {
        task.state().getContext().abort(cause);
      }
    }
    // The gateway's own task may have ended while it still waits for the reports of others.
    for (GatewayLink link : gatewayLinks.values()) {
      if (link.getNodeIds().contains(peerNodeId)) {
        link.fail(cause);
      }
    }
  }

  private void scheduleProbes() {
    environment
        .eventLoop()
        .schedule(
            PROBE_INTERVAL,
            () -> {
              probePeers();
              scheduleProbes();
            });
  }

  /** Finds silent links, and tasks whose abort message was lost. Short tasks cause no probe. */
  private void probePeers() {
    long deadlineNanos = environment.clock().getNanos() - PROBE_INTERVAL.toNanos();
    Map<Integer, Set<Long>> queryIdsByPeer = new HashMap<>();
    for (GatewayLink link : gatewayLinks.values()) {
      link.getNodeIds().forEach(nodeId -> queryIdsByPeer.putIfAbsent(nodeId, new HashSet<>()));
    }
    for (Task task : tasks.values()) {
      if (task.createdNanos() - deadlineNanos < 0) {
        WorkAssignment assignment = task.descriptor().assignment();
        for (int nodeId : assignment.nodeIds()) {
          Set<Long> queryIds = queryIdsByPeer.computeIfAbsent(nodeId, _ -> new HashSet<>());
          if (nodeId == assignment.gatewayNodeId()) {
            queryIds.add(task.descriptor().queryId());
          }
        }
      }
    }
    queryIdsByPeer.forEach(
        (peerNodeId, queryIds) ->
            rpc.sendRequest(peerNodeId, TaskMessages.PROBE, new QueryIds(queryIds), PROBE_TIMEOUT)
                .whenComplete(
                    (endedIds, failure) -> {
                      if (failure != null) {
                        abortTasksWith(peerNodeId);
                      } else {
                        endedIds.queryIds().forEach(this::abortTask);
                      }
                    }));
  }
}
