package io.lepanto.transaction.replica;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.transaction.ReadTarget;
import io.lepanto.transaction.Snapshot;
import io.lepanto.transaction.Snapshot.PreparedWrite;
import io.lepanto.transaction.TransactionId;
import io.lepanto.transaction.protocol.Messages;
import io.lepanto.transaction.protocol.Messages.Barrier;
import io.lepanto.transaction.protocol.NodeContext;
import io.lepanto.transaction.protocol.TransactionErrors;
import io.lepanto.transaction.replica.FragmentState.Prepared;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Tells when a copy of a fragment, primary or backup, can serve a snapshot. A reader asks the
 * primary for a barrier and waits until this copy has applied the log that far.
 */
final class SnapshotReader {
  private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(3);

  private final NodeContext node;
  private final int fragmentId;
  private final FragmentState state;
  private final TreeMap<Long, CompletableFuture<Boolean>> indexWaits = new TreeMap<>();

  SnapshotReader(NodeContext node, int fragmentId, FragmentState state) {
    this.node = node;
    this.fragmentId = fragmentId;
    this.state = state;
  }

  /** Completes when the snapshot is readable here, except for the writes that it yields. */
  CompletableFuture<InDoubtWrites> awaitSnapshot(
      Snapshot snapshot, TransactionId readerId, List<ReadTarget> targets) {
    if (snapshot.skippedFragmentIds().contains(fragmentId)) {
      return CompletableFuture.failedFuture(
          TransactionErrors.createRefusal(
              "fragment %d, on nodes %d and %d, was unavailable when the snapshot was taken"
                  .formatted(
                      fragmentId, fragmentId, (fragmentId + 1) % node.environment().nodeCount())));
    }
    return awaitBarrier(new Barrier(fragmentId, snapshot.timestamp(), readerId, targets))
        .thenApply(inDoubtIds -> findInDoubtWrites(snapshot, inDoubtIds));
  }

  void onRecordApplied() {
    while (!indexWaits.isEmpty() && indexWaits.firstKey() <= state.getLastIndex()) {
      CompletableFuture<Boolean> wait = indexWaits.pollFirstEntry().getValue();
      node.scheduler().execute(() -> wait.complete(true));
    }
  }

  /** Yields the prepared transactions that may still commit at or below the barrier. */
  private CompletableFuture<List<TransactionId>> awaitBarrier(Barrier barrier) {
    long timestamp = barrier.timestamp();
    if (barrier.targets().isEmpty() && timestamp <= state.getFinalTimestamp()) {
      return CompletableFuture.completedFuture(List.of());
    }
    return node.router()
        .sendIdempotent(Messages.BARRIER, barrier)
        .thenCompose(
            position ->
                awaitIndex(position.logIndex())
                    .thenApply(
                        _ -> {
                          if (position.inDoubtIds().isEmpty()) {
                            state.advanceFinalTimestamp(timestamp);
                          }
                          return position.inDoubtIds();
                        }));
  }

  private CompletableFuture<Boolean> awaitIndex(long index) {
    if (state.getLastIndex() >= index) {
      return CompletableFuture.completedFuture(true);
    }
    return indexWaits.computeIfAbsent(
        index,
        _ -> {
          node.scheduler().schedule(APPLY_TIMEOUT, () -> failIndexWait(index));
          return new CompletableFuture<>();
        });
  }

  private void failIndexWait(long index) {
    CompletableFuture<Boolean> wait = indexWaits.remove(index);
    if (wait != null) {
      wait.completeExceptionally(
          TransactionErrors.createRefusal(
              "the copy of fragment %d on node %d lags: appliedIndex=%d, requiredIndex=%d"
                  .formatted(fragmentId, node.getNodeId(), state.getLastIndex(), index)));
    }
  }

  private InDoubtWrites findInDoubtWrites(Snapshot snapshot, List<TransactionId> barrierIds) {
    List<TransactionId> ids = new ArrayList<>(barrierIds);
    for (PreparedWrite write : snapshot.inDoubtWrites()) {
      if (write.fragmentId() == fragmentId) {
        if (state.findPrepared(write.transactionId()) == null) {
          // It may have been acknowledged before the snapshot, and its rows are no longer known.
          throw TransactionErrors.createConflict(fragmentId, "a recovery after the snapshot");
        }
        ids.add(write.transactionId());
      }
    }
    List<InDoubtWrites.Entry> entries = new ArrayList<>();
    for (TransactionId id : ids) {
      Prepared prepared = state.findPrepared(id);
      if (prepared != null) {
        PreparedTransaction transaction = prepared.transaction();
        DatabaseException cause =
            node.router().createUnavailableError(transaction.deciderFragmentId());
        entries.add(
            new InDoubtWrites.Entry(
                transaction.writes(), TransactionErrors.createInDoubt(id, cause)));
      }
    }
    return new InDoubtWrites(entries);
  }
}
