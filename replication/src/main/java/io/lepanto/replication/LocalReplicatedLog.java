package io.lepanto.replication;

import io.lepanto.storage.wal.EntryLocation;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One state machine's view of its {@link Replica}. It is bound to the replica when the state
 * machine starts, and is never the primary again once that state machine has been closed.
 */
final class LocalReplicatedLog implements ReplicatedLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalReplicatedLog.class);

  private final int fragmentId;
  private @Nullable Replica replica;
  private boolean isClosed;
  private volatile boolean isDamaged;

  LocalReplicatedLog(int fragmentId) {
    this.fragmentId = fragmentId;
  }

  void bindReplica(Replica newReplica) {
    replica = newReplica;
  }

  void close() {
    isClosed = true;
  }

  boolean isDamaged() {
    return isDamaged;
  }

  @Override
  public int getFragmentId() {
    return fragmentId;
  }

  @Override
  public boolean isPrimary() {
    return findServingPrimary() != null;
  }

  @Override
  public boolean isBecomingPrimary() {
    PrimaryReplica primary = findPrimary();
    return primary != null && !primary.isServing();
  }

  @Override
  public CompletableFuture<Long> appendEntry(byte[] entry) {
    if (entry.length > MAX_ENTRY_BYTES) {
      throw new IllegalArgumentException(
          "log entry is too large: bytes=%d, limitBytes=%d"
              .formatted(entry.length, MAX_ENTRY_BYTES));
    }
    PrimaryReplica primary = findServingPrimary();
    return primary == null
        ? CompletableFuture.failedFuture(getReplica().createRefusal())
        : primary.appendEntry(entry);
  }

  @Override
  public long getLastIndex() {
    return getReplica().getStore().getLog().getLastPosition().index();
  }

  @Override
  public @Nullable EntryLocation findLocation(long index) {
    return getReplica().getStore().getLog().findLocation(index);
  }

  @Override
  public long getPendingBytes() {
    PrimaryReplica primary = findServingPrimary();
    return primary == null ? 0 : primary.getPendingBytes();
  }

  @Override
  public CompletableFuture<Void> confirmEpoch() {
    PrimaryReplica primary = findServingPrimary();
    return primary == null
        ? CompletableFuture.failedFuture(getReplica().createRefusal())
        : primary.confirmEpoch();
  }

  @Override
  public void announceCommitIndex() {
    PrimaryReplica primary = findServingPrimary();
    if (primary != null) {
      primary.announceCommitIndex();
    }
  }

  @Override
  public void requestCheckpoint() {
    ReplicaStore store = getReplica().getStore();
    if (store.hasState()) {
      store.getDriver().requestCheckpoint();
    }
  }

  @Override
  public void reportDamage(Throwable cause) {
    if (!isDamaged) {
      LOGGER.error("The copy of fragment {} is damaged: {}", fragmentId, cause.getMessage());
    }
    isDamaged = true;
  }

  private Replica getReplica() {
    return Objects.requireNonNull(replica, "the state machine has not been started");
  }

  private @Nullable PrimaryReplica findPrimary() {
    return replica == null || isClosed ? null : replica.getPrimary();
  }

  private @Nullable PrimaryReplica findServingPrimary() {
    PrimaryReplica primary = findPrimary();
    return primary != null && primary.isServing() ? primary : null;
  }
}
