package io.lepanto.dataflow.scheduler;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.Clock;
import io.lepanto.dataflow.task.GatewayLink;
import io.lepanto.dataflow.task.TaskMessages;
import io.lepanto.dataflow.task.TaskMessages.QueryIds;
import io.lepanto.replication.Placement;
import io.lepanto.replication.PlacementMap;
import io.lepanto.rpc.Rpc;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Ends a query attempt that can be repeated as soon as one of its nodes has lost its replicas in a
 * failover and stays silent after a probe, which is long before that node stops being live. The
 * more work the attempt has done, the longer it waits for the answer. Thread-safe.
 */
final class DeposedNodeWatch {
  private static final Duration MIN_PROBE_TIMEOUT = Duration.ofMillis(20);
  private static final int ELAPSED_TIME_DIVISOR = 4;

  private record Attempt(long startNanos, BooleanSupplier canRerun, Set<Integer> probedNodeIds) {}

  private final Clock clock;
  private final Rpc rpc;
  private final PlacementMap placementMap;
  private final Map<GatewayLink, Attempt> attempts = new ConcurrentHashMap<>();

  DeposedNodeWatch(Clock clock, Rpc rpc, PlacementMap placementMap) {
    this.clock = clock;
    this.rpc = rpc;
    this.placementMap = placementMap;
    placementMap.addListener(
        placement -> attempts.forEach((link, attempt) -> probeNodes(link, attempt, placement)));
  }

  void addAttempt(GatewayLink link, BooleanSupplier canRerun) {
    attempts.put(link, new Attempt(clock.getNanos(), canRerun, ConcurrentHashMap.newKeySet()));
  }

  void removeAttempt(GatewayLink link) {
    attempts.remove(link);
  }

  private void probeNodes(GatewayLink link, Attempt attempt, Placement placement) {
    Duration timeout =
        MIN_PROBE_TIMEOUT.plusNanos(
            (clock.getNanos() - attempt.startNanos()) / ELAPSED_TIME_DIVISOR);
    for (int nodeId : link.getNodeIds()) {
      if (!placement.isReader(nodeId) && attempt.probedNodeIds().add(nodeId)) {
        rpc.sendRequest(nodeId, TaskMessages.PROBE, new QueryIds(Set.of()), timeout)
            .copy()
            .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
            .whenComplete(
                (_, failure) -> {
                  if (failure != null
                      && placementMap.isSilent(nodeId, timeout)
                      && attempt.canRerun().getAsBoolean()) {
                    link.fail(
                        new DatabaseException(
                            SqlState.CONNECTION_FAILURE,
                            "node %d stopped answering during the query".formatted(nodeId)));
                  }
                });
      }
    }
  }
}
