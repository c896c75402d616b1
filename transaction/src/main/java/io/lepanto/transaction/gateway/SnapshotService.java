package io.lepanto.transaction.gateway;

import io.lepanto.common.io.EventLoop;
import io.lepanto.transaction.Snapshot;
import io.lepanto.transaction.protocol.Messages;
import io.lepanto.transaction.protocol.Messages.Pin;
import io.lepanto.transaction.protocol.NodeContext;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes cluster snapshots for a gateway and keeps them pinned. Confined to the event loop.
 *
 * <p>A round is one {@link SnapshotAcquisition} on all fragments. Requests that arrive during a
 * round share the next one; the current one may be stale for them.
 */
final class SnapshotService {
  /** Replicas keep recent versions unasked, so a short query never sends a pin. */
  private static final Duration PIN_INTERVAL = Duration.ofSeconds(2);

  /** How long a round, which a failover may hold up, delays the next. */
  private static final Duration MAX_ROUND_WAIT = Duration.ofMillis(20);

  private final NodeContext node;

  /** The ids of all nodes, which are also those of all fragments. */
  private final List<Integer> allIds;

  private final TreeMap<Long, Integer> useCounts = new TreeMap<>();
  private long previousNewestTimestamp = Messages.NO_TIMESTAMP;
  private boolean isRoundRunning;
  private @Nullable CompletableFuture<Snapshot> nextRound;

  SnapshotService(NodeContext node) {
    this.node = node;
    allIds = IntStream.range(0, node.environment().nodeCount()).boxed().toList();
  }

  /** Starts to renew the pins. */
  void start() {
    if (!useCounts.isEmpty() && useCounts.firstKey() <= previousNewestTimestamp) {
      broadcastPin(useCounts.firstKey());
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

  /** Takes a snapshot that is current only for {@code fragmentIds}. */
  CompletableFuture<Snapshot> takePartialSnapshot(Collection<Integer> fragmentIds) {
    return new SnapshotAcquisition(node).acquireSnapshot(fragmentIds);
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

  /** Keeps {@code snapshot} readable until a matching {@link #releaseSnapshot}. */
  void retainSnapshot(Snapshot snapshot) {
    node.clock().observeTimestamp(snapshot.timestamp());
    useCounts.merge(snapshot.timestamp(), 1, Integer::sum);
  }

  void releaseSnapshot(Snapshot snapshot) {
    if (!useCounts.containsKey(snapshot.timestamp())) {
      throw new IllegalStateException("snapshot is not retained: " + snapshot);
    }
    useCounts.computeIfPresent(snapshot.timestamp(), (_, count) -> count == 1 ? null : count - 1);
  }

  /** Starts or renews the lease of {@code timestamp} on every node. */
  void broadcastPin(long timestamp) {
    node.pins().sendMessage(allIds, new Pin(timestamp));
  }

  private void startNextRound() {
    CompletableFuture<Snapshot> round = nextRound;
    nextRound = null;
    isRoundRunning = round != null;
    if (round == null) {
      return;
    }

    CompletableFuture<Boolean> turnEnded = new CompletableFuture<>();
    EventLoop.Timer timer =
        node.scheduler().schedule(MAX_ROUND_WAIT, () -> turnEnded.complete(true));
    node.scheduler()
        .addCallbacks(
            new SnapshotAcquisition(node).acquireSnapshot(allIds),
            round::complete,
            round::completeExceptionally);
    round.whenComplete((_, _) -> turnEnded.complete(true));
    turnEnded.thenRun(
        () -> {
          timer.cancel();
          startNextRound();
        });
  }
}
