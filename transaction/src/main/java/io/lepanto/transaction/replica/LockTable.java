package io.lepanto.transaction.replica;

import io.lepanto.transaction.LockMode;
import io.lepanto.transaction.protocol.KeySpan;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The locks of one fragment, indexed for conflict searches. Each mode has its own lists, so a
 * shared request never visits the other holders of a row that every transaction reads. The lists of
 * single keys are linked through the locks, so that a release takes constant time.
 */
final class LockTable {
  private final Map<KeySpan, KeyLocks> locksByKey = new LinkedHashMap<>();
  private final List<Lock> sharedRangeLocks = new ArrayList<>();
  private final List<Lock> exclusiveRangeLocks = new ArrayList<>();

  /** The newest lock of each mode on one key. At least one exists. */
  static final class KeyLocks {
    private @Nullable Lock firstShared;
    private @Nullable Lock firstExclusive;

    private @Nullable Lock getFirst(LockMode mode) {
      return mode == LockMode.SHARED ? firstShared : firstExclusive;
    }

    private void setFirst(LockMode mode, @Nullable Lock lock) {
      if (mode == LockMode.SHARED) {
        firstShared = lock;
      } else {
        firstExclusive = lock;
      }
    }
  }

  void addLock(Lock lock) {
    if (lock.span.high() != null) {
      getRangeLocks(lock.mode).add(lock);
      return;
    }
    KeyLocks keyLocks = locksByKey.computeIfAbsent(lock.span, _ -> new KeyLocks());
    lock.keyLocks = keyLocks;
    lock.next = keyLocks.getFirst(lock.mode);
    if (lock.next != null) {
      lock.next.previous = lock;
    }
    keyLocks.setFirst(lock.mode, lock);
  }

  void removeLock(Lock lock) {
    KeyLocks keyLocks = lock.keyLocks;
    if (keyLocks == null) {
      getRangeLocks(lock.mode).remove(lock);
      return;
    }
    if (lock.next != null) {
      lock.next.previous = lock.previous;
    }
    if (lock.previous != null) {
      lock.previous.next = lock.next;
    } else {
      keyLocks.setFirst(lock.mode, lock.next);
    }
    // A released lock in the old generation would otherwise keep all later ones reachable.
    lock.previous = null;
    lock.next = null;
    if (keyLocks.firstShared == null && keyLocks.firstExclusive == null) {
      locksByKey.remove(lock.span);
    }
  }

  /** Returns the other owners of conflicting locks, and of conflicting older requests. */
  List<Participant> findRivals(Participant requester, KeySpan span, LockMode mode) {
    List<Participant> rivals = new ArrayList<>();
    collectRivals(requester, span, LockMode.EXCLUSIVE, rivals);
    if (mode == LockMode.EXCLUSIVE) {
      collectRivals(requester, span, LockMode.SHARED, rivals);
    }
    return rivals;
  }

  /** Returns the other owners of exclusive locks, and of older requests for them. */
  List<Participant> findWriters(Participant requester, KeySpan span) {
    return findRivals(requester, span, LockMode.SHARED);
  }

  private List<Lock> getRangeLocks(LockMode mode) {
    return mode == LockMode.SHARED ? sharedRangeLocks : exclusiveRangeLocks;
  }

  private void collectRivals(
      Participant requester, KeySpan span, LockMode heldMode, List<Participant> rivals) {
    List<Lock> rangeLocks = getRangeLocks(heldMode);
    collectOwners(requester, span, rangeLocks, rivals);
    if (span.high() == null) {
      KeyLocks keyLocks = locksByKey.get(span);
      if (keyLocks != null) {
        collectKeyOwners(requester, keyLocks.getFirst(heldMode), rivals);
      }
      return;
    }
    locksByKey.forEach(
        (key, keyLocks) -> {
          if (key.overlaps(span)) {
            collectKeyOwners(requester, keyLocks.getFirst(heldMode), rivals);
          }
        });
  }

  private static void collectOwners(
      Participant requester, KeySpan span, List<Lock> locks, List<Participant> rivals) {
    for (int index = 0; index < locks.size(); index++) {
      Lock lock = locks.get(index);
      if (isRival(requester, lock) && lock.span.overlaps(span)) {
        rivals.add(lock.owner);
      }
    }
  }

  private static void collectKeyOwners(
      Participant requester, @Nullable Lock first, List<Participant> rivals) {
    for (Lock lock = first; lock != null; lock = lock.next) {
      if (isRival(requester, lock)) {
        rivals.add(lock.owner);
      }
    }
  }

  private static boolean isRival(Participant requester, Lock lock) {
    return !lock.owner.equals(requester) && (lock.isGranted || lock.owner.isOlderThan(requester));
  }
}
