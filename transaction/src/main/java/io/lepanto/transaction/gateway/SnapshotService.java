package io.lepanto.transaction.gateway;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.EventLoop;
import io.lepanto.transaction.Snapshot;
import io.lepanto.transaction.Snapshot.PreparedWrite;
import io.lepanto.transaction.protocol.Futures;
import io.lepanto.transaction.protocol.Messages;
import io.lepanto.transaction.protocol.Messages.GetTimestamp;
import io.lepanto.transaction.protocol.Messages.Pin;
import io.lepanto.transaction.protocol.Messages.TimestampReport;
import io.lepanto.transaction.protocol.NodeContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Takes cluster snapshots for a gateway and keeps them pinned. Confined to the event loop.
 *
 * <p>A snapshot is the greatest timestamp that the available fragments report. Requests that arrive
 * during a round of reports share the next round; the current one may be stale for them.
 */
final class SnapshotService {
  /** Replicas keep recent versions unasked, so a short query never sends a pin. */
  private static final Duration PIN_INTERVAL = Duration.ofSeconds(2);

  /**
   * A renewal goes to so many nodes at a time, so that it does not delay the node's transactions.
   */
  private static final int PIN_BATCH_NODE_COUNT = 32;

  private static final Duration PIN_BATCH_INTERVAL = Duration.ofMillis(50);

  /** How long a round, which a failover may hold up, delays the next. */
  private static final Duration MAX_ROUND_WAIT = Duration.ofMillis(20);

  private final NodeContext node;
  private final TreeMap<Long, Integer> useCounts = new TreeMap<>();
  private long previousNewestTimestamp = Messages.NO_TIMESTAMP;
  private boolean isRoundRunning;
  private @Nullable CompletableFuture<Snapshot> nextRound;

  SnapshotService(NodeContext node) {
    this.node = node;
  }

  /** Starts to renew the pins. */
  void start() {
    if (!useCounts.isEmpty() && useCounts.firstKey() <= previousNewestTimestamp) {
      renewPin(new Pin(useCounts.firstKey()), 0);
    }
    previousNewestTimestamp = useCounts.isEmpty() ? Messages.NO_TIMESTAMP : useCounts.lastKey();
    node.scheduler().schedule(PIN_INTERVAL, this::start);
  }

  CompletableFuture<Snapshot> takeSnapshot() {
    CompletableFuture<Snapshot> round = nextRound == null ? new CompletableFuture<>() : nextRound;
    nextRound = round;
    if (!isRoundRunning) {
      startNextRound();
    }
    return round;
  }

  /**
   * Takes a snapshot that is current only for {@code fragmentIds}. A transaction that is prepared
   * there may have been acknowledged, so its decider is asked too.
   */
  CompletableFuture<Snapshot> takePartialSnapshot(Collection<Integer> fragmentIds) {
    Map<Integer, Optional<TimestampReport>> reports = new TreeMap<>();
    return collectReports(fragmentIds, reports)
        .thenCompose(
            _ ->
                collectReports(
                    reports.values().stream()
                        .flatMap(Optional::stream)
                        .flatMap(report -> report.preparedWrites().stream())
                        .map(PreparedWrite::deciderFragmentId)
                        .distinct()
                        .toList(),
                    reports))
        .thenApply(
            _ -> {
              Optional<TimestampReport> unasked = Optional.of(new TimestampReport(0, List.of()));
              List<Optional<TimestampReport>> allReports = new ArrayList<>();
              for (int fragmentId = 0; fragmentId < node.environment().nodeCount(); fragmentId++) {
                allReports.add(reports.getOrDefault(fragmentId, unasked));
              }
              return combineReports(allReports);
            });
  }

  /** Keeps {@code snapshot} readable on the live view {@code nodeIds} until the result is run. */
  Runnable retainPartialSnapshot(Snapshot snapshot, Collection<Integer> nodeIds) {
    node.clock().observeTimestamp(snapshot.timestamp());
    AtomicBoolean isReleased = new AtomicBoolean();
    schedulePartialPin(new Pin(snapshot.timestamp()), nodeIds, isReleased);
    return () -> isReleased.set(true);
  }

  private void schedulePartialPin(Pin pin, Collection<Integer> nodeIds, AtomicBoolean isReleased) {
    node.scheduler()
        .schedule(
            PIN_INTERVAL,
            () -> {
              if (!isReleased.get()) {
                nodeIds.forEach(nodeId -> node.rpc().sendMessage(nodeId, Messages.PIN, pin));
                schedulePartialPin(pin, nodeIds, isReleased);
              }
            });
  }

  /** Adds to {@code reports} those of {@code fragmentIds} that it lacks. */
  private CompletableFuture<?> collectReports(
      Collection<Integer> fragmentIds, Map<Integer, Optional<TimestampReport>> reports) {
    List<CompletableFuture<Integer>> requests = new ArrayList<>();
    for (int fragmentId : fragmentIds) {
      if (!reports.containsKey(fragmentId)) {
        requests.add(
            requestReport(fragmentId)
                .thenApply(
                    report -> {
                      reports.put(fragmentId, report);
                      return fragmentId;
                    }));
      }
    }
    return Futures.collectAll(requests);
  }

  /** Keeps {@code snapshot} readable until a matching {@link #releaseSnapshot}. */
  void retainSnapshot(Snapshot snapshot) {
    node.clock().observeTimestamp(snapshot.timestamp());
    useCounts.merge(snapshot.timestamp(), 1, Integer::sum);
  }

  void releaseSnapshot(Snapshot snapshot) {
    useCounts.computeIfPresent(snapshot.timestamp(), (_, count) -> count == 1 ? null : count - 1);
  }

  /** Starts or renews the lease of {@code timestamp} on every node. */
  void broadcastPin(long timestamp) {
    sendPins(new Pin(timestamp), 0, node.environment().nodeCount());
  }

  private void sendPins(Pin pin, int firstNodeId, int endNodeId) {
    for (int nodeId = firstNodeId; nodeId < endNodeId; nodeId++) {
      node.rpc().sendMessage(nodeId, Messages.PIN, pin);
    }
  }

  private void renewPin(Pin pin, int firstNodeId) {
    int nodeCount = node.environment().nodeCount();
    int endNodeId = Math.min(nodeCount, firstNodeId + PIN_BATCH_NODE_COUNT);
    sendPins(pin, firstNodeId, endNodeId);
    if (endNodeId < nodeCount) {
      node.scheduler().schedule(PIN_BATCH_INTERVAL, () -> renewPin(pin, endNodeId));
    }
  }

  private void startNextRound() {
    CompletableFuture<Snapshot> round = nextRound;
    nextRound = null;
    isRoundRunning = round != null;
    if (round == null) {
      return;
    }
    List<CompletableFuture<Optional<TimestampReport>>> reports = new ArrayList<>();
    for (int fragmentId = 0; fragmentId < node.environment().nodeCount(); fragmentId++) {
      reports.add(requestReport(fragmentId));
    }
    CompletableFuture<Boolean> turnEnded = new CompletableFuture<>();
    EventLoop.Timer timer =
        node.scheduler().schedule(MAX_ROUND_WAIT, () -> turnEnded.complete(true));
    node.scheduler()
        .addCallbacks(
            Futures.collectAll(reports),
            all -> round.complete(combineReports(all)),
            round::completeExceptionally);
    round.whenComplete((_, _) -> turnEnded.complete(true));
    turnEnded.thenRun(
        () -> {
          timer.cancel();
          startNextRound();
        });
  }

  /** Returns the fragment's report, or none if it is unavailable. */
  private CompletableFuture<Optional<TimestampReport>> requestReport(int fragmentId) {
    return node.router()
        .sendIdempotent(Messages.GET_TIMESTAMP, new GetTimestamp(fragmentId))
        .thenApply(Optional::of)
        .exceptionally(
            failure -> {
              DatabaseException error = DatabaseException.fromThrowable(failure);
              if (error.getSqlState() != SqlState.CANNOT_CONNECT_NOW) {
                throw error;
              }
              return Optional.empty();
            });
  }

  private static Snapshot combineReports(List<Optional<TimestampReport>> reports) {
    long timestamp = 0;
    List<Integer> skippedFragmentIds = new ArrayList<>();
    List<PreparedWrite> inDoubtWrites = new ArrayList<>();
    for (int fragmentId = 0; fragmentId < reports.size(); fragmentId++) {
      TimestampReport report = reports.get(fragmentId).orElse(null);
      if (report == null) {
        skippedFragmentIds.add(fragmentId);
      } else {
        timestamp = Math.max(timestamp, report.timestamp());
        inDoubtWrites.addAll(report.preparedWrites());
      }
    }
    // If a prepared transaction has been acknowledged, its decider's report covers it.
    inDoubtWrites.removeIf(write -> !skippedFragmentIds.contains(write.deciderFragmentId()));
    return new Snapshot(timestamp, skippedFragmentIds, inDoubtWrites);
  }
}
