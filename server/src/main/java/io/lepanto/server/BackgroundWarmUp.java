package io.lepanto.server;

import io.lepanto.common.io.CompilerThreads;
import io.lepanto.common.memory.HeapAccount;
import io.lepanto.common.memory.HeapBudget;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Paces a {@link WarmUp} on a node that already serves. It counts as one statement in the node's
 * {@link HeapBudget}, pauses while clients run large statements, and leaves a share of the time
 * idle while any client is connected. See journal/compilation.md.
 */
final class BackgroundWarmUp implements WarmUpQueries.Pacer, AutoCloseable {
  private static final long RESERVED_BYTES = 96 << 20;

  /** Clients that pause the warm-up for this long have compiled what they need. */
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  /** Longer than the gaps between the statements of a script. */
  private static final Duration RESUME_DELAY = Duration.ofSeconds(3);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration COMPILER_TIMEOUT = Duration.ofSeconds(1);

  /** The idle time after a statement is this fraction of its time, with its compilations. */
  private static final int IDLE_DIVISOR = 4;

  private final HeapBudget budget;
  private final HeapAccount account;
  private final BooleanSupplier hasClients;
  private final long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
  private long statementStartNanos = System.nanoTime();
  private volatile boolean lacksMemory;

  BackgroundWarmUp(HeapBudget budget, BooleanSupplier hasClients) {
    this.budget = budget;
    this.hasClients = hasClients;
    account = budget.openAccount(Long.MAX_VALUE);
    account.addFailureListener(_ -> lacksMemory = true);
    account.addBytes(RESERVED_BYTES);
  }

  @Override
  public boolean awaitNextStatement() {
    // The compiler cannot be throttled, except by giving it no further work.
    CompilerThreads.awaitIdle(COMPILER_TIMEOUT);
    long nowNanos = System.nanoTime();
    long resumeNanos =
        nowNanos + (hasClients.getAsBoolean() ? nowNanos - statementStartNanos : 0) / IDLE_DIVISOR;
    for (; !lacksMemory && nowNanos - deadlineNanos < 0; nowNanos = System.nanoTime()) {
      if (budget.hasOtherLargeStatement(account)) {
        resumeNanos = nowNanos + RESUME_DELAY.toNanos();
      }
      if (nowNanos - resumeNanos >= 0) {
        statementStartNanos = nowNanos;
        return true;
      }
      LockSupport.parkNanos(Math.min(resumeNanos - nowNanos, POLL_INTERVAL.toNanos()));
    }
    return false;
  }

  @Override
  public void close() {
    account.close();
  }
}
