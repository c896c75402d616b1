package io.lepanto.replication;

import io.lepanto.replication.ReplicaProtocol.FetchRequest;
import io.lepanto.replication.ReplicaProtocol.FetchResponse;
import io.lepanto.replication.ReplicaProtocol.ReplicaReport;
import io.lepanto.replication.membership.NodeIdentity;
import io.lepanto.replication.register.FragmentConfiguration;
import io.lepanto.storage.wal.LogOutline;
import io.lepanto.storage.wal.LogPosition;
import io.lepanto.storage.wal.WriteAheadLog;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One attempt by a replica that cannot trust its own log, because it has restarted or was not a
 * member, to obtain every committed entry of a configuration whose primary has failed.
 *
 * <p>It probes the members and former members, which fences the epoch. If their reports prove that
 * the latest of their logs has every committed entry, even if one disk is old or empty, it extends
 * the local log to that one. The pieces may come from several temporary backups; a gap ends the
 * attempt.
 */
final class LogRecovery {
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
    void onLogRecovered(NodeIdentity currentPeer);

    void onRecoveryFailed(String reason);
  }

  private final ReplicaContext context;
  private final WriteAheadLog log;
  private final FragmentConfiguration configuration;
  private final Listener listener;
  private final Map<Integer, ReplicaReport> reports = new TreeMap<>();
  private int pendingProbeCount;
  private boolean isCancelled;

  LogRecovery(ReplicaContext context, FragmentConfiguration configuration, Listener listener) {
    this.context = context;
    this.configuration = configuration;
    this.listener = listener;
    log = context.store().getLog();
  }

  void start() {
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
    if (!reports.containsKey(context.self().nodeId()) || !provesCompleteness()) {
      listener.onRecoveryFailed(
          "the logs of nodes %s may lack committed entries; waiting for nodes %s"
              .formatted(reports.keySet(), configuration.getHolderNodeIds()));
    } else if (!findBestCandidate().equals(context.self())) {
      listener.onRecoveryFailed(
          "node %d has a better copy".formatted(findBestCandidate().nodeId()));
    } else {
      listener.onEpochFenced();
      extendLog();
    }
  }

  private LogPosition getLatestPosition() {
    return reports.values().stream()
        .map(report -> report.log().getLastPosition())
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  /** Returns whether the epoch is fenced and the latest reported log has all that it committed. */
  private boolean provesCompleteness() {
    if (reports.values().stream().anyMatch(r -> r.verifiedEpoch() == configuration.epoch())) {
      return true;
    }

    ReplicaReport backup = reports.get(configuration.backup().nodeId());
    if (backup == null) {
      return false;
    }
    // A backup that has run throughout and is not verified has acknowledged nothing in this epoch.
    boolean isEpochUnused = backup.identity().equals(configuration.backup());
    boolean hasBothMembers =
        reports.containsKey(configuration.primary().nodeId())
            && (hasOriginalDisk(configuration.primary())
                || hasOriginalDisk(configuration.backup()));
    if (!isEpochUnused && !hasBothMembers) {
      return false;
    }
    LogPosition latest = getLatestPosition();
    boolean hasEveryHolder = reports.size() == configuration.getHolderNodeIds().size();
    return !latest.isBefore(configuration.startPosition())
        || (hasEveryHolder && !latest.isBefore(configuration.committedPosition()));
  }

  /** Returns the copy with state that has the least to fetch. Every prober picks the same one. */
  private NodeIdentity findBestCandidate() {
    return reports.values().stream()
        .filter(ReplicaReport::hasState)
        .max(
            Comparator.comparing((ReplicaReport report) -> report.log().getLastPosition())
                .thenComparingInt(report -> -context.group().getSlot(report.identity().nodeId())))
        .map(ReplicaReport::identity)
        .orElse(context.self());
  }

  private void extendLog() {
    if (isCancelled) {
      return;
    }
    LogOutline outline = log.getOutline();
    if (!outline.getLastPosition().isBefore(getLatestPosition())) {
      finishWhenSynced();
      return;
    }
    Optional<ReplicaReport> source =
        reports.values().stream()
            .filter(report -> outline.getLastPosition().isBefore(report.log().getLastPosition()))
            .filter(report -> findCommonIndex(report) >= context.store().getCommitIndex())
            .max(Comparator.comparing(report -> report.log().getLastPosition()));
    if (source.isEmpty()) {
      if (ignoreDamagedLog() && provesCompleteness()) {
        extendLog();
      } else {
        listener.onRecoveryFailed("no reachable log continues " + outline.getLastPosition());
      }
      return;
    }
    LogPosition previous = outline.getPosition(findCommonIndex(source.get()));
    context.sendRequest(
        source.get().identity().nodeId(),
        ReplicaProtocol.FETCH_ENTRIES,
        new FetchRequest(context.getFragmentId(), previous),
        FETCH_TIMEOUT,
        response -> handleEntries(previous, response));
  }

  /**
   * Counts one damaged log as empty, if the other members have their original disks. What it holds
   * beyond their logs was never synced there, and so was never committed.
   */
  private boolean ignoreDamagedLog() {
    List<ReplicaReport> damaged =
        reports.values().stream().filter(ReplicaReport::isDamaged).toList();
    if (damaged.size() != 1
        || !hasOriginalDisk(configuration.primary())
        || !hasOriginalDisk(configuration.backup())) {
      return false;
    }
    NodeIdentity identity = damaged.getFirst().identity();
    LogOutline emptyLog = LogOutline.createEmpty(LogPosition.ORIGIN);
    reports.put(
        identity.nodeId(),
        new ReplicaReport(identity, emptyLog, false, damaged.getFirst().verifiedEpoch(), false));
    return damaged.getFirst().verifiedEpoch() != configuration.epoch();
  }

  private boolean hasOriginalDisk(NodeIdentity member) {
    ReplicaReport report = reports.get(member.nodeId());
    return report != null
        && (configuration.epoch() == 0 || report.identity().diskId() == member.diskId());
  }

  private long findCommonIndex(ReplicaReport report) {
    return log.getOutline().findCommonPosition(report.log()).map(LogPosition::index).orElse(-1L);
  }

  private void handleEntries(LogPosition previous, @Nullable FetchResponse response) {
    if (isCancelled) {
      return;
    }
    // A rebuild that finished during the probes may have moved the log on since the request.
    boolean isContinuation =
        log.getOutline().containsPosition(previous)
            && previous.index() >= context.store().getCommitIndex();
    if (response == null || response.entries().isEmpty() || !isContinuation) {
      listener.onRecoveryFailed("could not fetch the entries after " + previous);
      return;
    }
    log.truncateAfter(previous.index());
    response.entries().forEach(log::appendEntry);
    runWhenSynced(this::extendLog);
  }

  private void finishWhenSynced() {
    runWhenSynced(() -> listener.onLogRecovered(findCurrentPeer()));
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
