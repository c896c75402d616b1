package io.lepanto.server.pgwire;

import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when client sockets leave the event loop for another thread. That costs each request two
 * wake-ups, so it pays only once the event loop limits the rate. Confined to the event loop. See
 * journal/interactive-transactions.md.
 */
final class SocketOffloader {
  /** Longer than the backlog of a failover lasts. */
  static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  private static final double SATURATED_UTILIZATION = 0.75;

  private final LongSupplier cpuNanos;
  private final Supplier<EventLoopGroup> socketLoops;
  private long sampleStartNanos;
  private long sampleStartCpuNanos = -1;
  private boolean isSaturated;

  /** {@code socketLoops} returns the event loop itself on a node that has no other thread. */
  SocketOffloader(LongSupplier cpuNanos, Supplier<EventLoopGroup> socketLoops) {
    this.cpuNanos = cpuNanos;
    this.socketLoops = socketLoops;
  }

  /** Returns the group to which an active client's socket should move, if any. */
  @Nullable EventLoopGroup findTarget(long nowNanos) {
    long elapsedNanos = nowNanos - sampleStartNanos;
    if (sampleStartCpuNanos < 0 || elapsedNanos >= SAMPLE_INTERVAL.toNanos()) {
      long usedNanos = cpuNanos.getAsLong();
      isSaturated =
          sampleStartCpuNanos >= 0
              && (double) (usedNanos - sampleStartCpuNanos)
                  > SATURATED_UTILIZATION * (double) elapsedNanos;
      sampleStartNanos = nowNanos;
      sampleStartCpuNanos = usedNanos;
    }
    EventLoopGroup target = isSaturated ? socketLoops.get() : null;
    return target == null || target.next().inEventLoop() ? null : target;
  }
}
