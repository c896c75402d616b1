package io.lepanto.common.memory;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The heap that all statements of a node share. The rest of the heap is out of their reach.
 *
 * <p>A reservation beyond the limit starts a <em>shortage</em>, during which every statement that
 * is not small waits at its next reservation. The garbage is collected first. If that does not end
 * the shortage, the largest statements fail with 53200. Thread-safe. See journal/memory-budget.md.
 */
public final class HeapBudget {
  /** A statement of up to this size need not wait while the budget's margin lasts. */
  static final long SMALL_STATEMENT_BYTES = 1 << 20;

  /** The margin above the limit is this fraction of it. */
  private static final int MARGIN_DIVISOR = 16;

  /** Statements fail until this fraction is free, so that one shortage does not follow another. */
  private static final int FREED_DIVISOR = 8;

  /** The old generation is checked whenever this fraction has been reserved or released. */
  private static final int CHECK_DIVISOR = 64;

  /** Bounds the wait for a failed statement that is slow to end. */
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(30);

  private record Usage(HeapAccount account, long usedBytes, long unspillableBytes) {}

  private record Shortage(long number, CompletableFuture<Void> collection) {}

  private final long limitBytes;
  private final Set<HeapAccount> accounts = ConcurrentHashMap.newKeySet();
  private final HeapAccount sessionAccount;
  private final AtomicLong usedBytes = new AtomicLong();

  /** The part of the used bytes that has been requested and not yet granted. */
  private final AtomicLong pendingBytes = new AtomicLong();

  private final AtomicLong survivingBytes = new AtomicLong();
  private final AtomicLong shortageCount = new AtomicLong();
  private final AtomicLong uncheckedBytes = new AtomicLong();
  private final OldGenerationMonitor oldGeneration =
      new OldGenerationMonitor(
          Runtime.getRuntime().maxMemory(),
          GarbageCollector::measureOldBytes,
          GarbageCollector::requestCollection);
  private volatile long observedPauseCount;
  private volatile @Nullable Shortage shortage;

  public HeapBudget(long limitBytes) {
    this.limitBytes = limitBytes;
    sessionAccount =
        new HeapAccount(
            this, "the node's limit for unread results and prepared statements", limitBytes / 2);
  }

  /** Opens the account of a statement that fails if it needs over {@code statementLimitBytes}. */
  public HeapAccount openAccount(long statementLimitBytes) {
    HeapAccount account = new HeapAccount(this, "query_memory_limit", statementLimitBytes);
    accounts.add(account);
    return account;
  }

  /** Returns the account of what sessions hold between statements. It never fails as a whole. */
  public HeapAccount getSessionAccount() {
    return sessionAccount;
  }

  /** Runs {@code body}, which an interrupt must stop, with an account of its own. */
  public <T> T callWithAccount(Supplier<T> body) {
    try (HeapAccount account = openAccount(Long.MAX_VALUE);
        ThreadInterrupter interrupter = new ThreadInterrupter()) {
      account.addFailureListener(interrupter::interruptThread);
      try {
        return AllocationMeter.callMetered(account, body);
      } catch (DatabaseException failure) {
        throw interrupter.replaceFailure(failure);
      }
    }
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  /** Returns the bytes of all accounts, with the garbage that has not been collected. */
  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** Returns the bytes whose owners have survived a collection. */
  public long getSurvivingBytes() {
    return survivingBytes.get();
  }

  /** Returns whether a statement other than that of {@code ownAccount} is not small. */
  public boolean hasOtherLargeStatement(HeapAccount ownAccount) {
    return accounts.stream()
        .anyMatch(
            account ->
                !account.equals(ownAccount) && account.getUsedBytes() > SMALL_STATEMENT_BYTES);
  }

  public long getShortageCount() {
    return shortageCount.get();
  }

  /** Releases the bytes of the owners that have been collected since the last call. */
  public void releaseCollectedBytes() {
    long pauseCount = GarbageCollector.countPauses();
    if (pauseCount > observedPauseCount) {
      synchronized (this) {
        if (pauseCount > observedPauseCount) {
          accounts.forEach(HeapAccount::releaseCollectedBytes);
          sessionAccount.releaseCollectedBytes();
          observedPauseCount = pauseCount;
        }
      }
    }
  }

  void addUsedBytes(long deltaBytes) {
    long reservedBytes = usedBytes.addAndGet(deltaBytes);
    if (uncheckedBytes.addAndGet(Math.abs(deltaBytes)) > limitBytes / CHECK_DIVISOR) {
      uncheckedBytes.set(0);
      oldGeneration.collectIfNeeded(reservedBytes);
    }
  }

  void addPendingBytes(long deltaBytes) {
    pendingBytes.addAndGet(deltaBytes);
  }

  void addSurvivingBytes(long deltaBytes) {
    survivingBytes.addAndGet(deltaBytes);
  }

  void removeAccount(HeapAccount account) {
    accounts.remove(account);
  }

  void checkRequestSize(long byteCount) {
    if (byteCount > limitBytes) {
      throw createExhaustionError(byteCount);
    }
  }

  boolean hasRoomWithMargin(long byteCount) {
    return getUsedBytes() - pendingBytes.get() + byteCount - limitBytes
        <= limitBytes / MARGIN_DIVISOR;
  }

  /** Returns once the bytes that {@code account} has just added fit. */
  void awaitRoom(HeapAccount account) {
    while (oldGeneration.isHeapNearlyFull() && account.getUsedBytes() > SMALL_STATEMENT_BYTES) {
      account.awaitNextPoll();
    }
    if ((shortage == null && getUsedBytes() <= limitBytes)
        || (account.getUsedBytes() <= SMALL_STATEMENT_BYTES && hasRoomWithMargin(0))) {
      return;
    }
    long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
    for (Shortage awaited = joinShortage(); awaited != null && !tryEndShortage(awaited); ) {
      account.awaitNextPoll();
      if (System.nanoTime() - deadlineNanos > 0) {
        throw createExhaustionError(account.getUsedBytes());
      }
    }
  }

  DatabaseException createExhaustionError(long statementBytes) {
    return new DatabaseException(
            SqlState.OUT_OF_MEMORY,
            "out of memory for statements: statementBytes=%d, nodeUsedBytes=%d, nodeLimitBytes=%d"
                .formatted(statementBytes, getUsedBytes(), limitBytes))
        .withField(
            ErrorField.HINT,
            "Use smaller values or fewer expressions, run fewer statements at once, or raise"
                + " memory_mb.");
  }

  /** Returns the current or a new shortage, or null if there is room. */
  private synchronized @Nullable Shortage joinShortage() {
    if (shortage == null && getUsedBytes() > limitBytes) {
      shortage =
          new Shortage(shortageCount.incrementAndGet(), GarbageCollector.requestCollection());
    }
    return shortage;
  }

  private synchronized boolean tryEndShortage(Shortage awaited) {
    if (!awaited.equals(shortage)) {
      return true;
    }
    boolean isCollected = awaited.collection().isDone();
    releaseCollectedBytes();
    if (getUsedBytes() <= limitBytes) {
      shortage = null;
      return true;
    }
    if (isCollected) {
      failLargestStatements();
    }
    return false;
  }

  /** A statement with much memory that cannot spill fails before one whose operators are large. */
  private void failLargestStatements() {
    long freedBytes = limitBytes / FREED_DIVISOR;
    List<Usage> usages =
        accounts.stream()
            .filter(account -> !account.hasFailed())
            .map(
                account ->
                    new Usage(account, account.getUsedBytes(), account.getUnspillableBytes()))
            .sorted(
                Comparator.comparing((Usage usage) -> usage.unspillableBytes() > freedBytes)
                    .thenComparingLong(Usage::usedBytes)
                    .reversed())
            .toList();
    long remainingBytes =
        sessionAccount.getUsedBytes() + usages.stream().mapToLong(Usage::usedBytes).sum();
    if (remainingBytes <= limitBytes) {
      return; // The statements that have already failed will free enough.
    }
    for (Usage usage : usages) {
      if (remainingBytes > limitBytes - freedBytes && usage.usedBytes() > 0) {
        usage.account().failStatement(createExhaustionError(usage.usedBytes()));
        remainingBytes -= usage.usedBytes();
      }
    }
  }
}
