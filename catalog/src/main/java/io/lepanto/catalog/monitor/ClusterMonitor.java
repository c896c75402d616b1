package io.lepanto.catalog.monitor;

import io.lepanto.catalog.audit.AuditReader;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.io.TrafficClass;
import io.lepanto.replication.Placement;
import io.lepanto.replication.PlacementMap;
import io.lepanto.rpc.RequestType;
import io.lepanto.rpc.Rpc;
import io.lepanto.sql.security.Principal;
import io.lepanto.storage.TableSize;
import io.lepanto.transaction.LockStatus;
import io.lepanto.transaction.protocol.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Asks every live node for its state. It uses no transaction or replica, so it works in any
 * degraded cluster, and leaves out a node that does not answer in time. Nothing is sent unless
 * someone asks. Thread-safe; methods block and are interruptible.
 */
public final class ClusterMonitor {
  record ReportRequest(int maxQueryCount) {}

  record NodeReport(NodeSample sample, List<QueryStatus> queries) {}

  record SessionRequest(int firstProcessId, int maxCount) {}

  record Sessions(List<SessionStatus> sessions) {}

  record EmptyRequest() {}

  record Locks(List<LockStatus> locks) {}

  record TableSizes(Map<Integer, List<TableSize>> sizesByFragmentId) {}

  record Signal(int processId, boolean terminates) {}

  record SignalResult(boolean isDelivered) {}

  private static final RequestType<ReportRequest, NodeReport> REPORT =
      new RequestType<>(
          "monitor.report", ReportRequest.class, NodeReport.class, TrafficClass.QUERY);
  private static final RequestType<SessionRequest, Sessions> SESSIONS =
      new RequestType<>(
          "monitor.sessions", SessionRequest.class, Sessions.class, TrafficClass.QUERY);
  private static final RequestType<EmptyRequest, Locks> LOCKS =
      new RequestType<>("monitor.locks", EmptyRequest.class, Locks.class, TrafficClass.QUERY);
  private static final RequestType<EmptyRequest, TableSizes> TABLE_SIZES =
      new RequestType<>("monitor.tables", EmptyRequest.class, TableSizes.class, TrafficClass.QUERY);
  private static final RequestType<Signal, SignalResult> SIGNAL =
      new RequestType<>("monitor.signal", Signal.class, SignalResult.class, TrafficClass.QUERY);

  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int SESSION_PAGE_SIZE = 500;

  private final Rpc rpc;
  private final PlacementMap placementMap;
  private final AuditReader auditReader;

  public ClusterMonitor(NodeEnvironment environment, Rpc rpc, PlacementMap placementMap) {
    auditReader = new AuditReader(environment, rpc, placementMap);
    this.rpc = rpc;
    this.placementMap = placementMap;
  }

  public AuditReader getAuditReader() {
    return auditReader;
  }

  /** Answers the requests of all nodes' monitors from {@code node}. */
  public void registerHandlers(NodeInspector node) {
    registerHandler(
        REPORT,
        request -> new NodeReport(node.getSample(), node.listQueries(request.maxQueryCount())));
    registerHandler(
        SESSIONS,
        request -> new Sessions(node.listSessions(request.firstProcessId(), request.maxCount())));
    registerHandler(LOCKS, _ -> new Locks(node.listLocks()));
    registerHandler(TABLE_SIZES, _ -> new TableSizes(node.measureTables()));
    registerHandler(
        SIGNAL,
        signal -> new SignalResult(node.signalSession(signal.processId(), signal.terminates())));
  }

  /** Returns the state of the cluster, with at most {@code maxQueryCount} queries of each node. */
  public ClusterReport collectReport(int maxQueryCount) {
    Map<Integer, NodeSample> samples = new TreeMap<>();
    List<QueryStatus> queries = new ArrayList<>();
    askLiveNodes(REPORT, new ReportRequest(maxQueryCount))
        .forEach(
            (nodeId, report) -> {
              samples.put(nodeId, report.sample());
              queries.addAll(report.queries());
            });
    queries.sort(Comparator.comparingLong(QueryStatus::elapsedMillis).reversed());
    return new ClusterReport(placementMap.getPlacement(), samples, queries);
  }

  public List<SessionStatus> collectSessions() {
    List<SessionStatus> sessions = new ArrayList<>();
    List<Integer> nodeIds = placementMap.getPlacement().liveNodeIds();
    Map<Integer, SessionRequest> requests = new TreeMap<>();
    nodeIds.forEach(nodeId -> requests.put(nodeId, new SessionRequest(0, SESSION_PAGE_SIZE)));
    while (!requests.isEmpty()) {
      Map<Integer, Sessions> pages = askNodes(SESSIONS, requests);
      requests.clear();
      pages.forEach(
          (nodeId, page) -> {
            sessions.addAll(page.sessions());
            if (page.sessions().size() == SESSION_PAGE_SIZE) {
              int nextProcessId = page.sessions().getLast().processId() + 1;
              requests.put(nodeId, new SessionRequest(nextProcessId, SESSION_PAGE_SIZE));
            }
          });
    }
    return sessions;
  }

  public List<LockStatus> collectLocks() {
    return askLiveNodes(LOCKS, new EmptyRequest()).values().stream()
        .flatMap(answer -> answer.locks().stream())
        .toList();
  }

  /** Returns the sizes of the tables in one copy of each available fragment, by fragment. */
  public Map<Integer, List<TableSize>> collectTableSizes() {
    Map<Integer, TableSizes> answers = askLiveNodes(TABLE_SIZES, new EmptyRequest());
    Placement placement = placementMap.getPlacement();
    Map<Integer, List<TableSize>> sizes = new TreeMap<>();
    for (int fragmentId = 0; fragmentId < placement.getNodeCount(); fragmentId++) {
      for (int nodeId : placement.getReaderNodeIds(fragmentId)) {
        TableSizes answer = answers.get(nodeId);
        List<TableSize> copy = answer == null ? null : answer.sizesByFragmentId().get(fragmentId);
        if (copy != null) {
          sizes.putIfAbsent(fragmentId, copy);
        }
      }
    }
    return sizes;
  }

  /**
   * Returns the bytes of one copy of each physical table by its id, or null if a fragment is
   * unavailable.
   */
  public @Nullable Map<Long, Long> findStoredBytes() {
    Map<Integer, List<TableSize>> sizes = collectTableSizes();
    return sizes.size() < placementMap.getPlacement().getNodeCount()
        ? null
        : sizes.values().stream()
            .flatMap(List::stream)
            .collect(
                Collectors.groupingBy(
                    TableSize::tableId, Collectors.summingLong(TableSize::byteCount)));
  }

  /**
   * Cancels the statement of a session on any node, or ends the session.
   *
   * @return false if there is no such session on a live node
   * @throws DatabaseException 42501 if {@code caller} may not signal that session
   */
  public boolean signalSession(Principal caller, int processId, boolean terminates) {
    int nodeId = SessionStatus.getNodeId(processId);
    if (!placementMap.getPlacement().isNodeLive(nodeId)) {
      return false;
    }
    List<SessionStatus> found =
        Futures.awaitResult(
                rpc.sendRequest(nodeId, SESSIONS, new SessionRequest(processId, 1), TIMEOUT))
            .sessions();
    if (found.isEmpty() || found.getFirst().processId() != processId) {
      return false;
    } else if (!caller.canCancelQueriesOf(found.getFirst().userName())) {
      throw new DatabaseException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "must be a superuser, or a member of the ordinary role whose session is signaled: pid="
              + processId);
    }
    return Futures.awaitResult(
            rpc.sendRequest(nodeId, SIGNAL, new Signal(processId, terminates), TIMEOUT))
        .isDelivered();
  }

  private <Q, R> void registerHandler(RequestType<Q, R> type, Function<Q, R> handler) {
    rpc.registerRequestHandler(
        type,
        (_, request) ->
            CompletableFuture.supplyAsync(
                () -> handler.apply(request), Thread::startVirtualThread));
  }

  private <Q, R> Map<Integer, R> askLiveNodes(RequestType<Q, R> type, Q request) {
    List<Integer> nodeIds = placementMap.getPlacement().liveNodeIds();
    return askNodes(type, nodeIds.stream().collect(Collectors.toMap(id -> id, _ -> request)));
  }

  /** Returns the answers by node id. It stops waiting for a node that leaves the cluster. */
  private <Q, R> Map<Integer, R> askNodes(RequestType<Q, R> type, Map<Integer, Q> requests) {
    Map<Integer, CompletableFuture<R>> pending = new TreeMap<>();
    requests.forEach(
        (nodeId, request) -> pending.put(nodeId, rpc.sendRequest(nodeId, type, request, TIMEOUT)));
    Map<Integer, R> answers = new TreeMap<>();
    pending.forEach(
        (nodeId, answer) -> {
          while (!answer.isDone() && placementMap.getPlacement().isNodeLive(nodeId)) {
            Futures.awaitResult(
                answer.handle((_, _) -> true).completeOnTimeout(false, 100, TimeUnit.MILLISECONDS));
          }
          if (answer.state() == Future.State.SUCCESS) {
            answers.put(nodeId, answer.resultNow());
          }
        });
    return answers;
  }
}
