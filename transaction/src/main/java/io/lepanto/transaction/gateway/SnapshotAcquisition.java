package io.lepanto.transaction.gateway;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.rpc.RequestType;
import io.lepanto.transaction.Snapshot;
import io.lepanto.transaction.Snapshot.PreparedWrite;
import io.lepanto.transaction.protocol.DecisionProtocol;
import io.lepanto.transaction.protocol.Futures;
import io.lepanto.transaction.protocol.HybridLogicalClock;
import io.lepanto.transaction.protocol.HybridLogicalClock.Reading;
import io.lepanto.transaction.protocol.Messages;
import io.lepanto.transaction.protocol.Messages.CloseTimestamp;
import io.lepanto.transaction.protocol.Messages.FragmentRequest;
import io.lepanto.transaction.protocol.Messages.GetTimestamp;
import io.lepanto.transaction.protocol.NodeContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Chooses the timestamp of one snapshot. Confined to the event loop. See journal/snapshots.md.
 *
 * <ol>
 *   <li><b>Report.</b> The timestamp is the greatest clock of the available fragments, so it covers
 *       every commit that was acknowledged before.
 *   <li><b>Close.</b> Each of them logs the timestamp, so every commit that begins afterwards lies
 *       above it. If nothing has been written since the last snapshot, they all have it already.
 * </ol>
 *
 * <p>Commits do not wait meanwhile, and the clocks of their nodes order them. So each message
 * compares those clocks. If one was behind, the timestamp moves past all that it has generated, and
 * is closed again.
 */
final class SnapshotAcquisition {
  /** Clocks that run at different rates are behind in every phase, and must not starve queries. */
  private static final int MAX_CLOSE_COUNT = 8;

  private final NodeContext node;
  private final HybridLogicalClock clock;
  private final Set<Integer> availableFragmentIds = new TreeSet<>();
  private final Set<Integer> skippedFragmentIds = new TreeSet<>();
  private final List<PreparedWrite> preparedWrites = new ArrayList<>();
  private final long startNanos;
  private long timestamp;

  /** No available fragment has a lower clock. */
  private long closedTimestamp = Long.MAX_VALUE;

  SnapshotAcquisition(NodeContext node) {
    this.node = node;
    clock = node.clock();
    startNanos = node.scheduler().getNanos();
  }

  /**
   * Takes a snapshot that is current for {@code fragmentIds}. A transaction that is prepared there
   * may have been acknowledged, so the fragments that hold its decision are asked too.
   */
  CompletableFuture<Snapshot> acquireSnapshot(Collection<Integer> fragmentIds) {
    return collectReports(fragmentIds)
        .thenCompose(
            _ ->
                collectReports(
                    preparedWrites.stream()
                        .flatMap(write -> listDecisionHolders(write).stream())
                        .toList()))
        .thenCompose(
            _ -> {
              preparedWrites.removeIf(this::isCoveredByReports);
              return closeTimestamp(MAX_CLOSE_COUNT);
            });
  }

  private List<Integer> listDecisionHolders(PreparedWrite write) {
    return write.usesRegister()
        ? DecisionProtocol.listAcceptorIds(
            write.deciderFragmentId(), node.environment().nodeCount())
        : List.of(write.deciderFragmentId());
  }

  /**
   * An acknowledged commit has raised the clock of its decider, and of a quorum of its register.
   */
  private boolean isCoveredByReports(PreparedWrite write) {
    return !skippedFragmentIds.contains(write.deciderFragmentId())
        || (write.usesRegister()
            && listDecisionHolders(write).stream().filter(skippedFragmentIds::contains).count()
                < DecisionProtocol.QUORUM_SIZE);
  }

  /** Asks those of {@code fragmentIds} that have not been asked. */
  private CompletableFuture<?> collectReports(Collection<Integer> fragmentIds) {
    List<CompletableFuture<Boolean>> answers = new ArrayList<>();
    node.router()
        .sendRound(
            () -> {
              for (int fragmentId : fragmentIds) {
                if (!skippedFragmentIds.contains(fragmentId)
                    && availableFragmentIds.add(fragmentId)) {
                  answers.add(
                      sendRequest(
                          Messages.GET_TIMESTAMP,
                          new GetTimestamp(fragmentId, clock.getTimestamp()),
                          report -> {
                            timestamp = Math.max(timestamp, report.timestamp());
                            closedTimestamp = Math.min(closedTimestamp, report.timestamp());
                            preparedWrites.addAll(report.preparedWrites());
                            compareClock(report.nodeClock());
                          }));
                }
              }
            });
    return Futures.collectAll(answers);
  }

  private CompletableFuture<Snapshot> closeTimestamp(int remainingCount) {
    if (timestamp <= closedTimestamp || remainingCount == 0) {
      return CompletableFuture.completedFuture(
          new Snapshot(
              Math.min(timestamp, closedTimestamp),
              List.copyOf(skippedFragmentIds),
              preparedWrites));
    }
    long closingTimestamp = timestamp;
    List<CompletableFuture<Boolean>> answers = new ArrayList<>();
    node.router()
        .sendRound(
            () -> {
              for (int fragmentId : List.copyOf(availableFragmentIds)) {
                answers.add(
                    sendRequest(
                        Messages.CLOSE_TIMESTAMP,
                        new CloseTimestamp(fragmentId, closingTimestamp, clock.getTimestamp()),
                        this::compareClock));
              }
            });
    return Futures.collectAll(answers)
        .thenCompose(
            _ -> {
              closedTimestamp = closingTimestamp;
              return closeTimestamp(remainingCount - 1);
            });
  }

  private void compareClock(Reading remote) {
    clock.observeTimestamp(remote.timestamp());
    long stepTimestamp = clock.takeReading().stepTimestamp();
    // The reports cover whatever preceded a commit that began before them.
    if (1_000 * remote.idleMicros() <= node.scheduler().getNanos() - startNanos) {
      stepTimestamp = Math.max(stepTimestamp, remote.stepTimestamp());
    }
    timestamp = Math.max(timestamp, stepTimestamp);
  }

  /**
   * Passes the answer to {@code consumer} or skips the fragment, and yields whether it answered.
   */
  private <Q extends FragmentRequest, R> CompletableFuture<Boolean> sendRequest(
      RequestType<Q, R> type, Q request, Consumer<R> consumer) {
    return node.router()
        .sendIdempotent(type, request)
        .handle(
            (answer, failure) -> {
              if (failure == null) {
                consumer.accept(answer);
                return true;
              }
              DatabaseException error = DatabaseException.fromThrowable(failure);
              if (error.getSqlState() != SqlState.CANNOT_CONNECT_NOW) {
                throw error;
              }
              availableFragmentIds.remove(request.fragmentId());
              skippedFragmentIds.add(request.fragmentId());
              return false;
            });
  }
}
