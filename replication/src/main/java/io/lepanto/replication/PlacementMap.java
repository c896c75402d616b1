package io.lepanto.replication;

import java.time.Duration;
import java.util.function.Consumer;

/**
 * This node's view of the cluster. It is a routing hint that may lag; replicas refuse what they
 * cannot serve. Thread-safe.
 */
public interface PlacementMap {
  /** Returns the current view, which is immutable and cheap to get. */
  Placement getPlacement();

  /**
   * Returns whether the failure detector has had no sign of life from a node for {@code threshold}.
   * That is evidence of a failure only if the caller sent it a request at least as long ago.
   */
  boolean isSilent(int nodeId, Duration threshold);

  /** Returns whether this node's event loop is much busier, or stalls more, than nearby ones. */
  boolean isSlowerThanPeers();

  /**
   * Adds a permanent listener, which receives each new view on the event loop. A paused node closes
   * no connection, so requests in flight must be redirected when their fragment's primary changes.
   */
  void addListener(Consumer<Placement> listener);
}
