package io.lepanto.transaction.replica;

import io.lepanto.transaction.LockMode;
import io.lepanto.transaction.protocol.KeySpan;
import org.jspecify.annotations.Nullable;

/** A lock, or a waiting request for one. A request keeps out only younger transactions. */
final class Lock {
  final Participant owner;
  final KeySpan span;
  final LockMode mode;
  final boolean isGranted;

  // The links of the {@link LockTable}.
  LockTable.@Nullable KeyLocks keyLocks;
  @Nullable Lock previous;
  @Nullable Lock next;

  Lock(Participant owner, KeySpan span, LockMode mode, boolean isGranted) {
    this.owner = owner;
    this.span = span;
    this.mode = mode;
    this.isGranted = isGranted;
  }
}
