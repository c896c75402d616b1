package io.lepanto.replication.membership;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * The heartbeats exchanged with another node, and its classification. Confined to the event loop,
 * except that other threads read the volatile fields.
 */
final class Peer {
  /** The nodes of a fragment's group are at most this far apart in the ring. */
  static final int NEARBY_DISTANCE = 4;

  private static final long SUSPICION_MEMORY_NANOS = Duration.ofSeconds(20).toNanos();

  /**
   * A change of backup aborts nothing, and without both copies a fragment cannot fail over fast.
   */
  private static final int BACKUP_DELAY_DIVISOR = 8;

  final int nodeId;

  /** The number of ring positions between the two nodes. */
  final int distance;

  /** Whether it is a neighbour in the ring, or holds the other copy of a fragment. */
  volatile boolean isPartner;

  /** The last heartbeat, or null if the connection has failed since. */
  @Nullable Heartbeat heartbeat;

  /** The arrival of the last heartbeat or commit message, plus this node's own stalls since. */
  volatile long heardNanos;

  /** The time from {@link #heardNanos} after which the next heartbeat is late. */
  long expectedIntervalNanos;

  /** The longest of this node's own stalls that {@link #heardNanos} includes. */
  private long longestOwnStallNanos;

  /** The sum of the other ones. */
  long repeatedOwnStallNanos;

  /** The part of that sum that preceded a request for an early heartbeat. */
  long ownStallNanosBeforeRequest;

  volatile @Nullable Heartbeat sentHeartbeat;
  boolean isSentHeartbeatPrompt;
  long sentNanos;

  /** The last send of a heartbeat, or of a commit message that stands for one. */
  long contactSentNanos;

  long sendIntervalNanos;

  /** When this node stops asking for prompt heartbeats after an overdue one. */
  long promptRequestEndNanos;

  Liveness liveness = Liveness.DOWN;
  boolean hasBeenLive;
  boolean isReportedSilent;
  boolean isHealthy;
  long healthChangeNanos;
  long contactStartNanos;

  final ReturnDelay primaryDelay;
  final ReturnDelay backupDelay;

  Peer(int nodeId, int ownNodeId, int nodeCount, Duration stabilityPeriod, long nowNanos) {
    primaryDelay = new ReturnDelay(stabilityPeriod.toNanos(), SUSPICION_MEMORY_NANOS);
    backupDelay =
        new ReturnDelay(
            stabilityPeriod.toNanos() / BACKUP_DELAY_DIVISOR,
            SUSPICION_MEMORY_NANOS / BACKUP_DELAY_DIVISOR);
    this.nodeId = nodeId;
    int offset = Math.abs(nodeId - ownNodeId);
    distance = Math.min(offset, nodeCount - offset);
    heardNanos = nowNanos;
    promptRequestEndNanos = nowNanos;
  }

  /** Returns the upper median of {@code ownValue} and the values in the last heartbeats. */
  static double computeMedianReport(
      double ownValue, List<Peer> peers, ToDoubleFunction<Heartbeat> report) {
    double[] values = new double[peers.size() + 1];
    int valueCount = 0;
    values[valueCount++] = ownValue;
    for (Peer peer : peers) {
      if (peer.heartbeat != null) {
        values[valueCount++] = report.applyAsDouble(peer.heartbeat);
      }
    }
    Arrays.sort(values, 0, valueCount);
    return values[valueCount / 2];
  }

  void recordSignOfLife(long nowNanos) {
    heardNanos = nowNanos;
    longestOwnStallNanos = 0;
    repeatedOwnStallNanos = 0;
    ownStallNanosBeforeRequest = 0;
  }

  /** While this node was stalled it could hear nobody, which is no evidence against the peer. */
  void discountOwnStall(long nowNanos, long stallNanos) {
    long previousNanos = heardNanos;
    long discountNanos = Math.min(stallNanos, nowNanos - previousNanos);
    heardNanos = previousNanos + discountNanos;
    repeatedOwnStallNanos += Math.min(longestOwnStallNanos, discountNanos);
    longestOwnStallNanos = Math.max(longestOwnStallNanos, discountNanos);
  }

  boolean isLive() {
    return liveness != Liveness.DOWN;
  }

  boolean isDistant() {
    return distance > NEARBY_DISTANCE;
  }

  /** Returns the suspicion level: the time by which the next sign of life is late. */
  long getLatenessNanos(long nowNanos) {
    return heartbeat == null ? Long.MAX_VALUE : nowNanos - heardNanos - expectedIntervalNanos;
  }
}
