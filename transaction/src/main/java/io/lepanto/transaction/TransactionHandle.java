package io.lepanto.transaction;

import java.util.Map;

/**
 * What a node needs to read and write for a transaction. It travels with the plan.
 *
 * @param participants by fragment id. These fragments may hold the transaction's writes, so they
 *     must be scanned and written on the participant's node. Any reader node serves the others.
 */
public record TransactionHandle(
    TransactionId id, Snapshot snapshot, Map<Integer, ParticipantLocation> participants) {

  /**
   * Where a transaction's uncommitted state for one fragment is.
   *
   * @param token identifies that state, which a failover or an abort discards
   */
  public record ParticipantLocation(int nodeId, long token) {}

  public TransactionHandle {
    participants = Map.copyOf(participants);
  }
}
