package io.lepanto.replication;

import io.lepanto.replication.RecoveryPlan.Fetch;
import io.lepanto.replication.ReplicaProtocol.FetchRequest;
import io.lepanto.replication.ReplicaProtocol.FetchResponse;
import io.lepanto.replication.membership.NodeIdentity;
import io.lepanto.replication.register.FragmentConfiguration;
import io.lepanto.replication.register.FragmentGroup;
import io.lepanto.storage.wal.LogPosition;
import io.lepanto.storage.wal.WriteAheadLog;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * One attempt by a replica that cannot trust its own log, because it has restarted or was not a
 * member, to obtain every committed entry of a configuration whose primary has failed.
 *
 * <p>It probes the members and former members, which fences the epoch. If the {@link RecoveryPlan}
 * proves that their logs together have every committed entry, it fetches each missing one from
 * whichever node can read it.
 */
final class LogRecovery implements ReplicaRole {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogRecovery.class);
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(500);
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration SYNC_POLL_INTERVAL = Duration.ofMillis(1);

  /** A peer that lacks more entries than this would delay the first commit as the backup. */
  private static final long MAX_BACKUP_LAG_ENTRIES = 2_000;

  /** Receives the outcome, unless the attempt is cancelled. */
  interface Listener {
    /** Reports that the epoch can commit nothing more, before the local log is changed. */
    void onEpochFenced();

    /** Reports success. {@code currentPeer} is a good backup, or else this replica itself. */
    void onLogRecovered(NodeIdentity currentPeer, boolean hasLoss);

    /** Reports failure. {@code level} is an error if waiting for nodes will not help. */
    void onRecoveryFailed(String reason, Level level);
  }

  private final ReplicaContext context;
  private final WriteAheadLog log;
  private final FragmentConfiguration configuration;
  private final boolean acceptsLoss;
  private final Listener listener;
  private final Map<Integer, ReplicaReport> reports = new TreeMap<>();
  private int pendingProbeCount;
  private boolean hasLoss;
  private boolean isCancelled;

  LogRecovery(
      ReplicaContext context,
      FragmentConfiguration configuration,
      boolean acceptsLoss,
      Listener listener) {
    this.context = context;
    this.configuration = configuration;
    this.acceptsLoss = acceptsLoss;
    this.listener = listener;
    log = context.store().getLog();
  }

  void start() {
    // An earlier run of this node may have been a member of a later configuration than the known
    // one.
    if (!context.register().isRecovered()) {
      FragmentGroup group = context.group();
      listener.onRecoveryFailed(
          "its configuration register needs %d of nodes %s after a restart"
              .formatted(group.getRestartQuorumSize(), group.getNodeIds()),
          Level.INFO);
      return;
    }
    List<Integer> nodeIds =
        configuration.getHolderNodeIds().stream().filter(context.detector()::isLive).toList();
    pendingProbeCount = nodeIds.size();
    for (int nodeId : nodeIds) {
      context.sendRequest(
          nodeId, ReplicaProtocol.PROBE, configuration, PROBE_TIMEOUT, this::handleReport);
    }
  }

  void cancel() {
    isCancelled = true;
  }

  private void handleReport(@Nullable ReplicaReport report) {
    if (report != null) {
      reports.put(report.identity().nodeId(), report);
    }
    if (--pendingProbeCount > 0 || isCancelled) {
      return;
    }
    RecoveryPlan plan = new RecoveryPlan(context.group(), configuration, reports);
    if (!reports.containsKey(context.self().nodeId())) {
      listener.onRecoveryFailed("its primary may still be running", Level.INFO);
    } else if (plan.getLatestEpoch() > configuration.epoch()) {
      // This merely reads a register that has reached that epoch, as it has unless it lost its
      // disks.
      context
          .register()
          .proposeConfiguration(
              FragmentConfiguration.createUnknown(context.group(), plan.getLatestEpoch()));
      listener.onRecoveryFailed("its logs are later than its configuration", Level.INFO);
    } else if (configuration.epoch() > 0) {
      executePlan(plan);
    } else {
      switch (context.formation().pollStatus()) {
        case NEW -> executePlan(plan);
        case UNKNOWN ->
            listener.onRecoveryFailed(
                "it has no data, and a new cluster waits for all of its nodes", Level.INFO);
        case FORMED ->
            listener.onRecoveryFailed(
                "nodes %s have empty data directories, but the cluster is not new"
                    .formatted(context.group().getNodeIds()),
                Level.ERROR);
      }
    }
  }

  private void executePlan(RecoveryPlan plan) {
    Optional<ReplicaReport> bestCopy = plan.findBestCopy();
    LogPosition target = bestCopy.map(plan::findReachablePosition).orElse(LogPosition.ORIGIN);
    hasLoss = bestCopy.isEmpty() || !plan.provesCompleteness(target);
    boolean mayLoseCommits = acceptsLoss && plan.isEpochFenced();
    Optional<ReplicaReport> checkpointCopy = plan.findDetachedCheckpointAfter(target.index());
    if (hasLoss && mayLoseCommits && checkpointCopy.isPresent()) {
      if (checkpointCopy.get().identity().equals(context.self())
          && context.store().getDetachedCheckpointIndex() > 0) {
        listener.onEpochFenced();
        context.store().revertToDetachedCheckpoint();
      }
      listener.onRecoveryFailed("it is reverting to a checkpoint", Level.WARN);
    } else if (hasLoss && (!mayLoseCommits || target.equals(LogPosition.ORIGIN))) {
      listener.onRecoveryFailed(
          plan.describeRefusal(target), plan.hasEveryHolder() ? Level.ERROR : Level.INFO);
    } else if (!bestCopy.orElseThrow().identity().equals(context.self())) {
      listener.onRecoveryFailed(
          "node %d has a better copy".formatted(bestCopy.get().identity().nodeId()), Level.INFO);
    } else {
      if (hasLoss) {
        LOGGER.error(
            "An operator accepted a loss in fragment {}: {}",
            context.getFragmentId(),
            plan.describeRefusal(target));
      }
      listener.onEpochFenced();
      extendLog(plan, target);
    }
  }

  private void extendLog(RecoveryPlan plan, LogPosition target) {
    if (!log.getLastPosition().isBefore(target)) {
      runWhenSynced(this::finishRecovery);
      return;
    }
    Fetch fetch =
        plan.findFirstFetch(log.getOutline(), context.store().getCommitIndex(), target)
            .orElse(null);
    if (fetch == null) {
      listener.onRecoveryFailed("no reachable log continues " + log.getLastPosition(), Level.INFO);
      return;
    }
    context.sendRequest(
        fetch.nodeId(),
        ReplicaProtocol.FETCH_ENTRIES,
        new FetchRequest(context.getFragmentId(), fetch.previous(), fetch.last()),
        FETCH_TIMEOUT,
        response -> handleEntries(fetch.previous(), response, () -> extendLog(plan, target)));
  }

  private long findCommonIndex(ReplicaReport report) {
    return log.getOutline().findCommonPosition(report.log()).map(LogPosition::index).orElse(-1L);
  }

  private void handleEntries(
      LogPosition previous, @Nullable FetchResponse response, Runnable nextStep) {
    if (isCancelled) {
      return;
    }
    // A rebuild that finished during the probes may have moved the log on since the request.
    boolean isContinuation =
        log.getOutline().containsPosition(previous)
            && previous.index() >= context.store().getCommitIndex();
    if (response == null || response.entries().isEmpty() || !isContinuation) {
      listener.onRecoveryFailed("could not fetch the entries after " + previous, Level.INFO);
      return;
    }
    context.store().truncateLog(previous.index());
    response.entries().forEach(log::appendEntry);
    runWhenSynced(nextStep);
  }

  /**
   * A log must know its own end before an epoch depends on it, or a restart would prove nothing.
   */
  private void finishRecovery() {
    if (!hasLoss) {
      log.clearLoss();
    }
    runWhenSynced(() -> listener.onLogRecovered(findCurrentPeer(), hasLoss));
  }

  private void runWhenSynced(Runnable action) {
    if (isCancelled) {
      return;
    }
    if (log.isSynced()) {
      action.run();
    } else {
      context.environment().eventLoop().schedule(SYNC_POLL_INTERVAL, () -> runWhenSynced(action));
    }
  }

  private NodeIdentity findCurrentPeer() {
    long minimumIndex = Math.max(0, log.getLastPosition().index() - MAX_BACKUP_LAG_ENTRIES);
    return context.group().getNodeIds().stream()
        .map(reports::get)
        .filter(Objects::nonNull)
        .filter(report -> !report.identity().equals(context.self()))
        .filter(report -> findCommonIndex(report) >= minimumIndex)
        .map(ReplicaReport::identity)
        .findFirst()
        .orElse(context.self());
  }
}
