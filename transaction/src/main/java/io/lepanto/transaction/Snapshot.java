package io.lepanto.transaction;

import java.util.List;

/**
 * A consistent state of the cluster: exactly the transactions that commit at or below {@code
 * timestamp}. It includes everything that was acknowledged before it was taken.
 *
 * @param skippedFragmentIds the fragments that were unavailable; reading one gives 57P03
 * @param inDoubtTransactionIds prepared transactions whose decision was unavailable; reading what
 *     they wrote gives an error
 */
public record Snapshot(
    long timestamp, List<Integer> skippedFragmentIds, List<TransactionId> inDoubtTransactionIds) {
  public Snapshot {
    skippedFragmentIds = List.copyOf(skippedFragmentIds);
    inDoubtTransactionIds = List.copyOf(inDoubtTransactionIds);
  }
}
