package io.lepanto.transaction.replica;

import io.lepanto.transaction.LockMode;
import io.lepanto.transaction.protocol.KeySpan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The locks of one fragment, indexed for conflict searches. Each mode has its own lists, so a
 * shared request never visits the other holders of a row that every transaction reads. The lists
 * are linked through the locks, so that a release takes constant time.
 */
final class LockTable {
  /** Only tables that have locks. */
  private final Map<Long, TableLocks> tables = new HashMap<>();

  private static final class TableLocks {
    final Map<KeySpan, KeyLocks> locksByKey = new LinkedHashMap<>();
    final KeyLocks rangeLocks = new KeyLocks();
  }

  /** The newest lock of each mode on one key, or on the ranges of one table. */
  static final class KeyLocks {
    private @Nullable Lock firstShared;
    private @Nullable Lock firstExclusive;

    private @Nullable Lock getFirst(LockMode mode) {
      return mode == LockMode.SHARED ? firstShared : firstExclusive;
    }

    private boolean isEmpty() {
      return firstShared == null && firstExclusive == null;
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
    TableLocks table = tables.computeIfAbsent(lock.span.tableId(), _ -> new TableLocks());
    KeyLocks keyLocks =
        lock.span.high() == null
            ? table.locksByKey.computeIfAbsent(lock.span, _ -> new KeyLocks())
            : table.rangeLocks;
    lock.keyLocks = keyLocks;
    lock.next = keyLocks.getFirst(lock.mode);
    if (lock.next != null) {
      lock.next.previous = lock;
    }
    keyLocks.setFirst(lock.mode, lock);
  }

  void removeLock(Lock lock) {
    KeyLocks keyLocks = Objects.requireNonNull(lock.keyLocks);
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
    if (keyLocks.isEmpty()) {
      TableLocks table = Objects.requireNonNull(tables.get(lock.span.tableId()));
      table.locksByKey.remove(lock.span);
      if (table.locksByKey.isEmpty() && table.rangeLocks.isEmpty()) {
        tables.remove(lock.span.tableId());
      }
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

  private void collectRivals(
      Participant requester, KeySpan span, LockMode heldMode, List<Participant> rivals) {
    TableLocks table = tables.get(span.tableId());
    if (table == null) {
      return;
    }
    collectOwners(requester, span, table.rangeLocks.getFirst(heldMode), rivals);
    if (span.high() == null) {
      KeyLocks keyLocks = table.locksByKey.get(span);
      if (keyLocks != null) {
        collectOwners(requester, span, keyLocks.getFirst(heldMode), rivals);
      }
      return;
    }
    table.locksByKey.forEach(
        (key, keyLocks) -> {
          Lock first = keyLocks.getFirst(heldMode);
          if (first != null && key.overlaps(span)) {
            collectOwners(requester, span, first, rivals);
          }
        });
  }

  private static void collectOwners(
      Participant requester, KeySpan span, @Nullable Lock first, List<Participant> rivals) {
    for (Lock lock = first; lock != null; lock = lock.next) {
      if (isRival(requester, lock) && lock.span.overlaps(span)) {
        rivals.add(lock.owner);
      }
    }
  }

  private static boolean isRival(Participant requester, Lock lock) {
    return !lock.owner.equals(requester) && (lock.isGranted || lock.owner.isOlderThan(requester));
  }
}
