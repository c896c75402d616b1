package io.lepanto.dataflow.scheduler;

import static io.lepanto.common.table.Partitioning.SLICE_COUNT;

import io.lepanto.common.io.Clock;
import io.lepanto.dataflow.distribution.WorkAssignment;
import io.lepanto.dataflow.profile.NodeLoad;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Learns from a gateway's queries which nodes are slow, so that later queries give them fewer
 * slices. Tasks run in lockstep, so the slowest node decides a query's time. Thread-safe.
 *
 * <p>A node's cost is its busy time for each slice, relative to {@link NodeLoad#computeReference}.
 * An estimate follows long queries more than short ones, and returns towards 1 while nothing is
 * measured, so a node without slices is tried again. See journal/stragglers.md.
 */
final class StragglerDetector {
  /** The median of fewer nodes says little, and their neighbours have little room for more. */
  static final int MIN_NODE_COUNT = 6;

  private static final Duration MIN_REFERENCE_BUSY_TIME = Duration.ofMillis(10);

  /** A sample of this length counts as much as all earlier ones. */
  private static final Duration HALF_WEIGHT_BUSY_TIME = Duration.ofMillis(250);

  private static final double MAX_SAMPLE_WEIGHT = 0.75;
  private static final double MAX_SAMPLE_COST = 16;

  /** One stall must not exclude a node, because nothing would then show that it has passed. */
  private static final double MAX_RISE_FACTOR = 2.5;

  /** A needless exclusion costs a query 6%, and a slow node that returns too early far more. */
  private static final Duration HALF_LIFE = Duration.ofMinutes(8);

  /** Moved slices are not in their new reader's cache, so small changes move none. */
  private static final double MIN_STRAGGLER_COST = 1.6;

  private static final double MAX_RECOVERED_COST = 1.25;
  private static final double MIN_COST_CHANGE_FACTOR = 1.3;

  /**
   * From this cost on, a node should leave the query, because it would still delay every exchange.
   * Its cost is then reported so much higher that it keeps only slices without a faster reader.
   */
  private static final double MIN_EXCLUDED_COST = 3;

  private static final double EXCLUSION_FACTOR = 16;

  /** The nodes between two excluded ones read one more fragment, which must be shared by three. */
  private static final int MIN_EXCLUSION_DISTANCE = 4;

  /** Leaves the gateway a slice, without which its replicated tables would have to be sent. */
  private static final double MAX_GATEWAY_COST = 16;

  /** If many nodes look slow, they take turns, and shifting slices only makes caches cold. */
  private static final int NODES_PER_STRAGGLER = 32;

  private static final class Estimate {
    double logCost;
    long updateNanos;

    /** The cost on which assignments are based. */
    double adoptedCost = 1;

    /** Whether the node is excluded because a running query had to wait for it. */
    boolean hasDelayedQuery;
  }

  private final Clock clock;
  private final int gatewayNodeId;
  private final int nodeCount;
  private final Map<Integer, Estimate> estimates = new HashMap<>();

  StragglerDetector(Clock clock, int gatewayNodeId, int nodeCount) {
    this.nodeCount = nodeCount;
    this.clock = clock;
    this.gatewayNodeId = gatewayNodeId;
  }

  /** Learns from the {@code loads} of a query that has scanned distributed tables. */
  synchronized void recordQuery(WorkAssignment assignment, List<NodeLoad> loads) {
    int[] sliceCounts = assignment.countSlicesByNode();
    List<NodeLoad> samples = loads.stream().filter(load -> sliceCounts[load.nodeId()] > 0).toList();
    if (samples.size() < MIN_NODE_COUNT) {
      return;
    }
    double referenceSliceNanos =
        NodeLoad.computeReference(
            samples, load -> (double) load.busyNanos() / sliceCounts[load.nodeId()]);
    if (referenceSliceNanos * SLICE_COUNT < (double) MIN_REFERENCE_BUSY_TIME.toNanos()) {
      return;
    }
    for (NodeLoad load : samples) {
      double expectedNanos = referenceSliceNanos * sliceCounts[load.nodeId()];
      double cost = Math.clamp((double) load.busyNanos() / expectedNanos, 1, MAX_SAMPLE_COST);
      double nanos = referenceSliceNanos * SLICE_COUNT * cost;
      double weight =
          Math.min(MAX_SAMPLE_WEIGHT, nanos / (nanos + (double) HALF_WEIGHT_BUSY_TIME.toNanos()));
      Estimate estimate = estimates.computeIfAbsent(load.nodeId(), _ -> new Estimate());
      decayEstimate(estimate);
      estimate.logCost +=
          Math.min(Math.log(MAX_RISE_FACTOR), weight * (Math.log(cost) - estimate.logCost));
    }
  }

  /** Excludes a node for which a running query has had to wait, for over two minutes. */
  synchronized void excludeNode(int nodeId) {
    Estimate estimate = estimates.computeIfAbsent(nodeId, _ -> new Estimate());
    decayEstimate(estimate);
    estimate.adoptedCost =
        Math.max(Math.exp(estimate.logCost), MIN_EXCLUDED_COST * MIN_COST_CHANGE_FACTOR);
    estimate.logCost = Math.log(estimate.adoptedCost);
    estimate.hasDelayedQuery = true;
  }

  /** Returns the cost of a slice on each of the slowest few nodes, by id. It is 1 on all others. */
  synchronized SortedMap<Integer, Double> getSliceCosts() {
    Set<Integer> slowIds = new HashSet<>();
    estimates.forEach(
        (nodeId, estimate) -> {
          decayEstimate(estimate);
          adoptCost(estimate);
          estimate.hasDelayedQuery &= estimate.adoptedCost >= MIN_EXCLUDED_COST;
          // Counting it toward the limit would return another slow node, with a cold cache.
          if (estimate.hasDelayedQuery) {
            slowIds.add(nodeId);
          }
        });
    estimates.entrySet().stream()
        .filter(entry -> entry.getValue().adoptedCost > 1 && !entry.getValue().hasDelayedQuery)
        .sorted(Comparator.comparingDouble(entry -> -entry.getValue().adoptedCost))
        .limit(Math.max(1, nodeCount / NODES_PER_STRAGGLER))
        .forEach(entry -> slowIds.add(entry.getKey()));
    SortedMap<Integer, Double> costs = new TreeMap<>();
    estimates.forEach(
        (nodeId, estimate) -> {
          if (slowIds.contains(nodeId)) {
            costs.put(nodeId, scaleCost(nodeId, estimate.adoptedCost, slowIds));
          }
        });
    return costs;
  }

  private double scaleCost(int nodeId, double cost, Set<Integer> slowIds) {
    boolean isIsolated =
        slowIds.stream()
            .mapToInt(slowId -> Math.abs(slowId - nodeId))
            .allMatch(
                offset ->
                    offset == 0 || Math.min(offset, nodeCount - offset) >= MIN_EXCLUSION_DISTANCE);
    double scaledCost = cost >= MIN_EXCLUDED_COST && isIsolated ? cost * EXCLUSION_FACTOR : cost;
    return nodeId == gatewayNodeId ? Math.min(scaledCost, MAX_GATEWAY_COST) : scaledCost;
  }

  private void decayEstimate(Estimate estimate) {
    long nowNanos = clock.getNanos();
    if (estimate.logCost > 0) {
      estimate.logCost *=
          Math.pow(0.5, (double) (nowNanos - estimate.updateNanos) / (double) HALF_LIFE.toNanos());
    }
    estimate.updateNanos = nowNanos;
  }

  private static void adoptCost(Estimate estimate) {
    double cost = Math.exp(estimate.logCost);
    double changeFactor = Math.max(cost / estimate.adoptedCost, estimate.adoptedCost / cost);
    if (cost <= MAX_RECOVERED_COST) {
      estimate.adoptedCost = 1;
    } else if (changeFactor
        >= (estimate.adoptedCost > 1 ? MIN_COST_CHANGE_FACTOR : MIN_STRAGGLER_COST)) {
      estimate.adoptedCost = cost;
    }
  }
}
