package io.lepanto.transaction.gateway;

import io.lepanto.transaction.Cancellation;
import io.lepanto.transaction.ProcedureCall;
import io.lepanto.transaction.ProcedureResult;
import io.lepanto.transaction.Transaction;
import io.lepanto.transaction.TransactionManager;
import io.lepanto.transaction.gateway.CommitCoordinator.Part;
import io.lepanto.transaction.protocol.Messages;
import io.lepanto.transaction.protocol.Messages.ProbeResult;
import io.lepanto.transaction.protocol.Messages.Read;
import io.lepanto.transaction.protocol.Messages.ReadAnswer;
import io.lepanto.transaction.protocol.Messages.ReadMode;
import io.lepanto.transaction.protocol.NodeContext;
import io.lepanto.transaction.protocol.PacedRequests;
import io.lepanto.transaction.protocol.PrimaryRouter;
import io.lepanto.transaction.protocol.ReadSet;
import io.lepanto.transaction.protocol.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The coordinating half of a node's transaction layer. */
public final class Gateway implements TransactionManager {
  private final NodeContext node;
  private final Scheduler scheduler;
  private final GatewayState state;
  private final SnapshotService snapshots;
  private CompletableFuture<Void> lastFlush = CompletableFuture.allOf();
  private boolean isFlushQueued;

  public Gateway(NodeContext node) {
    this.node = node;
    scheduler = node.scheduler();
    state =
        new GatewayState(
            node.getNodeId(),
            node.environment().random().nextLong(),
            new FanOutPolicy(scheduler, node.environment().nodeCount()));
    snapshots = new SnapshotService(node);
  }

  /** Starts to answer probes and to renew pins. Runs on the event loop. */
  public void start() {
    node.rpc()
        .registerRequestHandler(
            Messages.PROBE,
            (_, probe) ->
                CompletableFuture.completedFuture(
                    new ProbeResult(state.keepsLocks(probe.transactionId(), probe.hasWaiters()))));
    snapshots.start();
  }

  @Override
  public Transaction beginTransaction() {
    return new OpenTransaction(node, state, snapshots);
  }

  @Override
  public Transaction beginRetry(Transaction aborted) {
    return ((OpenTransaction) aborted).createRetry();
  }

  @Override
  public long generatePriority() {
    return node.clock().generateTimestamp();
  }

  @Override
  public CompletableFuture<List<ProcedureResult>> executeAndCommit(
      List<ProcedureCall> calls, long priority, Cancellation cancellation) {
    if (calls.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    List<Part> parts = new ArrayList<>(calls.size());
    for (ProcedureCall call : calls) {
      parts.add(new Part(call.fragmentId(), true, call.request(), ReadSet.EMPTY));
    }
    return scheduler.callOnLoop(() -> startCommit(parts, priority, cancellation));
  }

  @Override
  public CompletableFuture<Void> commitSeparately(List<ProcedureCall> calls) {
    return scheduler.callOnLoop(
        () -> {
          List<CompletableFuture<?>> commits = new ArrayList<>();
          node.router()
              .sendRound(() -> calls.forEach(call -> commits.add(executeAndCommit(List.of(call)))));
          return CompletableFuture.allOf(commits.toArray(CompletableFuture[]::new));
        });
  }

  @Override
  public CompletableFuture<Void> flushCommits() {
    return scheduler.callOnLoop(this::joinNextFlush);
  }

  /** Calls during a flush share the next one, so that a node probes in one round at a time. */
  private CompletableFuture<Void> joinNextFlush() {
    if (!isFlushQueued) {
      isFlushQueued = true;
      lastFlush =
          lastFlush
              .exceptionally(_ -> null)
              .thenComposeAsync(
                  _ -> {
                    isFlushQueued = false;
                    return state.awaitOpenCommits().thenCompose(_ -> probeAllNodes());
                  },
                  node.environment().eventLoop());
    }
    return lastFlush;
  }

  /** A probe follows all earlier requests, since messages of one traffic class arrive in order. */
  private CompletableFuture<Void> probeAllNodes() {
    Messages.Probe probe = new Messages.Probe(state.createTransactionId(), false);
    return PacedRequests.sendToAll(
            node.environment(),
            nodeId ->
                node.rpc()
                    .sendRequest(nodeId, Messages.PROBE, probe, PrimaryRouter.REQUEST_TIMEOUT))
        .thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<ProcedureResult> readLatest(ProcedureCall call) {
    return readWithoutSnapshot(call, ReadMode.SERIALIZABLE);
  }

  @Override
  public CompletableFuture<ProcedureResult> readAcknowledged(ProcedureCall call) {
    return readWithoutSnapshot(call, ReadMode.ACKNOWLEDGED);
  }

  @Override
  public CompletableFuture<ProcedureResult> readApplied(ProcedureCall call) {
    return readWithoutSnapshot(call, ReadMode.APPLIED);
  }

  private CompletableFuture<ProcedureResult> readWithoutSnapshot(
      ProcedureCall call, ReadMode mode) {
    Read request = new Read(call.fragmentId(), call.request(), null, null, false, mode);
    return scheduler.callOnLoop(
        () -> node.router().sendIdempotent(Messages.READ, request).thenApply(ReadAnswer::result));
  }

  private CompletableFuture<List<ProcedureResult>> startCommit(
      List<Part> parts, long priority, Cancellation cancellation) {
    if (cancellation.isRequested()) {
      throw GatewayErrors.createCancellationError();
    }
    CommitCoordinator coordinator =
        new CommitCoordinator(
            node,
            state,
            state.createTransactionId(),
            priority,
            Messages.NO_TIMESTAMP,
            CommitCoordinator.Validation.KEYS,
            parts,
            cancellation.getScope());
    cancellation.setAction(coordinator::requestAbort);
    return coordinator.commit();
  }
}
