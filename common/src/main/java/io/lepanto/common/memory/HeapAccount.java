package io.lepanto.common.memory;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * The part of a {@link HeapBudget} that one statement holds. Bytes are either released by their
 * user, or belong to an owner and are released when the garbage collector finds it unreachable.
 * Closing the account releases both kinds. Thread-safe.
 */
public final class HeapAccount implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  /** How long the limit is not checked again after garbage alone has exceeded it. */
  private static final Duration LIMIT_CHECK_INTERVAL = Duration.ofSeconds(1);

  private static final class Charge extends WeakReference<Object> {
    private final long byteCount;

    Charge(Object owner, long byteCount) {
      super(owner);
      this.byteCount = byteCount;
    }
  }

  private final HeapBudget budget;
  private final String limitName;
  private final long limitBytes;
  private final List<Charge> charges = new ArrayList<>();
  private final CompletableFuture<DatabaseException> failure = new CompletableFuture<>();
  private volatile long nextLimitCheckNanos = System.nanoTime();
  private volatile long operatorBytes;
  private long usedBytes;
  private long ownedBytes;
  private long survivingBytes;
  private boolean isClosed;

  HeapAccount(HeapBudget budget, String limitName, long limitBytes) {
    this.budget = budget;
    this.limitName = limitName;
    this.limitBytes = limitBytes;
  }

  /** Reserves memory that the caller releases. It may block, or fail with 53200. */
  public void reserveBytes(long byteCount) {
    budget.checkRequestSize(byteCount);
    budget.releaseCollectedBytes();
    budget.addPendingBytes(byteCount);
    addBytes(byteCount);
    try {
      checkLimit();
      budget.awaitRoom(this);
    } catch (DatabaseException refusal) {
      addBytes(-byteCount);
      throw refusal;
    } finally {
      budget.addPendingBytes(-byteCount);
    }
  }

  /** Like {@link #reserveBytes} for a thread that must not block: it fails instead. */
  public void reserveWithoutWait(long byteCount) {
    budget.releaseCollectedBytes();
    long requiredBytes = getUnownedBytes() + byteCount;
    if (requiredBytes > limitBytes || !budget.hasRoomWithMargin(byteCount)) {
      var _ = GarbageCollector.requestCollection(); // So that garbage does not fail the next one.
      throw requiredBytes > limitBytes
          ? createLimitError(requiredBytes)
          : budget.createExhaustionError(requiredBytes);
    }
    addBytes(byteCount);
  }

  /** Changes the used bytes without any check. A negative {@code deltaBytes} releases memory. */
  public synchronized void addBytes(long deltaBytes) {
    if (!isClosed) {
      usedBytes += deltaBytes;
      budget.addUsedBytes(deltaBytes);
    }
  }

  public synchronized long getUsedBytes() {
    return usedBytes;
  }

  /** Returns whether this statement is not small, and over half of the budget is used. */
  public boolean isLargeInBusyBudget() {
    return budget.getUsedBytes() > budget.getLimitBytes() / 2
        && getUsedBytes() > HeapBudget.SMALL_STATEMENT_BYTES;
  }

  /** Declares how many of the used bytes are the reservations of operators. */
  public void setOperatorBytes(long byteCount) {
    operatorBytes = byteCount;
  }

  /** Ends every wait for memory, and calls the failure listeners. Only the first cause is kept. */
  public void failStatement(DatabaseException cause) {
    failure.complete(cause);
  }

  /** Sets what stops the statement, on a thread of its own, after {@link #failStatement}. */
  public void addFailureListener(Consumer<DatabaseException> listener) {
    var _ = failure.thenAcceptAsync(listener, Thread::startVirtualThread);
  }

  @Override
  public synchronized void close() {
    addBytes(-usedBytes);
    isClosed = true;
    charges.clear();
    releaseCollectedBytes();
    budget.removeAccount(this);
  }

  HeapBudget getBudget() {
    return budget;
  }

  long getUnspillableBytes() {
    return getUsedBytes() - operatorBytes;
  }

  boolean hasFailed() {
    return failure.isDone();
  }

  private synchronized long getUnownedBytes() {
    return usedBytes - ownedBytes;
  }

  void reserveForOwner(Object owner, long byteCount) {
    reserveBytes(byteCount);
    assignOwner(owner, byteCount);
  }

  /** Releases {@code byteCount} reserved bytes once {@code owner} is unreachable. */
  public synchronized void assignOwner(Object owner, long byteCount) {
    if (!isClosed) {
      charges.add(new Charge(owner, byteCount));
      ownedBytes += byteCount;
    }
  }

  synchronized void releaseCollectedBytes() {
    charges.removeIf(charge -> charge.refersTo(null));
    long remainingBytes = 0;
    for (Charge charge : charges) {
      remainingBytes += charge.byteCount;
    }
    addBytes(remainingBytes - ownedBytes);
    budget.addSurvivingBytes(remainingBytes - survivingBytes);
    ownedBytes = remainingBytes;
    survivingBytes = remainingBytes;
  }

  /** Blocks briefly, and throws if the statement has been stopped. */
  void awaitNextPoll() {
    LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    if (failure.isDone()) {
      throw failure.join();
    } else if (Thread.currentThread().isInterrupted()) {
      throw new DatabaseException(
          SqlState.QUERY_CANCELED, "canceling statement that waits for memory");
    }
  }

  /** Fails if the limit is still exceeded without the garbage. */
  private void checkLimit() {
    long excessBytes = getUsedBytes() - limitBytes;
    if (excessBytes <= 0
        || (excessBytes < limitBytes && System.nanoTime() - nextLimitCheckNanos < 0)) {
      return;
    }
    CompletableFuture<Void> collection = GarbageCollector.requestCollection();
    for (boolean isCollected = false; getUsedBytes() > limitBytes; ) {
      if (isCollected || getUnownedBytes() > limitBytes) {
        throw createLimitError(getUsedBytes());
      }
      awaitNextPoll();
      isCollected = collection.isDone();
      budget.releaseCollectedBytes();
    }
    nextLimitCheckNanos = System.nanoTime() + LIMIT_CHECK_INTERVAL.toNanos();
  }

  private DatabaseException createLimitError(long requiredBytes) {
    return new DatabaseException(
        SqlState.OUT_OF_MEMORY,
        "out of memory: %s is exceeded: requiredBytes=%d, limitBytes=%d"
            .formatted(limitName, requiredBytes, limitBytes));
  }
}
