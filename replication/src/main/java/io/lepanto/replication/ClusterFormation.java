package io.lepanto.replication;

import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.io.TrafficClass;
import io.lepanto.replication.register.AcceptorStore;
import io.lepanto.rpc.RequestType;
import io.lepanto.rpc.Rpc;
import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a new cluster from one in which a fragment's whole group has lost its disks. Each node
 * records on disk that it has seen every fragment formed, before which no table can exist. An empty
 * fragment may be formed only if every node denies that. Runs on the event loop.
 */
final class ClusterFormation {
  /** What the answers so far say about the cluster. */
  enum Status {
    UNKNOWN,
    NEW,
    FORMED
  }

  record Request() {}

  record Response(boolean isClusterFormed) {}

  private static final RequestType<Request, Response> GET_STATUS =
      new RequestType<>("formation.getStatus", Request.class, Response.class, TrafficClass.CONTROL);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  private final NodeEnvironment environment;
  private final Rpc rpc;
  private final AcceptorStore store;
  private final PlacementMap placementMap;
  private final BitSet askedNodeIds = new BitSet();
  private int denialCount;
  private boolean isFormed;

  ClusterFormation(
      NodeEnvironment environment, Rpc rpc, AcceptorStore store, PlacementMap placementMap) {
    this.environment = environment;
    this.rpc = rpc;
    this.store = store;
    this.placementMap = placementMap;
  }

  void start() {
    rpc.registerRequestHandler(
        GET_STATUS,
        (_, _) -> CompletableFuture.completedFuture(new Response(store.isClusterFormed())));
    placementMap.addListener(
        placement -> {
          if (!store.isClusterFormed()
              && placement.fragments().stream().allMatch(fragment -> fragment.epoch() > 0)) {
            store.markClusterFormed();
          }
        });
  }

  /** Returns the status, and asks the live nodes that have not answered yet. */
  Status pollStatus() {
    if (isFormed) {
      return Status.FORMED;
    }
    for (int nodeId : placementMap.getPlacement().liveNodeIds()) {
      if (!askedNodeIds.get(nodeId)) {
        askedNodeIds.set(nodeId);
        rpc.sendRequest(nodeId, GET_STATUS, new Request(), REQUEST_TIMEOUT)
            .whenCompleteAsync(
                (response, _) -> {
                  if (response == null) {
                    askedNodeIds.clear(nodeId);
                  } else if (response.isClusterFormed()) {
                    isFormed = true;
                  } else {
                    denialCount++;
                  }
                },
                environment.eventLoop());
      }
    }
    return denialCount == environment.nodeCount() ? Status.NEW : Status.UNKNOWN;
  }
}
