package io.lepanto.transaction;

import java.util.List;

/**
 * A consistent state of the cluster: exactly the transactions that commit at or below {@code
 * timestamp}. It includes everything that was acknowledged before it was requested, and nothing
 * that began after it was taken.
 *
 * @param skippedFragmentIds the fragments that were unavailable; reading one gives 57P03
 * @param inDoubtWrites those whose decision may be only in skipped fragments. They may have been
 *     acknowledged above {@code timestamp}, so reading their rows gives an error.
 */
public record Snapshot(
    long timestamp, List<Integer> skippedFragmentIds, List<PreparedWrite> inDoubtWrites) {

  /** A transaction that has prepared writes on {@code fragmentId}. */
  public record PreparedWrite(
      int fragmentId, TransactionId transactionId, int deciderFragmentId, boolean usesRegister) {}

  public Snapshot {
    skippedFragmentIds = List.copyOf(skippedFragmentIds);
    inDoubtWrites = List.copyOf(inDoubtWrites);
  }
}
