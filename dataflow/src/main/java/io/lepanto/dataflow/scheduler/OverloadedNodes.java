package io.lepanto.dataflow.scheduler;

import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Keeps nodes with little spare CPU time out of a gateway's queries. Work stealing cannot move the
 * work that every participant has: broadcast tables, agreement rounds and compilation. Thread-safe.
 * See journal/stragglers.md.
 */
final class OverloadedNodes {
  static final Duration REFRESH_INTERVAL = Duration.ofMillis(500);
  static final Duration REPORT_LIFETIME = Duration.ofSeconds(30);

  /** A node is excluded below the first multiple of the median share, until it has the second. */
  private static final double EXCLUSION_RATIO = 0.5;

  private static final double READMISSION_RATIO = 0.75;

  /** The remaining reader of a fragment must have this multiple of the excluded node's share. */
  private static final double MIN_REPLACEMENT_RATIO = 1.3;

  private static final int NODES_PER_EXCLUDED_NODE = 8;

  /** The three or more nodes between two excluded ones share one further fragment. */
  private static final int MIN_RING_DISTANCE = 4;

  private record Report(double share, long receivedNanos) {}

  private final LongSupplier nanoClock;
  private final int gatewayNodeId;
  private final IntFunction<CompletableFuture<Double>> shareRequester;
  private final Map<Integer, Report> reports = new ConcurrentHashMap<>();
  private Set<Integer> excludedIds = Set.of();
  private long refreshNanos;

  /**
   * Creates a table without reports.
   *
   * @param shareRequester asks an excluded node for its share; others report it with each query
   */
  OverloadedNodes(
      LongSupplier nanoClock,
      int gatewayNodeId,
      IntFunction<CompletableFuture<Double>> shareRequester) {
    this.nanoClock = nanoClock;
    this.gatewayNodeId = gatewayNodeId;
    this.shareRequester = shareRequester;
    refreshNanos = nanoClock.getAsLong();
  }

  void recordShare(int nodeId, double spareCpuShare) {
    reports.put(nodeId, new Report(spareCpuShare, nanoClock.getAsLong()));
  }

  /**
   * Returns the {@code readers} of each fragment without the overloaded nodes that it can spare.
   */
  synchronized List<List<Integer>> removeFromReaders(List<List<Integer>> readers) {
    long nowNanos = nanoClock.getAsLong();
    reports
        .values()
        .removeIf(report -> nowNanos - report.receivedNanos() > REPORT_LIFETIME.toNanos());
    excludedIds = reports.size() > readers.size() / 2 ? chooseExcludedNodes(readers) : Set.of();
    if (excludedIds.isEmpty()) {
      return readers;
    }
    if (nowNanos - refreshNanos >= REFRESH_INTERVAL.toNanos()) {
      refreshNanos = nowNanos;
      excludedIds.forEach(
          nodeId -> shareRequester.apply(nodeId).thenAccept(share -> recordShare(nodeId, share)));
    }
    return readers.stream()
        .map(
            readerIds ->
                readerIds.stream().filter(nodeId -> !excludedIds.contains(nodeId)).toList())
        .toList();
  }

  private Set<Integer> chooseExcludedNodes(List<List<Integer>> readers) {
    int nodeCount = readers.size();
    double[] sortedShares = reports.values().stream().mapToDouble(Report::share).sorted().toArray();
    double median = sortedShares[sortedShares.length / 2];
    double[] shares = new double[nodeCount];
    Arrays.fill(shares, median);
    reports.forEach((nodeId, report) -> shares[nodeId] = report.share());
    List<Integer> candidateIds =
        IntStream.range(0, nodeCount)
            .filter(
                nodeId ->
                    nodeId != gatewayNodeId
                        && shares[nodeId]
                            < median
                                * (excludedIds.contains(nodeId)
                                    ? READMISSION_RATIO
                                    : EXCLUSION_RATIO))
            .boxed()
            .sorted(Comparator.comparingDouble(nodeId -> shares[nodeId]))
            .toList();
    Set<Integer> chosenIds = new HashSet<>();
    for (int nodeId : candidateIds) {
      boolean isIsolated =
          chosenIds.stream()
              .map(chosenId -> Math.abs(chosenId - nodeId))
              .allMatch(distance -> Math.min(distance, nodeCount - distance) >= MIN_RING_DISTANCE);
      if (chosenIds.size() < nodeCount / NODES_PER_EXCLUDED_NODE
          && isIsolated
          && isReplaceable(nodeId, readers, shares)) {
        chosenIds.add(nodeId);
      }
    }
    return chosenIds;
  }

  private static boolean isReplaceable(int nodeId, List<List<Integer>> readers, double[] shares) {
    return readers.stream()
        .filter(readerIds -> readerIds.contains(nodeId))
        .allMatch(
            readerIds ->
                readerIds.stream()
                    .anyMatch(
                        otherId ->
                            otherId != nodeId
                                && shares[otherId] >= MIN_REPLACEMENT_RATIO * shares[nodeId]));
  }
}
