package io.lepanto.session;

import io.lepanto.catalog.AdvisoryLocks;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** The advisory locks of a session. Confined to the event loop. */
final class SessionLocks {
  private static final int MAX_LOCK_COUNT = 1000;

  private static final class HeldLock {
    final AdvisoryLocks.Claim claim;

    /** The acquisitions that pg_advisory_unlock has yet to undo. */
    long sessionCount;

    boolean isHeldByTransaction;

    HeldLock(AdvisoryLocks.Claim claim) {
      this.claim = claim;
    }
  }

  private final AdvisoryLocks service;
  private final ReplayLog replayLog;
  private final Map<String, HeldLock> locksByKey = new HashMap<>();

  SessionLocks(AdvisoryLocks service, ReplayLog replayLog) {
    this.service = service;
    this.replayLog = replayLog;
  }

  /** A lock that is granted after {@code isRequested} has become false is released at once. */
  CompletableFuture<Boolean> tryAcquire(
      String key, boolean isTransactional, BooleanSupplier isRequested) {
    HeldLock held = locksByKey.get(key);
    if (held != null) {
      addHold(held, isTransactional);
      return CompletableFuture.completedFuture(true);
    } else if (locksByKey.size() >= MAX_LOCK_COUNT) {
      throw new DatabaseException(
          SqlState.OUT_OF_MEMORY,
          "a session can hold at most %d advisory locks".formatted(MAX_LOCK_COUNT));
    }
    return service
        .tryAcquire(key)
        .thenApply(
            claim -> {
              if (claim.isEmpty() || !isRequested.getAsBoolean()) {
                claim.ifPresent(service::releaseClaim);
                return false;
              }
              addHold(new HeldLock(claim.get()), isTransactional);
              return true;
            });
  }

  /** Undoes one acquisition, and returns whether there was one. */
  boolean releaseSessionLock(String key) {
    HeldLock held = locksByKey.get(key);
    if (held == null || held.sessionCount == 0) {
      return false;
    }
    replayLog.preventRetry();
    held.sessionCount--;
    releaseUnusedLocks();
    return true;
  }

  void releaseSessionLocks() {
    replayLog.preventRetry();
    locksByKey.values().forEach(held -> held.sessionCount = 0);
    releaseUnusedLocks();
  }

  void releaseTransactionLocks() {
    locksByKey.values().forEach(held -> held.isHeldByTransaction = false);
    releaseUnusedLocks();
  }

  private void addHold(HeldLock held, boolean isTransactional) {
    locksByKey.put(held.claim.key(), held);
    if (isTransactional) {
      held.isHeldByTransaction = true;
    } else {
      held.sessionCount++;
      replayLog.preventRetry(); // A rollback does not undo the acquisition.
    }
  }

  private void releaseUnusedLocks() {
    for (HeldLock held : List.copyOf(locksByKey.values())) {
      if (held.sessionCount == 0 && !held.isHeldByTransaction) {
        locksByKey.remove(held.claim.key());
        service.releaseClaim(held.claim);
      }
    }
  }
}
