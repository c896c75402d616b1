package io.lepanto.dataflow.join;

import io.lepanto.dataflow.QueryOptions.JoinDistribution;
import io.lepanto.dataflow.QueryOptions.SkewHandling;
import io.lepanto.dataflow.distribution.DistributedRows;
import io.lepanto.dataflow.distribution.Distribution;
import io.lepanto.dataflow.distribution.Distribution.Fixed;
import io.lepanto.dataflow.distribution.Distribution.Hashed;
import io.lepanto.dataflow.distribution.Distribution.Layout;
import io.lepanto.dataflow.distribution.DistributionPredictor;
import io.lepanto.dataflow.distribution.Redistributor;
import io.lepanto.dataflow.exchange.Measurement;
import io.lepanto.dataflow.join.JoinCosts.Strategy;
import io.lepanto.dataflow.scan.ScanExecutor;
import io.lepanto.dataflow.scan.ScanFilter;
import io.lepanto.dataflow.task.TaskState;
import io.lepanto.operator.RowSource;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.JoinKey;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one join across the cluster. It buffers and measures the build side and offers its keys to
 * the probe side's scans. Then it runs the filtered probe side until its size is decisive, and only
 * then chooses which side moves. All tasks see the same measurements, so they choose alike.
 */
public final class JoinExecutor {
  /** A build side is broadcast at once if each node scans this many rows for each of its rows. */
  private static final int NEGLIGIBLE_BUILD_RATIO = 128;

  /**
   * The same for a build side that fits the cache, whose shared filter would cost about as much.
   */
  private static final int NEGLIGIBLE_CACHED_BUILD_RATIO = 24;

  /** An input with fewer rows is not searched for hot keys. */
  private static final long MIN_SKEWED_ROW_COUNT = 4096;

  private final TaskState task;
  private final PlanNode.Join join;
  private final JoinCriteria criteria;
  private final JoinDistribution setting;
  private final LocalJoins joins;
  private final BuildSide build;
  private final int nodeCount;
  private final Redistributor redistributor;
  private final List<Column> keyColumns;

  /** What is known of the probe side's size, for EXPLAIN ANALYZE. */
  private String probeDescription = "";

  private boolean isProbeSmall;

  /**
   * Buffers the build side on each node, unless it can be joined slice by slice.
   *
   * @param keyColumns the columns by which this join or an operator above it matches or groups rows
   */
  public JoinExecutor(
      TaskState task,
      ScanExecutor scanExecutor,
      PlanNode.Join join,
      DistributedRows buildRows,
      List<Column> keyColumns) {
    this.keyColumns = keyColumns;
    redistributor = task.getRedistributor();
    this.task = task;
    this.join = join;
    criteria = JoinCriteria.of(join);
    setting = task.getOptions().joinDistribution();
    joins = new LocalJoins(task);
    nodeCount = task.getAssignment().nodeIds().size();
    build =
        new BuildSide(
            task,
            joins,
            redistributor.allowStealingUnlessGrouped(
                join.type().tracksRightMatches() ? removeCopies(buildRows) : buildRows, keyColumns),
            () -> scanExecutor.countLargestScan(join.left()));
  }

  /** Broadcasts the build side if no probe side could make that wrong, and offers its filters. */
  public List<ScanFilter> prepareBuildSide() {
    Distribution probe = DistributionPredictor.predictDistribution(join.left());
    if (!isColocated(join, probe, build.getDistribution())
        && !join.type().tracksRightMatches()
        && isBroadcastCertain()) {
      recordDecision("broadcast the build side");
      build.broadcastRows();
    }
    return new JoinFilters(task, join, build).offerFilters(joins);
  }

  /** Returns the join with {@code probeRows}, reduced to {@code outputs}. */
  public DistributedRows joinWith(DistributedRows probeRows, List<Column> outputs) {
    DistributedRows probe =
        isColocated(join, probeRows.distribution(), build.getDistribution())
            ? probeRows
            : removeCopies(probeRows);
    DistributedRows result =
        isColocated(join, probe.distribution(), build.getDistribution())
            ? joinInPlace(probe, outputs)
            : joinAcrossNodes(probe, outputs);
    return result.addReleaseAction(joins::closeBuffers);
  }

  /** Returns whether every pair of matching rows is on one node, and is reported only there. */
  static boolean isColocated(PlanNode.Join join, Distribution probe, Distribution build) {
    JoinType type = join.type();
    if (build == Fixed.REPLICATED) {
      return !type.tracksRightMatches();
    } else if (probe == Fixed.REPLICATED) {
      return !type.keepsUnmatchedLeftRows() && type != JoinType.SEMI;
    } else if (probe instanceof Hashed left && build instanceof Hashed right) {
      return left.layout() == right.layout()
          && left.key().size() == right.key().size()
          && IntStream.range(0, left.key().size())
              .allMatch(
                  index ->
                      join.keys().stream()
                          .anyMatch(
                              key ->
                                  left.key().get(index).contains(key.left())
                                      && right.key().get(index).contains(key.right())));
    }
    return probe == Fixed.GATEWAY && build == Fixed.GATEWAY;
  }

  /** Returns {@code rows} such that each is on one node only. */
  private DistributedRows removeCopies(DistributedRows rows) {
    return rows.distribution() == Fixed.REPLICATED
        ? redistributor.moveToGateway(rows, List.of(), false)
        : rows;
  }

  private boolean isBroadcastCertain() {
    if (setting != JoinDistribution.AUTOMATIC) {
      return setting == JoinDistribution.BROADCAST;
    }
    Measurement size = build.getSize();
    int ratio =
        build.getWeight() <= JoinCosts.MAX_CACHED_WEIGHT
            ? NEGLIGIBLE_CACHED_BUILD_RATIO
            : NEGLIGIBLE_BUILD_RATIO;
    return size.hasRows()
        || (size.rowCount() * ratio <= build.getProbeScanRowCount() / nodeCount
            && JoinCosts.fitsBroadcast(build.getWeight(), build.getMemoryLimitBytes()));
  }

  private DistributedRows joinInPlace(DistributedRows probe, List<Column> outputs) {
    return new ColocatedJoin(task, joins, join, build, probe, outputs).joinRows();
  }

  private DistributedRows joinAcrossNodes(DistributedRows unmeasured, List<Column> outputs) {
    List<JoinKey> probeKeys =
        unmeasured.distribution() instanceof Hashed hashed
            ? hashed.matchKey(join.keys(), JoinKey::left)
            : null;
    List<JoinKey> buildKeys = probeKeys == null ? build.matchKeys(join.keys()) : null;
    JoinCosts costs =
        new JoinCosts(
            criteria,
            nodeCount,
            build.getWeight(),
            buildKeys == null,
            probeKeys == null,
            build.getMemoryLimitBytes());
    DistributedRows probe = unmeasured;
    Strategy strategy = findForcedStrategy();
    if (strategy == null && costs.getDecisiveProbeWeight() > 0) {
      probe = redistributor.allowStealingUnlessGrouped(probe, keyColumns);
      PrefetchedRows prefetched = prefetchRows(probe, costs.getDecisiveProbeWeight());
      probe = probe.withSource(prefetched.getRows());
      strategy = chooseStrategy(costs, prefetched);
    } else if (strategy == null) {
      strategy = costs.chooseStrategy(0, false);
    }
    return switch (strategy) {
      case BROADCAST_BUILD -> broadcastBuild(probe, outputs);
      case BROADCAST_PROBE -> broadcastProbe(redistributor.allowStealing(probe), outputs);
      case REPARTITION ->
          repartition(
              costs.movesProbe() ? redistributor.allowStealing(probe) : probe,
              probeKeys != null ? probeKeys : Objects.requireNonNullElse(buildKeys, join.keys()),
              costs,
              outputs);
    };
  }

  private @Nullable Strategy findForcedStrategy() {
    return switch (setting) {
      case AUTOMATIC -> null;
      case BROADCAST -> criteria.canBroadcastRight() ? Strategy.BROADCAST_BUILD : null;
      case BROADCAST_PROBE -> criteria.canBroadcastLeft() ? Strategy.BROADCAST_PROBE : null;
      case REPARTITION -> join.keys().isEmpty() ? Strategy.BROADCAST_BUILD : Strategy.REPARTITION;
    };
  }

  private PrefetchedRows prefetchRows(DistributedRows rows, long weightLimit) {
    return new PrefetchedRows(
        task.getContext(), rows.source(), joins.createBuffer(rows.columns()), weightLimit);
  }

  private Strategy chooseStrategy(JoinCosts costs, PrefetchedRows probe) {
    long[] sums =
        task.getExchange()
            .sumValues(probe.getRowCount(), probe.getWeight(), probe.isComplete() ? 0 : 1);
    long rowCount = sums[0];
    long weight = sums[1];
    boolean isComplete = sums[2] == 0;
    probeDescription = "; probe %s%d rows".formatted(isComplete ? "" : "over ", rowCount);
    isProbeSmall = isComplete && rowCount < MIN_SKEWED_ROW_COUNT;
    if (isComplete) {
      return costs.chooseStrategy(weight, true);
    }
    // The busiest node decides the time. Its rows count for more if memory set their limit.
    long provenWeight = (costs.getDecisiveProbeWeight() + 2) * nodeCount;
    long scannedWeight = build.getProbeScanRowCount() * (weight / rowCount);
    return costs.chooseStrategy(Math.max(provenWeight, scannedWeight), false);
  }

  private DistributedRows broadcastBuild(DistributedRows probe, List<Column> outputs) {
    recordDecision("broadcast the build side");
    JoinInput probeInput = JoinInput.of(probe.columns(), probe.source());
    if (join.type().tracksRightMatches()) {
      return new DistributedRows(
          outputs,
          new BroadcastJoin(task, joins).joinRows(criteria, probeInput, build.toInput(), outputs),
          Fixed.ARBITRARY);
    }
    build.broadcastRows();
    return joinInPlace(probe, outputs);
  }

  private DistributedRows broadcastProbe(DistributedRows probe, List<Column> outputs) {
    recordDecision("broadcast the probe side");
    JoinCriteria swapped = criteria.swapSides();
    JoinInput probeInput = JoinInput.of(probe.columns(), probe.source());
    return new DistributedRows(
        outputs,
        new BroadcastJoin(task, joins).joinRows(swapped, build.toInput(), probeInput, outputs),
        swapped.type().tracksRightMatches()
            ? Fixed.ARBITRARY
            : Distribution.deriveForJoin(join, Fixed.REPLICATED, build.getDistribution()));
  }

  private DistributedRows repartition(
      DistributedRows probe, List<JoinKey> keys, JoinCosts moves, List<Column> outputs) {
    recordDecision(
        "repartition "
            + (moves.movesBuild() && moves.movesProbe()
                ? "both sides"
                : moves.movesBuild() ? "the build side" : "the probe side"));
    Layout layout;
    if (!moves.movesProbe() && probe.distribution() instanceof Hashed hashed) {
      layout = hashed.layout();
    } else {
      layout = moves.movesBuild() ? redistributor.chooseLayout() : build.getLayout();
    }
    PartitionedSide buildSide =
        new PartitionedSide(task, joins, build.toInput(), keys, JoinKey::right, layout);
    PartitionedSide probeSide =
        new PartitionedSide(
            task,
            joins,
            JoinInput.of(probe.columns(), probe.source()),
            keys,
            JoinKey::left,
            layout);
    Distribution buildDistribution = build.getDistribution();
    Distribution probeDistribution = probe.distribution();
    if (moves.movesBuild()) {
      buildSide.repartitionRows(maySkew(build.getSize().rowCount() < MIN_SKEWED_ROW_COUNT));
      buildDistribution = Hashed.createOn(keys.stream().map(JoinKey::right).toList(), layout);
    }
    if (moves.movesProbe()) {
      probeSide.repartitionRows(maySkew(isProbeSmall));
      probeDistribution = Hashed.createOn(keys.stream().map(JoinKey::left).toList(), layout);
    }
    RepartitionedJoin repartitioned =
        new RepartitionedJoin(task, joins, criteria, probeSide, buildSide);
    RowSource result = repartitioned.joinRows(outputs, task.getStatistics(join));
    return new DistributedRows(
        outputs,
        result,
        repartitioned.hasHotKeys()
            ? Fixed.ARBITRARY
            : Distribution.deriveForJoin(join, probeDistribution, buildDistribution));
  }

  private boolean maySkew(boolean isSmall) {
    SkewHandling handling = task.getOptions().skewHandling();
    return handling == SkewHandling.AGGRESSIVE || (handling == SkewHandling.ON && !isSmall);
  }

  private void recordDecision(String strategy) {
    Measurement size = build.getSize();
    task.getStatistics(join)
        .addDecision(
            "%s (build %d rows, %d bytes%s; probe scan %d rows)"
                .formatted(
                    strategy,
                    size.rowCount(),
                    size.byteCount(),
                    probeDescription,
                    build.getProbeScanRowCount()));
  }
}
