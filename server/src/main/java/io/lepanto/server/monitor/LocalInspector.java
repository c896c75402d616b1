package io.lepanto.server.monitor;

import io.lepanto.catalog.monitor.NodeInspector;
import io.lepanto.catalog.monitor.NodeSample;
import io.lepanto.catalog.monitor.QueryStatus;
import io.lepanto.catalog.monitor.SessionStatus;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.dataflow.profile.NodeLoad;
import io.lepanto.dataflow.scheduler.QueryCoordinator;
import io.lepanto.dataflow.scheduler.RunningQuery;
import io.lepanto.session.SessionManager;
import io.lepanto.storage.TableSize;
import io.lepanto.transaction.LockStatus;
import io.lepanto.transaction.protocol.Futures;
import io.lepanto.transaction.replica.ReplicaInspector;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The {@link NodeInspector} of a real node. */
public record LocalInspector(
    NodeEnvironment environment,
    NodeSampler sampler,
    SessionManager sessions,
    QueryCoordinator coordinator,
    ReplicaInspector replicas)
    implements NodeInspector {
  private static final int MAX_PLAN_LENGTH = 16_384;
  private static final int MAX_TEXT_LENGTH = 65_536;

  @Override
  public NodeSample getSample() {
    return sampler.getSample();
  }

  @Override
  public List<SessionStatus> listSessions(int firstProcessId, int maxCount) {
    return sessions.listSessions(firstProcessId, maxCount);
  }

  @Override
  public List<QueryStatus> listQueries(int maxCount) {
    return maxCount == 0
        ? List.of()
        : Futures.awaitResult(coordinator.collectRunningQueries()).stream()
            .limit(maxCount)
            .flatMap(
                query ->
                    listSessions(query.processId(), 1).stream()
                        .filter(session -> session.processId() == query.processId())
                        .map(session -> describeQuery(query, session)))
            .toList();
  }

  @Override
  public List<LockStatus> listLocks() {
    return Futures.awaitResult(replicas.listLocks());
  }

  @Override
  public Map<Integer, List<TableSize>> measureTables() {
    return Futures.awaitResult(replicas.measureTables());
  }

  @Override
  public boolean signalSession(int processId, boolean terminates) {
    return Futures.awaitResult(
        CompletableFuture.supplyAsync(
            () -> sessions.signalSession(processId, terminates), environment.eventLoop()));
  }

  private QueryStatus describeQuery(RunningQuery query, SessionStatus session) {
    String plan = String.join("\n", query.planLines());
    return new QueryStatus(
        query.processId(),
        session.userName(),
        SessionStatus.abbreviateQuery(query.statementText(), MAX_TEXT_LENGTH),
        (environment.clock().getEpochMicros() - query.startMicros()) / 1000,
        plan.substring(0, Math.min(plan.length(), MAX_PLAN_LENGTH)),
        query.nodeLoads().stream().map(LocalInspector::describeTask).toList());
  }

  private static QueryStatus.TaskStatus describeTask(NodeLoad load) {
    return new QueryStatus.TaskStatus(
        load.nodeId(),
        load.progress(),
        load.scannedRowCount(),
        load.exchangedBytes(),
        load.spilledBytes(),
        load.peakMemoryBytes());
  }
}
