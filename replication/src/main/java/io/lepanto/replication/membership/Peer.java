package io.lepanto.replication.membership;

import org.jspecify.annotations.Nullable;

/**
 * The heartbeats exchanged with another node, and its classification. Confined to the event loop,
 * except that the watchdog reads the volatile fields.
 */
final class Peer {
  /** The nodes of a fragment's group are at most this far apart in the ring. */
  static final int NEARBY_DISTANCE = 4;

  final int nodeId;

  /** The number of ring positions between the two nodes. */
  final int distance;

  /** Whether it is a neighbour in the ring, or holds the other copy of a fragment. */
  volatile boolean isPartner;

  /** The last heartbeat, or null if the connection has failed since. */
  @Nullable Heartbeat heartbeat;

  long heardNanos;

  /** The time from {@link #heardNanos} after which the next heartbeat is late. */
  long expectedIntervalNanos;

  volatile @Nullable Heartbeat sentHeartbeat;
  boolean isSentHeartbeatPrompt;
  long sentNanos;
  long sendIntervalNanos;

  /** When this node stops asking for prompt heartbeats after an overdue one. */
  long promptRequestEndNanos;

  Liveness liveness = Liveness.DOWN;
  boolean hasBeenLive;
  boolean isReportedSilent;
  boolean isHealthy;
  long healthChangeNanos;
  long contactStartNanos;

  /** Whether the peer is suspected of something that may turn out to be a mere stall. */
  boolean isSuspectedOfStall;

  int recentSuspicionCount;

  Peer(int nodeId, int ownNodeId, int nodeCount, long nowNanos) {
    this.nodeId = nodeId;
    int offset = Math.abs(nodeId - ownNodeId);
    distance = Math.min(offset, nodeCount - offset);
    promptRequestEndNanos = nowNanos;
  }

  boolean isLive() {
    return liveness != Liveness.DOWN;
  }

  boolean isDistant() {
    return distance > NEARBY_DISTANCE;
  }

  long getLatenessNanos(long nowNanos) {
    return heartbeat == null ? Long.MAX_VALUE : nowNanos - heardNanos - expectedIntervalNanos;
  }
}
