package io.lepanto.replication;

import io.lepanto.replication.membership.NodeIdentity;
import io.lepanto.replication.register.FragmentConfiguration;
import io.lepanto.replication.register.FragmentGroup;
import io.lepanto.storage.wal.LogOutline;
import io.lepanto.storage.wal.LogPosition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the reports of a fragment's holders imply: how far each copy can be extended from the
 * readable entries of all, and whether that provably includes every committed entry.
 *
 * <p>An entry is committed only when both members have synced it, so the synced position of either
 * bounds the epoch's commits. A disk that was rolled back understates its position and does not
 * know. A proof therefore needs both bounds, unless one member evidently has lost data, which makes
 * it the faulty one.
 */
final class RecoveryPlan {
  /** The entries after {@code previous} and up to {@code last}, which {@code nodeId} can read. */
  record Fetch(int nodeId, LogPosition previous, LogPosition last) {}

  private record Source(int nodeId, LogOutline range) {}

  private final FragmentGroup group;
  private final FragmentConfiguration configuration;
  private final Map<Integer, ReplicaReport> reports;
  private final List<Source> sources = new ArrayList<>();

  RecoveryPlan(
      FragmentGroup group,
      FragmentConfiguration configuration,
      Map<Integer, ReplicaReport> reportsByNodeId) {
    this.group = group;
    this.configuration = configuration;
    reports = reportsByNodeId;
    reports.forEach(
        (nodeId, report) -> {
          sources.add(new Source(nodeId, report.log()));
          report.detachedRanges().forEach(range -> sources.add(new Source(nodeId, range)));
        });
  }

  /** Returns the copy with state that gets furthest, and has the least to fetch for that. */
  Optional<ReplicaReport> findBestCopy() {
    Optional<ReplicaReport> latestCopy =
        reports.values().stream()
            .filter(ReplicaReport::hasState)
            .max(
                Comparator.comparing(this::findReachablePosition)
                    .thenComparing(report -> report.log().getLastPosition())
                    .thenComparingInt(report -> -group.getSlot(report.identity().nodeId())));
    LogPosition latest = latestCopy.map(this::findReachablePosition).orElse(LogPosition.ORIGIN);
    // A copy that has reverted to its checkpoint has no epoch, so only its index compares.
    return reports.values().stream()
        .filter(report -> report.hasState() && report.log().getLastPosition().epoch() == 0)
        .filter(report -> report.commitIndex() > latest.index() && !provesCompleteness(latest))
        .max(Comparator.comparingLong(ReplicaReport::commitIndex))
        .or(() -> latestCopy);
  }

  /** Returns the latest position to which the log of {@code copy} can be extended without a gap. */
  LogPosition findReachablePosition(ReplicaReport copy) {
    LogPosition last = copy.log().getLastPosition();
    return sources.stream()
        .map(source -> source.range().getLastPosition())
        .filter(last::isBefore)
        .sorted(Comparator.reverseOrder())
        .filter(target -> findFirstFetch(copy.log(), copy.commitIndex(), target).isPresent())
        .findFirst()
        .orElse(last);
  }

  /**
   * Returns the first of the fetches that extend {@code log} to {@code target}, or nothing if there
   * is a gap. It searches backwards from the target, so it never follows a divergent tail.
   */
  Optional<Fetch> findFirstFetch(LogOutline log, long commitIndex, LogPosition target) {
    LogPosition last = target;
    for (Optional<Source> source = findSource(last);
        source.isPresent();
        source = findSource(last)) {
      LogOutline range = source.get().range();
      Optional<LogPosition> common = log.findCommonPosition(range);
      if (common.isPresent()) {
        long index = common.get().index();
        return commitIndex <= index && index < last.index()
            ? Optional.of(new Fetch(source.get().nodeId(), common.get(), last))
            : Optional.empty();
      }
      last = range.base();
    }
    return Optional.empty();
  }

  /** Returns whether the epoch is fenced, and a log that ends at {@code last} has every commit. */
  boolean provesCompleteness(LogPosition last) {
    if (last.isBefore(getCommittedPosition())
        || last.index() < configuration.committedPosition().index()
        // A revision is proposed only after the epoch's marker is committed.
        || (configuration.revision() > 0 && last.epoch() < configuration.epoch())) {
      return false;
    }
    if (reports.values().stream()
        .anyMatch(
            report -> report.isVerified() && !last.isBefore(report.log().getLastPosition()))) {
      return true;
    }
    List<Integer> memberNodeIds =
        List.of(configuration.primary().nodeId(), configuration.backup().nodeId());
    if (configuration.epoch() == 0) {
      return reports.keySet().containsAll(memberNodeIds);
    }
    // A backup that has run throughout and is not verified has acknowledged nothing in this epoch.
    boolean isEpochUnused =
        reports.values().stream()
            .anyMatch(
                report -> report.identity().equals(configuration.backup()) && !report.isVerified());
    return (isEpochUnused || boundsCommits(memberNodeIds, last))
        && (!last.isBefore(configuration.startPosition())
            || boundsCommits(configuration.getHolderNodeIds(), last));
  }

  /** Returns whether a member has answered, so that the epoch can commit nothing more. */
  boolean isEpochFenced() {
    return reports.keySet().stream().anyMatch(configuration::hasMemberOnNode);
  }

  boolean hasEveryHolder() {
    return reports.keySet().containsAll(configuration.getHolderNodeIds());
  }

  /** Returns the latest epoch in which any of the logs is known to have had an entry. */
  long getLatestEpoch() {
    return Stream.concat(
            sources.stream().map(source -> source.range().getLastPosition()),
            reports.values().stream().map(ReplicaReport::syncedPosition))
        .filter(position -> !position.equals(LogPosition.UNKNOWN))
        .reduce(LogPosition.ORIGIN, LogPosition::max)
        .epoch();
  }

  /** Returns the copy with the latest detached checkpoint, if that is after {@code index}. */
  Optional<ReplicaReport> findDetachedCheckpointAfter(long index) {
    return reports.values().stream()
        .filter(report -> report.detachedCheckpointIndex() > index)
        .max(Comparator.comparingLong(ReplicaReport::detachedCheckpointIndex));
  }

  /** Explains why a log that ends at {@code last} may be incomplete. */
  String describeRefusal(LogPosition last) {
    return "commits after log position %s may be missing: %s"
        .formatted(
            last,
            configuration.getHolderNodeIds().stream()
                .map(nodeId -> "node %d %s".formatted(nodeId, describeHolder(nodeId)))
                .collect(Collectors.joining(", ")));
  }

  private String describeHolder(int nodeId) {
    ReplicaReport report = reports.get(nodeId);
    if (report == null) {
      return "must be started to compare logs";
    }
    LogPosition last = report.log().getLastPosition();
    if (getSyncedBound(report).equals(LogPosition.UNKNOWN)) {
      return last.equals(LogPosition.ORIGIN)
          ? "has an empty log"
          : "has a log up to %s but has lost its metadata".formatted(last);
    }
    if (report.hasLostSuffix()) {
      return "has a damaged log that was synced up to " + report.syncedPosition();
    }
    return report.hasState()
        ? "has a log up to " + last
        : "has no usable checkpoint and a log from %s to %s".formatted(report.log().base(), last);
  }

  /**
   * Returns whether no two of the nodes have synced an entry after {@code last}: all have answered,
   * at most one may have, and that one has evidently lost data.
   */
  private boolean boundsCommits(List<Integer> nodeIds, LogPosition last) {
    List<ReplicaReport> laterReports =
        reports.values().stream()
            .filter(report -> nodeIds.contains(report.identity().nodeId()))
            .filter(report -> last.isBefore(getSyncedBound(report)))
            .toList();
    return reports.keySet().containsAll(nodeIds)
        && laterReports.size() <= 1
        && laterReports.stream().allMatch(this::hasLostData);
  }

  private boolean hasLostData(ReplicaReport report) {
    return report.hasLostPrefix() || report.hasLostSuffix() || hasReplacedDisk(report.identity());
  }

  private LogPosition getSyncedBound(ReplicaReport report) {
    return hasReplacedDisk(report.identity()) ? LogPosition.UNKNOWN : report.syncedPosition();
  }

  private boolean hasReplacedDisk(NodeIdentity run) {
    return Stream.of(configuration.primary(), configuration.backup())
        .anyMatch(member -> member.nodeId() == run.nodeId() && member.diskId() != run.diskId());
  }

  private LogPosition getCommittedPosition() {
    return reports.values().stream()
        .map(ReplicaReport::committedPosition)
        .reduce(configuration.committedPosition(), LogPosition::max);
  }

  /** Returns the range with the entry at {@code position} that starts earliest. */
  private Optional<Source> findSource(LogPosition position) {
    return sources.stream()
        .filter(source -> source.range().base().index() < position.index())
        .filter(source -> source.range().containsPosition(position))
        .min(Comparator.comparingLong(source -> source.range().base().index()));
  }
}
