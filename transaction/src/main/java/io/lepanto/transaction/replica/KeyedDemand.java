package io.lepanto.transaction.replica;

import io.lepanto.transaction.protocol.Scheduler;
import java.time.Duration;

/** Tells whether a primary has had keyed requests lately, whose clients need a fast failover. */
final class KeyedDemand {
  private static final Duration MEMORY = Duration.ofMinutes(1);

  /** Fewer reads than this may be those of the catalog, with which any statement is planned. */
  private static final int MIN_READ_COUNT = 32;

  private final Scheduler scheduler;
  private boolean hasNewCommit;
  private int readCount;
  private long lastDemandNanos;

  KeyedDemand(Scheduler scheduler) {
    this.scheduler = scheduler;
    lastDemandNanos = scheduler.getNanos() - MEMORY.toNanos();
  }

  void recordCommit() {
    hasNewCommit = true;
  }

  void recordRead() {
    readCount++;
  }

  /** Polled regularly, so that a request need not read the clock. */
  boolean isIdle() {
    if (hasNewCommit || readCount >= MIN_READ_COUNT) {
      hasNewCommit = false;
      readCount = 0;
      lastDemandNanos = scheduler.getNanos();
    }
    return scheduler.hasElapsed(lastDemandNanos, MEMORY);
  }
}
