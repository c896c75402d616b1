package io.lepanto.common.io;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Keeps short transactions ahead of all other work on a node, in a closed loop. Its signal is the
 * time of commits from the log append to the apply. That covers the CPU, disk and link of both
 * copies, so the congested resource need not be known.
 *
 * <p>At each tick in which {@link CommitTimes} finds them late, the CPU share of queries and the
 * rate of each {@link RateLimiter} are cut. At every other tick they grow. A node without commits
 * therefore leaves queries the whole machine, and floors let them finish under any load. See
 * journal/admission-control.md.
 *
 * <p>Confined to the event loop, except for {@link #getPauseNanos} and {@link #getCpuShare}.
 */
public final class AdmissionController {
  static final double MIN_CPU_SHARE = 0.15;

  private static final long DUTY_PERIOD_NANOS = Duration.ofMillis(4).toNanos();
  private static final long FAILOVER_PAUSE_NANOS = Duration.ofMillis(120).toNanos();

  /** Keeps a series of failovers from stopping queries for long. */
  private static final long FAILOVER_PAUSE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** For this long after a query's last batch, commits may still be feeling its effects. */
  private static final long QUERY_EFFECT_NANOS = Duration.ofMillis(50).toNanos();

  private static final double DECREASE_FACTOR = 0.7;
  private static final double INCREASE_FACTOR = 1.08;

  private final Clock clock;

  private final AtomicLong periodStartNanos;

  private final List<RateLimiter> limiters = new CopyOnWriteArrayList<>();
  private final LoadRate loadRate;
  private final CommitTimes commitTimes;
  private final IdleReserve idleReserve;
  private volatile boolean hasRecentCommits;
  private volatile double cpuShare = 1;

  private volatile long failoverPauseEndNanos;

  /** Creates a controller that knows nothing of the machine. */
  public AdmissionController(Clock clock) {
    this(clock, () -> CpuTimes.UNKNOWN);
  }

  public AdmissionController(Clock clock, Supplier<CpuTimes> cpuTimesReader) {
    this.clock = clock;
    loadRate = new LoadRate(clock);
    long nowNanos = clock.getNanos();
    idleReserve = new IdleReserve(cpuTimesReader, nowNanos);
    commitTimes = new CommitTimes(nowNanos);
    periodStartNanos = new AtomicLong(nowNanos);
    failoverPauseEndNanos = nowNanos - FAILOVER_PAUSE_INTERVAL_NANOS;
  }

  /** Puts the ordinary reservations of {@code limiter} under this controller. */
  public void addLimiter(RateLimiter limiter) {
    limiters.add(limiter);
    limiter.setOrdinaryPause(this::getIdlePauseNanos);
  }

  /** Records how long a short transaction's log entry took to become durable and be applied. */
  public void recordCommit(long elapsedNanos) {
    commitTimes.recordCommit(elapsedNanos);
  }

  /**
   * Stops queries for a moment if the node has recent commits, since those that waited for the new
   * configuration now arrive at once. Their delay would show too late to help them.
   */
  public void recordConfigurationChange() {
    long nowNanos = clock.getNanos();
    if (commitTimes.hasRecentCommits()
        && nowNanos - failoverPauseEndNanos >= FAILOVER_PAUSE_INTERVAL_NANOS) {
      failoverPauseEndNanos = nowNanos + FAILOVER_PAUSE_NANOS;
    }
  }

  /** Reacts to the samples since the last call. It is called about every 10 ms. */
  public void adjustLimits() {
    long nowNanos = clock.getNanos();
    int commitCount = commitTimes.getCommitCount();
    boolean hadOtherWork =
        nowNanos - periodStartNanos.get() < QUERY_EFFECT_NANOS
            || limiters.stream().anyMatch(RateLimiter::hasOrdinaryTraffic);
    boolean areCommitsLate = commitTimes.finishTick(nowNanos, hadOtherWork);
    hasRecentCommits = commitTimes.hasRecentCommits();
    cpuShare = Math.clamp(cpuShare * chooseFactor(areCommitsLate), MIN_CPU_SHARE, 1);
    for (RateLimiter limiter : limiters) {
      limiter.scaleOrdinaryRate(chooseFactor(areCommitsLate));
    }
    loadRate.adjustLimit(commitCount, areCommitsLate);
  }

  /** Returns the share of time, up to 1, in which each thread of a query may run. */
  public double getCpuShare() {
    return cpuShare;
  }

  /**
   * Returns how long a thread must pause before its next batch. All threads pause together, or
   * enough of them would fill every core at any share. A period starts with the first call after
   * the previous one, so that a thread which a busy core wakes late still gets its share.
   */
  public long getPauseNanos() {
    long nowNanos = clock.getNanos();
    if (failoverPauseEndNanos - nowNanos > 0) {
      return failoverPauseEndNanos - nowNanos;
    }
    long idlePauseNanos = getIdlePauseNanos();
    if (idlePauseNanos > 0) {
      return idlePauseNanos;
    }
    long startNanos = periodStartNanos.get();
    long phaseNanos = nowNanos - startNanos;
    if (phaseNanos >= DUTY_PERIOD_NANOS) {
      periodStartNanos.compareAndSet(startNanos, nowNanos);
      return 0;
    }
    return (double) phaseNanos < cpuShare * (double) DUTY_PERIOD_NANOS
        ? 0
        : DUTY_PERIOD_NANOS - phaseNanos;
  }

  LoadRate getLoadRate() {
    return loadRate;
  }

  private long getIdlePauseNanos() {
    return hasRecentCommits ? idleReserve.getPauseNanos(clock.getNanos()) : 0;
  }

  private static double chooseFactor(boolean isLate) {
    return isLate ? DECREASE_FACTOR : INCREASE_FACTOR;
  }
}
