package io.lepanto.server;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * Times a phase of the {@link WarmUp}. Compilation needs CPU time, so the timer runs slower while
 * this process gets less than one core, as when many nodes start on one machine. See
 * journal/shared-machine.md.
 */
final class WarmUpTimer {
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  /** Bounds the start-up time. A node that is too small for the whole warm-up starts quickly. */
  private static final int MAX_SLOWDOWN =
      WarmUpScope.ALL.limitToHeap(Runtime.getRuntime().maxMemory() >> 20) == WarmUpScope.ALL
          ? 3
          : 1;

  private final long startNanos = System.nanoTime();
  private final long startCpuNanos = SYSTEM.getProcessCpuTime();

  long getWallMillis() {
    return Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
  }

  boolean hasElapsed(Duration duration) {
    long wallNanos = System.nanoTime() - startNanos;
    long cpuNanos = SYSTEM.getProcessCpuTime() - startCpuNanos;
    return Math.clamp(cpuNanos, wallNanos / MAX_SLOWDOWN, wallNanos) >= duration.toNanos();
  }
}
