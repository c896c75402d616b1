package io.lepanto.transaction;

import java.util.List;
import java.util.Map;

/**
 * What a node needs to read and write for a transaction. It travels with the plan.
 *
 * @param participantNodeIds by fragment id. These fragments may hold the transaction's writes, so
 *     they must be scanned and written on that node. Any reader node serves the others.
 * @param readTargets all that a view may read. A backdated commit may change anything else.
 */
public record TransactionHandle(
    TransactionId id,
    Snapshot snapshot,
    Map<Integer, Integer> participantNodeIds,
    List<ReadTarget> readTargets,
    StatementScope scope) {
  public TransactionHandle {
    participantNodeIds = Map.copyOf(participantNodeIds);
    readTargets = List.copyOf(readTargets);
  }

  public TransactionHandle withReadTargets(List<ReadTarget> targets) {
    return new TransactionHandle(id, snapshot, participantNodeIds, targets, scope);
  }
}
