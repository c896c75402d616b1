package io.lepanto.transaction.replica;

/** What the simulator checks. A violation names its invariant. */
enum Invariant {
  /** An acknowledged transaction's writes are all there at the end. */
  DURABILITY,
  /** A transaction's writes are all there once, or none is; none, if it was reported aborted. */
  ATOMICITY,
  /** Every read, even by a transaction that aborts, returns a version that was committed. */
  COMMITTED_READS,
  /** A read sees its own transaction's earlier writes. */
  OWN_WRITES,
  /** A transaction sees everything that was acknowledged or seen before it began. */
  FRESHNESS,
  /** Committed transactions have no cycle of dependencies, phantoms included. */
  SERIALIZABILITY,
  /** What an aborted transaction has read, its errors included, is a state of a serial order. */
  OPACITY,
  /** A snapshot that shows a commit shows all that were acknowledged or seen before that began. */
  COMMIT_POINT,
  /** The balances in any snapshot sum to zero. */
  RUNNING_SUM,
  UNIQUE_KEYS,
  /** Both copies of a fragment have the same rows. */
  EQUAL_COPIES,
  /** Only documented SQLSTATEs are reported. */
  KNOWN_ERRORS,
  /** While two adjacent nodes are down, no transaction keeps wide locks on other fragments. */
  AVAILABILITY,
  /** Once the faults end, every request finishes and no lock remains. */
  LIVENESS;

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  void check(boolean condition, String format, Object... arguments) {
    if (!condition) {
      throw new AssertionError(this + " violated: " + String.format(format, arguments));
    }
  }
}
