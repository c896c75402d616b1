package io.lepanto.replication.membership;

import io.lepanto.common.io.EventLoop;
import java.time.Duration;
import java.util.List;

/**
 * Compares the CPU utilization and the stalls of this node's event loop with those of the nearby
 * nodes. Updated on the event loop. See journal/purchase-cost.md.
 */
final class RelativeLoad {
  private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  private static final double SMOOTHING_FACTOR = 0.4;

  /** A few standard deviations of the utilization that 60 Poisson arrivals a second cause. */
  private static final double MAX_RATIO_TO_MEDIAN = 1.3;

  private static final double NEGLIGIBLE_UTILIZATION = 0.05;

  /** Outlasts the age of the peers' reports, which lag when the load of all nodes rises. */
  private static final int MIN_EXCESS_SAMPLE_COUNT = 8;

  private static final long MIN_STALL_NANOS = Duration.ofMillis(40).toNanos();

  /** One long pause, such as an operator's, predicts no further ones. */
  private static final long MAX_STALL_NANOS = Duration.ofMillis(300).toNanos();

  private static final double STALL_HALF_LIFE_NANOS = 60e9;
  private static final double TOLERATED_STALL_NANOS = 100e6;

  private final EventLoop eventLoop;
  private long lastSampleNanos;
  private long lastCpuNanos;
  private double utilization;
  private int excessSampleCount;
  private double recentStallNanos;
  private volatile boolean isAbovePeers;

  RelativeLoad(EventLoop eventLoop, long nowNanos) {
    this.eventLoop = eventLoop;
    lastSampleNanos = nowNanos;
    lastCpuNanos = eventLoop.getCpuNanos();
  }

  double getUtilization() {
    return utilization;
  }

  /** Any thread may call it. */
  boolean isAbovePeers() {
    return isAbovePeers;
  }

  /** Returns the exponentially decaying sum of the event loop's stalls. */
  double getRecentStallNanos() {
    return recentStallNanos;
  }

  void recordLateness(long latenessNanos) {
    if (latenessNanos > MIN_STALL_NANOS) {
      recentStallNanos += (double) Math.min(latenessNanos, MAX_STALL_NANOS);
    }
  }

  void sampleIfDue(long nowNanos, List<Peer> nearbyPeers) {
    if (nowNanos - lastSampleNanos < SAMPLE_INTERVAL_NANOS) {
      return;
    }
    long cpuNanos = eventLoop.getCpuNanos();
    double sample = (double) (cpuNanos - lastCpuNanos) / (double) (nowNanos - lastSampleNanos);
    recentStallNanos *=
        StrictMath.pow(0.5, (double) (nowNanos - lastSampleNanos) / STALL_HALF_LIFE_NANOS);
    lastCpuNanos = cpuNanos;
    lastSampleNanos = nowNanos;
    utilization += SMOOTHING_FACTOR * (sample - utilization);
    double median = Peer.computeMedianReport(utilization, nearbyPeers, Heartbeat::utilization);
    boolean isExcess = utilization > Math.max(NEGLIGIBLE_UTILIZATION, MAX_RATIO_TO_MEDIAN * median);
    excessSampleCount = isExcess ? Math.min(excessSampleCount + 1, MIN_EXCESS_SAMPLE_COUNT) : 0;
    double medianStallNanos =
        Peer.computeMedianReport(recentStallNanos, nearbyPeers, Heartbeat::recentStallNanos);
    isAbovePeers =
        excessSampleCount == MIN_EXCESS_SAMPLE_COUNT
            || recentStallNanos > TOLERATED_STALL_NANOS + 2 * medianStallNanos;
  }
}
