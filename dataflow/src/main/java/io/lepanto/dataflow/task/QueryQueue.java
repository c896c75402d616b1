package io.lepanto.dataflow.task;

import io.lepanto.common.io.Clock;
import java.time.Duration;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Lets a node run only its oldest few large queries, first come first served, so that each gets
 * enough memory. All nodes order queries alike, by their start on the gateway. The oldest therefore
 * runs everywhere, and the queue needs no message and cannot deadlock.
 *
 * <p>A query waits only after it has processed {@link #UNQUEUED_BATCH_COUNT} batches here, so small
 * ones never do. One that is blocked, as on a client that reads slowly, keeps nobody waiting after
 * {@link #IDLE_TIMEOUT}. Both exceptions add running queries, so a query that lacks memory waits
 * from its next batch, and for {@link #LOW_MEMORY_IDLE_TIMEOUT}. Thread-safe. See
 * journal/query-queue.md.
 */
public final class QueryQueue {
  static final int RUNNING_QUERY_LIMIT = 4;

  /** One long query must not keep all others waiting, however small the heap. */
  private static final int MIN_RUNNING_QUERY_COUNT = 2;

  /** Three times the vectors and buffers of a driver, which cannot spill. */
  private static final long BUDGET_BYTES_PER_DRIVER = 8 << 20;

  static final int UNQUEUED_BATCH_COUNT = 256;
  static final Duration IDLE_TIMEOUT = Duration.ofSeconds(1);
  static final Duration LOW_MEMORY_IDLE_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  private final Clock clock;
  private final int runningQueryCount;
  private final NavigableSet<Entry> entries =
      new ConcurrentSkipListSet<>(
          Comparator.<Entry>comparingLong(entry -> entry.startMicros)
              .thenComparingLong(entry -> entry.queryId));

  /** Creates the queue of a node whose statements share {@code budgetBytes}. */
  public QueryQueue(Clock clock, long budgetBytes, int driverCount) {
    this.clock = clock;
    runningQueryCount =
        Math.clamp(
            budgetBytes / (driverCount * BUDGET_BYTES_PER_DRIVER),
            MIN_RUNNING_QUERY_COUNT,
            RUNNING_QUERY_LIMIT);
  }

  /**
   * Adds a query that reached its gateway at {@code startMicros}.
   *
   * @param lacksMemory tells whether the query adds to a lack of memory on this node
   */
  public Entry addQuery(long startMicros, long queryId, BooleanSupplier lacksMemory) {
    Entry entry = new Entry(startMicros, queryId, lacksMemory, false);
    entries.add(entry);
    return entry;
  }

  /** Returns an entry that never waits and keeps nobody waiting. */
  public Entry createExemptEntry(long queryId) {
    return new Entry(0, queryId, () -> false, true);
  }

  /** One query's position, shared by its drivers. */
  public final class Entry implements AutoCloseable {
    private final long startMicros;
    private final long queryId;
    private final BooleanSupplier lacksMemory;
    private final AtomicInteger batchCount = new AtomicInteger();
    private volatile boolean isAdmitted;
    private volatile boolean isQueued;
    private volatile long lastActiveNanos = clock.getNanos();

    private Entry(long startMicros, long queryId, BooleanSupplier lacksMemory, boolean isAdmitted) {
      this.startMicros = startMicros;
      this.queryId = queryId;
      this.lacksMemory = lacksMemory;
      this.isAdmitted = isAdmitted;
    }

    /** Blocks until the next batch may run, or until {@code abortCheck} throws. */
    void awaitTurn(Runnable abortCheck) {
      while (!tryStartBatch()) {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        abortCheck.run();
      }
    }

    /** Returns whether the next batch may run now. Once admitted, a query never waits again. */
    boolean tryStartBatch() {
      long nowNanos = clock.getNanos();
      if (nowNanos - lastActiveNanos > POLL_INTERVAL.toNanos()) {
        lastActiveNanos = nowNanos;
      }
      if (isAdmitted) {
        return true;
      }
      boolean isMemoryLow = lacksMemory.getAsBoolean();
      if (batchCount.incrementAndGet() <= UNQUEUED_BATCH_COUNT && !isMemoryLow && !isQueued) {
        return true;
      }
      isQueued = true;
      long timeoutNanos = (isMemoryLow ? LOW_MEMORY_IDLE_TIMEOUT : IDLE_TIMEOUT).toNanos();
      long olderCount =
          entries.headSet(this).stream()
              .filter(older -> nowNanos - older.lastActiveNanos <= timeoutNanos)
              .limit(runningQueryCount)
              .count();
      if (olderCount < runningQueryCount) {
        isAdmitted = true;
      }
      return isAdmitted;
    }

    boolean isWaiting() {
      return isQueued && !isAdmitted;
    }

    @Override
    public void close() {
      entries.remove(this);
    }
  }
}
