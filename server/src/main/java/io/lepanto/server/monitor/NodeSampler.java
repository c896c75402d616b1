package io.lepanto.server.monitor;

import com.sun.management.OperatingSystemMXBean;
import io.lepanto.catalog.monitor.LatencyHistogram;
import io.lepanto.catalog.monitor.NodeSample;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.io.RateLimiter;
import io.lepanto.replication.ReplicationService;
import io.lepanto.session.SessionManager;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/** Turns the counters of a node into rates once a second, on a thread of its own. */
public final class NodeSampler implements AutoCloseable {
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  private record Counters(
      long nanos, long cpuNanos, long diskBytes, long networkBytes, long[] commitCounts) {}

  private record Interval(Counters start, Counters end) {
    double computeRate(ToLongFunction<Counters> counter) {
      long elapsedNanos = Math.max(1, end.nanos() - start.nanos());
      return (double) (counter.applyAsLong(end) - counter.applyAsLong(start))
          * 1e9
          / (double) elapsedNanos;
    }
  }

  private final NodeEnvironment environment;
  private final SessionManager sessions;
  private final ReplicationService replication;
  private final RateLimiter diskLimiter;
  private final RateLimiter sendLimiter;
  private final long startNanos;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("sampler").daemon().factory());
  private volatile Interval lastInterval;

  /** Starts sampling. The limiters count the bytes that pass them. */
  public NodeSampler(
      NodeEnvironment environment,
      SessionManager sessions,
      ReplicationService replication,
      RateLimiter diskLimiter,
      RateLimiter sendLimiter) {
    this.environment = environment;
    this.sessions = sessions;
    this.replication = replication;
    this.diskLimiter = diskLimiter;
    this.sendLimiter = sendLimiter;
    Counters counters = readCounters();
    startNanos = counters.nanos();
    lastInterval = new Interval(counters, counters);
    timer.scheduleWithFixedDelay(
        () -> lastInterval = new Interval(lastInterval.end(), readCounters()),
        1,
        1,
        TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  NodeSample getSample() {
    Interval interval = lastInterval;
    long[] commitCounts = new long[LatencyHistogram.BUCKET_COUNT];
    Arrays.setAll(
        commitCounts,
        bucket -> interval.end().commitCounts()[bucket] - interval.start().commitCounts()[bucket]);
    return new NodeSample(
        sessions.isServing(),
        TimeUnit.NANOSECONDS.toSeconds(interval.end().nanos() - startNanos),
        sessions.getSessionCount(),
        Math.min(
            1,
            interval.computeRate(Counters::cpuNanos)
                / 1e9
                / Runtime.getRuntime().availableProcessors()),
        environment.admission().getCpuShare(),
        interval.computeRate(counters -> Arrays.stream(counters.commitCounts()).sum()),
        commitCounts,
        (long) interval.computeRate(Counters::diskBytes),
        (long) interval.computeRate(Counters::networkBytes),
        environment.disk().getAvailableBytes(),
        replication.getReplicaStatuses());
  }

  private Counters readCounters() {
    return new Counters(
        environment.clock().getNanos(),
        SYSTEM.getProcessCpuTime(),
        diskLimiter.getReservedBytes(),
        sendLimiter.getReservedBytes(),
        sessions.getMetrics().getCommitLatencies().copyCounts());
  }
}
