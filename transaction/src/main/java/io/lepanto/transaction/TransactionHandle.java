package io.lepanto.transaction;

import java.util.Map;

/**
 * What a node needs to read and write for a transaction. It travels with the plan.
 *
 * @param participantNodeIds by fragment id. These fragments may hold the transaction's writes, so
 *     they must be scanned and written on that node. Any reader node serves the others.
 */
public record TransactionHandle(
    TransactionId id, Snapshot snapshot, Map<Integer, Integer> participantNodeIds) {
  public TransactionHandle {
    participantNodeIds = Map.copyOf(participantNodeIds);
  }
}
