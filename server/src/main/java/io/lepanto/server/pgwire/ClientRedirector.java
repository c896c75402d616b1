package io.lepanto.server.pgwire;

import io.lepanto.common.io.Clock;
import io.lepanto.replication.PlacementMap;
import java.time.Duration;

/**
 * Decides which clients are asked to prefer their standby connection. With key affinity their new
 * rows follow them, so a slow machine keeps CPU time for queries, and the successor of a deposed
 * one does not get double load. Confined to the event loop. See journal/purchase-cost.md.
 */
public final class ClientRedirector {
  /** Lets the measured load fall before too many clients have left. */
  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(40).toNanos();

  private final int nodeId;
  private final PlacementMap placementMap;
  private final Clock clock;
  private long nextRedirectNanos;

  public ClientRedirector(int nodeId, PlacementMap placementMap, Clock clock) {
    this.nodeId = nodeId;
    this.placementMap = placementMap;
    this.clock = clock;
    nextRedirectNanos = clock.getNanos();
  }

  /** Returns whether the client that is being answered should move. */
  public boolean shouldRedirectClient() {
    if (placementMap.getPlacement().getPrimaryNodeId(nodeId) != nodeId) {
      return true;
    }
    if (!placementMap.isSlowerThanPeers() || clock.getNanos() - nextRedirectNanos < 0) {
      return false;
    }
    nextRedirectNanos = clock.getNanos() + MIN_INTERVAL_NANOS;
    return true;
  }
}
