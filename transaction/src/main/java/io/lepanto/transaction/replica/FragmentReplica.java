package io.lepanto.transaction.replica;

import io.lepanto.replication.Checkpoint;
import io.lepanto.replication.ReplicatedLog;
import io.lepanto.replication.StateMachine;
import io.lepanto.storage.FragmentStore;
import io.lepanto.storage.ReadView;
import io.lepanto.storage.WriteSet;
import io.lepanto.transaction.TransactionHandle;
import io.lepanto.transaction.protocol.NodeContext;
import io.lepanto.transaction.protocol.TransactionErrors;
import io.lepanto.transaction.replica.FragmentState.Prepared;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One copy of a fragment, which connects its replicated log to its store. */
final class FragmentReplica implements StateMachine {
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(1);

  /** The intervals for which old versions are kept without a pin. */
  private static final int RETENTION_INTERVAL_COUNT = 10;

  private final ReplicaHost host;
  private final NodeContext node;
  private final ReplicatedLog log;
  private final FragmentStore store;
  private final FragmentState state;
  private final SnapshotReader snapshots;
  private final HeldRequests heldRequests;
  private final Queue<Long> recentClockValues = new ArrayDeque<>();
  private @Nullable PrimaryServices primary;
  private boolean isClosed;

  FragmentReplica(ReplicaHost host, NodeContext node, ReplicatedLog log, FragmentStore store) {
    this.host = host;
    this.node = node;
    this.log = log;
    this.store = store;
    state = new FragmentState(store);
    heldRequests = new HeldRequests(node.scheduler());
    snapshots = new SnapshotReader(node, log.getFragmentId(), state);
  }

  @Override
  public long getRecoveredIndex() {
    return store.getRecoveredIndex();
  }

  @Override
  public void start() {
    state.bootstrapTables(host.getBootstrapTables());
    host.addReplica(log.getFragmentId(), this);
    runMaintenance();
  }

  @Override
  public void applyEntry(long index, byte[] entry) {
    state.applyRecord(index, LogRecordCodec.decodeRecord(entry, log.findLocation(index)));
    node.clock().observeTimestamp(state.getClock());
    snapshots.onRecordApplied();
    requestCheckpointIfNeeded();
  }

  @Override
  public boolean canApplyEntries() {
    return store.canAcceptWrites();
  }

  @Override
  public void onBecomePrimary(long epoch) {
    Term term = new Term(node, state, new RecordLog(log, node.scheduler(), node.getNodeId()));
    primary = PrimaryServices.startTerm(term, snapshots, host.getHandler());
    heldRequests.releaseRequests();
  }

  @Override
  public boolean needsLongTimeout() {
    return primary != null && primary.openTransactions().needsLongTimeout();
  }

  @Override
  public boolean isIdle() {
    return primary == null || primary.demand().isIdle();
  }

  @Override
  public boolean prepareHandOver() {
    return primary == null || primary.openTransactions().prepareHandOver();
  }

  @Override
  public void onStepDown() {
    PrimaryServices deposed = primary;
    primary = null;
    if (deposed != null) {
      deposed.endTerm();
    }
  }

  @Override
  public CompletableFuture<Checkpoint> createCheckpoint(long appliedIndex) {
    return store
        .createCheckpoint(appliedIndex, state.encodeCheckpoint())
        .thenApply(
            files ->
                new Checkpoint(
                    files.immutableFileNames(), files.inlineFiles(), files.releaseAction()));
  }

  @Override
  public CompletableFuture<?> verifyFiles(Duration duration) {
    return store.verifyChecksums(duration);
  }

  @Override
  public CompletableFuture<?> close() {
    isClosed = true;
    onStepDown();
    host.removeReplica(log.getFragmentId(), this);
    return store.close();
  }

  @Nullable PrimaryServices findPrimary() {
    return primary;
  }

  /** Completes when a request should be served or refused, which a new primary briefly defers. */
  CompletableFuture<Boolean> awaitTakeover() {
    return log.isBecomingPrimary()
        ? heldRequests.holdRequest()
        : CompletableFuture.completedFuture(true);
  }

  FragmentStore getStore() {
    return store;
  }

  /** Opens a transaction's view, once this copy can serve its snapshot. */
  CompletableFuture<ReadView> openView(TransactionHandle handle) {
    long timestamp = handle.snapshot().timestamp();
    return snapshots
        .awaitSnapshot(handle.snapshot(), handle.id(), handle.readTargets())
        .thenCompose(
            inDoubt -> inDoubt.loadReplacedRows(getOpenStore(), timestamp).thenApply(_ -> inDoubt))
        .thenApply(
            inDoubt -> inDoubt.guardView(() -> createView(handle), getOpenStore(), timestamp));
  }

  private FragmentStore getOpenStore() {
    if (isClosed) {
      throw host.createNoCopyError(log.getFragmentId());
    }
    return store;
  }

  private ReadView createView(TransactionHandle handle) {
    int fragmentId = log.getFragmentId();
    WriteSet ownWrites = null;
    if (handle.participantNodeIds().containsKey(fragmentId)) {
      if (primary == null) {
        throw TransactionErrors.createConflict(fragmentId, "a failover");
      }
      ownWrites = primary.reads().getOwnWrites(handle.id());
    }
    return store.createView(handle.snapshot().timestamp(), ownWrites);
  }

  /** Lets the store reclaim the versions that no snapshot needs. */
  private void runMaintenance() {
    if (isClosed) {
      return;
    }
    recentClockValues.add(state.getClock());
    if (recentClockValues.size() > RETENTION_INTERVAL_COUNT) {
      long horizon = Math.min(recentClockValues.remove(), host.getPins().findOldestTimestamp());
      for (Prepared prepared : state.getPrepared()) {
        PreparedTransaction transaction = prepared.transaction();
        long writeTimestamp =
            transaction.isBackdated() ? transaction.backdatedTimestamp() : prepared.timestamp();
        horizon = Math.min(horizon, writeTimestamp - 1);
      }
      store.advanceHorizon(horizon);
    }
    requestCheckpointIfNeeded();
    node.scheduler().schedule(MAINTENANCE_INTERVAL, this::runMaintenance);
  }

  private void requestCheckpointIfNeeded() {
    if (store.needsCheckpoint()) {
      log.requestCheckpoint();
    }
  }
}
