package io.lepanto.replication.membership;

/** The highest of the {@link SuspicionThresholds} for routing that a node's silence exceeds. */
public enum Liveness {
  RESPONSIVE,

  /** Requests that cannot be served without the node are refused. Running queries wait for it. */
  UNRESPONSIVE,

  /** Running queries stop using the node. A closed connection has this effect at once. */
  DOWN
}
