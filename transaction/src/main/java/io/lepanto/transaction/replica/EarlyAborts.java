package io.lepanto.transaction.replica;

import io.lepanto.transaction.TransactionId;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The latest aborts that found no participant, because they may have overtaken a relayed request.
 * Forgetting one is safe: that request then holds its locks until the {@link Supervisor} ends it.
 */
final class EarlyAborts {
  private static final int CAPACITY = 1024;

  private final SequencedSet<TransactionId> ids = new LinkedHashSet<>();

  void addAbort(TransactionId id) {
    if (ids.add(id) && ids.size() > CAPACITY) {
      ids.removeFirst();
    }
  }

  boolean isAborted(TransactionId id) {
    return !ids.isEmpty() && ids.contains(id);
  }
}
