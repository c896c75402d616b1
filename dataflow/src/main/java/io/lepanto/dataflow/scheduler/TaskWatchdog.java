package io.lepanto.dataflow.scheduler;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.io.TrafficClass;
import io.lepanto.dataflow.task.TaskMessages;
import io.lepanto.dataflow.task.TaskMessages.QueryIds;
import io.lepanto.replication.Placement;
import io.lepanto.replication.PlacementMap;
import io.lepanto.rpc.Rpc;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Fails the tasks that a failure elsewhere would leave waiting: when a connection to a participant
 * is lost, a participant leaves the cluster, or a neighbour in the tree is silent or has no task.
 */
final class TaskWatchdog {
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);

  private final NodeEnvironment environment;
  private final Rpc rpc;
  private final PlacementMap placementMap;
  private final Map<Long, Task> tasks;

  /** The queries that were running at the last round of probes. Confined to the event loop. */
  private Set<Long> oldQueryIds = Set.of();

  /** Creates a watchdog of {@code tasks}, a concurrent map by query id that it only reads. */
  TaskWatchdog(
      NodeEnvironment environment, Rpc rpc, PlacementMap placementMap, Map<Long, Task> tasks) {
    this.environment = environment;
    this.rpc = rpc;
    this.placementMap = placementMap;
    this.tasks = tasks;
  }

  void start() {
    rpc.registerRequestHandler(
        TaskMessages.PROBE, (_, ids) -> CompletableFuture.completedFuture(findMissingTasks(ids)));
    rpc.addConnectionListener(
        (peerNodeId, trafficClass) -> {
          if (trafficClass == TrafficClass.QUERY) {
            failTasksWith(peerNodeId);
          }
        });
    placementMap.addListener(_ -> tasks.values().forEach(this::checkPlacement));
    scheduleProbes();
  }

  /** Fails {@code task} if one of its nodes is not live. */
  void checkPlacement(Task task) {
    Placement placement = placementMap.getPlacement();
    if (placement.liveNodeIds().size() < placement.getNodeCount()) {
      for (int nodeId : task.getTree().nodeIds()) {
        if (nodeId != environment.nodeId() && !placement.isNodeLive(nodeId)) {
          task.fail(createContactLoss(nodeId));
          return;
        }
      }
    }
  }

  private QueryIds findMissingTasks(QueryIds candidates) {
    Set<Long> missingIds = new HashSet<>(candidates.queryIds());
    missingIds.removeIf(tasks::containsKey);
    return new QueryIds(missingIds);
  }

  private void failTasksWith(int peerNodeId) {
    for (Task task : tasks.values()) {
      if (task.getTree().containsNode(peerNodeId)) {
        task.fail(createContactLoss(peerNodeId));
      }
    }
  }

  private DatabaseException createContactLoss(int peerNodeId) {
    return new DatabaseException(
        SqlState.CONNECTION_FAILURE,
        "node %d lost contact with node %d during the query"
            .formatted(environment.nodeId(), peerNodeId));
  }

  private void scheduleProbes() {
    environment
        .eventLoop()
        .schedule(
            PROBE_INTERVAL,
            () -> {
              probeNeighbors();
              scheduleProbes();
            });
  }

  /** Finds silent links, and tasks whose start or abort was lost. Short tasks cause no probe. */
  private void probeNeighbors() {
    Map<Integer, Set<Long>> queryIdsByPeer = new HashMap<>();
    for (long queryId : oldQueryIds) {
      Task task = tasks.get(queryId);
      for (int nodeId : task == null ? List.<Integer>of() : task.listActiveNeighbors()) {
        queryIdsByPeer.computeIfAbsent(nodeId, _ -> new HashSet<>()).add(queryId);
      }
    }
    oldQueryIds = Set.copyOf(tasks.keySet());
    queryIdsByPeer.forEach(
        (peerNodeId, queryIds) ->
            rpc.sendRequest(peerNodeId, TaskMessages.PROBE, new QueryIds(queryIds), PROBE_TIMEOUT)
                .whenComplete(
                    (missingIds, failure) ->
                        failTasksAwaiting(
                            peerNodeId, failure == null ? missingIds.queryIds() : queryIds)));
  }

  /** A child that has completed meanwhile sent its completion before its response. */
  private void failTasksAwaiting(int peerNodeId, Set<Long> queryIds) {
    for (long queryId : queryIds) {
      Task task = tasks.get(queryId);
      if (task != null && task.listActiveNeighbors().contains(peerNodeId)) {
        task.fail(createContactLoss(peerNodeId));
      }
    }
  }
}
