package io.lepanto.replication.membership;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The suspicion level above which a node counts as failed. Confined to the event loop.
 *
 * <p>One rule raises it above its minimum. A failover needs a majority of the nearby nodes, so it
 * gains nothing if most of them stall as long as the suspect. Each node therefore reports its
 * <em>usual stall</em>, the third-longest of the last 20 s, and the timeout follows the median of
 * those reports. A minority of slow machines never delays a failover, even if the observer is one.
 */
final class SuspicionTimeout {
  private static final long MAX_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

  /** Collector pauses of this length occur on a machine that meets its latency budget. */
  private static final long ORDINARY_STALL_NANOS = Duration.ofMillis(30).toNanos();

  private static final long STALL_WINDOW_NANOS = Duration.ofSeconds(20).toNanos();
  private static final int IGNORED_STALL_COUNT = 2;
  private static final int STALL_MARGIN = 6;

  private record Stall(long endNanos, long durationNanos) {}

  private final long minimumNanos;
  private final Deque<Stall> recentStalls = new ArrayDeque<>();
  private long usualStallNanos;
  private long timeoutNanos;

  SuspicionTimeout(Duration minimum) {
    minimumNanos = minimum.toNanos();
    timeoutNanos = minimumNanos;
  }

  long getNanos() {
    return timeoutNanos;
  }

  long getMinimumNanos() {
    return minimumNanos;
  }

  long getUsualStallNanos() {
    return usualStallNanos;
  }

  /** Records that this process or its event loop hardly ran for {@code durationNanos}. */
  void recordStall(long nowNanos, long durationNanos) {
    if (durationNanos > ORDINARY_STALL_NANOS) {
      recentStalls.add(new Stall(nowNanos, durationNanos));
      updateUsualStall();
    }
  }

  /** Recomputes the timeout from the reports of this node and of the live {@code nearbyPeers}. */
  void updateTimeout(long nowNanos, List<Peer> nearbyPeers) {
    if (recentStalls.removeIf(stall -> nowNanos - stall.endNanos() > STALL_WINDOW_NANOS)) {
      updateUsualStall();
    }
    long medianNanos =
        (long)
            Peer.computeMedianReport(
                (double) usualStallNanos,
                nearbyPeers,
                heartbeat -> (double) heartbeat.usualStallNanos());
    // A failover after this time still meets the latency budget, unless the usual stall misses it.
    long budgetNanos = minimumNanos * 3 / 2;
    long limitNanos = medianNanos > budgetNanos ? MAX_TIMEOUT_NANOS : budgetNanos;
    timeoutNanos =
        Math.max(
            minimumNanos,
            Math.min(limitNanos, STALL_MARGIN * (medianNanos - ORDINARY_STALL_NANOS)));
  }

  private void updateUsualStall() {
    long[] durations = recentStalls.stream().mapToLong(Stall::durationNanos).sorted().toArray();
    int index = durations.length - 1 - IGNORED_STALL_COUNT;
    usualStallNanos = index < 0 ? 0 : durations[index];
  }
}
