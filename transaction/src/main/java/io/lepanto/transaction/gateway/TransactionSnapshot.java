package io.lepanto.transaction.gateway;

import io.lepanto.transaction.Snapshot;
import io.lepanto.transaction.protocol.Messages;
import io.lepanto.transaction.protocol.NodeContext;
import java.util.Collection;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot of an {@link OpenTransaction}, which is taken or imported at most once, and pinned
 * until {@link #releaseSnapshot}. Confined to the event loop.
 */
final class TransactionSnapshot {
  private final NodeContext node;
  private final SnapshotService snapshots;
  private final LockedReadValidator lockedReads;

  /** Throws if the transaction has ended, so that a snapshot that arrives later is not pinned. */
  private final Runnable openCheck;

  private @Nullable CompletableFuture<Snapshot> snapshotFuture;
  private volatile @Nullable Snapshot snapshot;
  private boolean isExported;
  private boolean isImported;

  /** Ends the pin of a snapshot that covers only the participants; null for any other. */
  private @Nullable Runnable partialPinRelease;

  TransactionSnapshot(
      NodeContext node,
      SnapshotService snapshots,
      LockedReadValidator lockedReads,
      Runnable openCheck) {
    this.node = node;
    this.snapshots = snapshots;
    this.lockedReads = lockedReads;
    this.openCheck = openCheck;
  }

  boolean isRequested() {
    return snapshotFuture != null;
  }

  boolean isAcquired() {
    return snapshot != null;
  }

  boolean isImported() {
    return isImported;
  }

  /** Returns whether the snapshot is acquired and has skipped no fragment. */
  boolean coversAllFragments() {
    return snapshot != null && snapshot.skippedFragmentIds().isEmpty();
  }

  long getTimestamp() {
    return snapshot == null ? Messages.NO_TIMESTAMP : snapshot.timestamp();
  }

  CompletableFuture<Snapshot> ensureSnapshot() {
    if (snapshotFuture == null) {
      snapshotFuture =
          snapshots
              .takeSnapshot()
              .thenApply(this::adoptSnapshot)
              .thenCompose(this::validateSnapshot);
    }
    return snapshotFuture;
  }

  /** Like {@link #ensureSnapshot}, but a new snapshot covers only {@code fragmentIds}. */
  CompletableFuture<Snapshot> ensurePartialSnapshot(
      SequencedSet<Integer> fragmentIds, Collection<Integer> participantNodeIds) {
    if (snapshotFuture == null) {
      snapshotFuture =
          snapshots
              .takePartialSnapshot(fragmentIds)
              .thenApply(adopted -> adoptPartialSnapshot(adopted, participantNodeIds))
              .thenCompose(this::validateSnapshot);
    }
    return snapshotFuture;
  }

  /** Returns the identifier by which other transactions import the snapshot. */
  CompletableFuture<String> exportSnapshot() {
    return ensureSnapshot()
        .thenApply(
            current -> {
              isExported = true;
              snapshots.broadcastPin(current.timestamp());
              return SnapshotIdentifiers.formatIdentifier(current);
            });
  }

  /** Requires that no snapshot {@link #isRequested}. */
  CompletableFuture<Void> importSnapshot(String identifier) {
    Snapshot imported = SnapshotIdentifiers.parseIdentifier(identifier);
    snapshotFuture =
        snapshots.takeSnapshot().thenApply(current -> adoptImported(imported, current, identifier));
    return snapshotFuture.thenRun(() -> snapshots.broadcastPin(imported.timestamp()));
  }

  void releaseSnapshot() {
    if (partialPinRelease != null) {
      partialPinRelease.run();
    } else if (snapshot != null) {
      snapshots.releaseSnapshot(snapshot);
      if (isExported) {
        snapshots.broadcastPin(snapshot.timestamp());
      }
    }
  }

  private CompletableFuture<Snapshot> validateSnapshot(Snapshot adopted) {
    return lockedReads.validateSnapshot(adopted).thenApply(_ -> adopted);
  }

  private Snapshot adoptSnapshot(Snapshot adopted) {
    openCheck.run();
    snapshot = adopted;
    snapshots.retainSnapshot(adopted);
    return adopted;
  }

  private Snapshot adoptPartialSnapshot(Snapshot adopted, Collection<Integer> participantNodeIds) {
    openCheck.run();
    snapshot = adopted;
    partialPinRelease = snapshots.retainPartialSnapshot(adopted, participantNodeIds);
    return adopted;
  }

  /** A timestamp from the future is not from this cluster, and would drag its clocks along. */
  private Snapshot adoptImported(Snapshot imported, Snapshot current, String identifier) {
    if (imported.timestamp() > Math.max(current.timestamp(), node.clock().generateTimestamp())) {
      throw SnapshotIdentifiers.createInvalidError(identifier);
    }
    isImported = true;
    isExported = true;
    return adoptSnapshot(imported);
  }
}
