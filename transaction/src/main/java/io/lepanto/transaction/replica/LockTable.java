package io.lepanto.transaction.replica;

import io.lepanto.transaction.LockMode;
import io.lepanto.transaction.protocol.KeySpan;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The locks of one fragment, indexed for conflict searches. Each mode has its own index, so a
 * shared request never visits the other holders of a row that every transaction reads.
 */
final class LockTable {
  private final Index sharedLocks = new Index();
  private final Index exclusiveLocks = new Index();

  void addLock(Lock lock) {
    getIndex(lock.mode).addLock(lock);
  }

  void removeLock(Lock lock) {
    getIndex(lock.mode).removeLock(lock);
  }

  /** Returns the other owners of conflicting locks, and of conflicting older requests. */
  List<Participant> findRivals(Participant requester, KeySpan span, LockMode mode) {
    List<Participant> rivals = new ArrayList<>(0);
    exclusiveLocks.collectRivals(requester, span, rivals);
    if (mode == LockMode.EXCLUSIVE) {
      sharedLocks.collectRivals(requester, span, rivals);
    }
    return rivals;
  }

  /** Returns the other owners of exclusive locks, and of older requests for them. */
  List<Participant> findWriters(Participant requester, KeySpan span) {
    return findRivals(requester, span, LockMode.SHARED);
  }

  private Index getIndex(LockMode mode) {
    return mode == LockMode.SHARED ? sharedLocks : exclusiveLocks;
  }

  private static final class Index {
    private final Map<KeySpan, List<Lock>> keyLocks = new LinkedHashMap<>();
    private final List<Lock> rangeLocks = new ArrayList<>();

    void addLock(Lock lock) {
      if (lock.span.high() == null) {
        keyLocks.computeIfAbsent(lock.span, _ -> new ArrayList<>(1)).add(lock);
      } else {
        rangeLocks.add(lock);
      }
    }

    void removeLock(Lock lock) {
      if (lock.span.high() != null) {
        rangeLocks.remove(lock);
        return;
      }
      List<Lock> locks = Objects.requireNonNull(keyLocks.get(lock.span));
      locks.remove(lock);
      if (locks.isEmpty()) {
        keyLocks.remove(lock.span);
      }
    }

    void collectRivals(Participant requester, KeySpan span, List<Participant> rivals) {
      collectOwners(requester, span, rangeLocks, rivals);
      if (span.high() == null) {
        collectOwners(requester, span, keyLocks.getOrDefault(span, List.of()), rivals);
        return;
      }
      keyLocks.forEach(
          (key, locks) -> {
            if (key.overlaps(span)) {
              collectOwners(requester, span, locks, rivals);
            }
          });
    }

    private static void collectOwners(
        Participant requester, KeySpan span, List<Lock> locks, List<Participant> rivals) {
      for (int index = 0; index < locks.size(); index++) {
        Lock lock = locks.get(index);
        if (!lock.owner.equals(requester)
            && (lock.isGranted || lock.owner.isOlderThan(requester))
            && lock.span.overlaps(span)) {
          rivals.add(lock.owner);
        }
      }
    }
  }
}
