package io.lepanto.transaction.replica;

import io.lepanto.transaction.LockMode;
import io.lepanto.transaction.protocol.KeySpan;

/** A lock, or a waiting request for one. A request keeps out only younger transactions. */
final class Lock {
  final Participant owner;
  final KeySpan span;
  final LockMode mode;
  final boolean isGranted;

  Lock(Participant owner, KeySpan span, LockMode mode, boolean isGranted) {
    this.owner = owner;
    this.span = span;
    this.mode = mode;
    this.isGranted = isGranted;
  }
}
