package io.lepanto.replication.membership;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How late a heartbeat or a disk write may be before its node counts as failed. Two kinds of
 * evidence raise it above its minimum, and both expire:
 *
 * <ul>
 *   <li>Repeated stalls of this process or of several peers. The machines are short of CPU, and a
 *       failover would gain nothing. One or two stalls, however long, are no evidence. Nor are
 *       those of one peer, since another node can replace it.
 *   <li>False alarms: the peer was back so soon that waiting would have been as fast.
 * </ul>
 *
 * <p>A failover after one and a half times the minimum still meets the clients' latency budget. The
 * timeout passes that limit only if the repeated stalls do, which then miss the budget by
 * themselves.
 */
final class SuspicionTimeout {
  private static final long MAX_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();
  private static final double FALSE_ALARM_FACTOR = 1.5;
  private static final double BUDGET_FACTOR = 1.5;
  private static final long HALF_LIFE_NANOS = Duration.ofSeconds(15).toNanos();

  /** Collector pauses of this length occur on a machine that meets its latency budget. */
  private static final long ORDINARY_STALL_NANOS = Duration.ofMillis(30).toNanos();

  private static final long STALL_WINDOW_NANOS = Duration.ofSeconds(20).toNanos();
  private static final int OWN_NODE_ID = -1;
  private static final int IGNORED_STALL_COUNT = 2;
  private static final int STALL_MARGIN = 6;

  /** A peer that was silent for more timeouts than this has really failed. */
  private static final int MAX_PEER_STALL_TIMEOUTS = 4;

  private record Stall(int nodeId, long endNanos, long durationNanos) {}

  private final long minimumNanos;
  private final Deque<Stall> recentStalls = new ArrayDeque<>();
  private double timeoutNanos;

  SuspicionTimeout(Duration minimum) {
    minimumNanos = minimum.toNanos();
    timeoutNanos = (double) minimumNanos;
  }

  long getNanos() {
    return (long) timeoutNanos;
  }

  long getMinimumNanos() {
    return minimumNanos;
  }

  /** Records the lateness of a heartbeat that has just arrived. */
  void recordPeerStall(int nodeId, long nowNanos, long latenessNanos) {
    if (latenessNanos > minimumNanos && latenessNanos < MAX_PEER_STALL_TIMEOUTS * getNanos()) {
      recentStalls.removeIf(stall -> stall.nodeId() == nodeId);
      addStall(nodeId, nowNanos, latenessNanos);
    }
  }

  /** Records that no thread of a process ran for {@code durationNanos}. */
  void recordStall(long nowNanos, long durationNanos) {
    if (durationNanos > ORDINARY_STALL_NANOS) {
      addStall(OWN_NODE_ID, nowNanos, durationNanos);
    }
  }

  private void addStall(int nodeId, long nowNanos, long durationNanos) {
    recentStalls.removeIf(stall -> nowNanos - stall.endNanos() > STALL_WINDOW_NANOS);
    recentStalls.add(new Stall(nodeId, nowNanos, durationNanos));
    long[] durations = recentStalls.stream().mapToLong(Stall::durationNanos).sorted().toArray();
    if (durations.length > IGNORED_STALL_COUNT) {
      long repeatedNanos = durations[durations.length - 1 - IGNORED_STALL_COUNT];
      raiseTimeout((double) (STALL_MARGIN * (repeatedNanos - ORDINARY_STALL_NANOS)), repeatedNanos);
    }
  }

  /** Records that a node recovered by itself after being suspected for {@code durationNanos}. */
  void recordRecovery(long durationNanos) {
    if (durationNanos < 2 * getNanos()) {
      raiseTimeout(FALSE_ALARM_FACTOR * timeoutNanos, getNanos());
    }
  }

  void decay(long elapsedNanos) {
    double factor = StrictMath.pow(0.5, (double) elapsedNanos / (double) HALF_LIFE_NANOS);
    timeoutNanos = Math.max((double) minimumNanos, factor * timeoutNanos);
  }

  /** Stays within the latency budget, unless {@code usualDelayNanos} already exceeds it. */
  private void raiseTimeout(double nanos, long usualDelayNanos) {
    double budgetNanos = BUDGET_FACTOR * (double) minimumNanos;
    double limitedNanos =
        (double) usualDelayNanos > budgetNanos ? nanos : Math.min(nanos, budgetNanos);
    timeoutNanos = Math.max(timeoutNanos, Math.min((double) MAX_TIMEOUT_NANOS, limitedNanos));
  }
}
