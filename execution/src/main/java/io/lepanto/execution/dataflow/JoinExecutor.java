package io.lepanto.execution.dataflow;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.execution.dataflow.Distribution.Fixed;
import io.lepanto.execution.dataflow.Distribution.Hashed;
import io.lepanto.execution.dataflow.QueryOptions.JoinDistribution;
import io.lepanto.execution.expression.RowFilter;
import io.lepanto.execution.function.StatementContext;
import io.lepanto.execution.operator.Columns;
import io.lepanto.execution.operator.RowBuffer;
import io.lepanto.execution.operator.RowSource;
import io.lepanto.execution.operator.filter.RuntimeFilter;
import io.lepanto.execution.operator.join.HashJoin;
import io.lepanto.execution.operator.join.JoinSpecification;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.JoinKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one join across the cluster. It evaluates the build side, measures it, moves it if the
 * inputs are not co-located, offers its keys to the probe side's scans, and only then evaluates the
 * probe side. All tasks see the same measurements, so they make the same choices.
 */
final class JoinExecutor {
  /** A build side of this size is broadcast whatever the size of the probe side. */
  private static final long SMALL_BUILD_BYTES = 64 << 10;

  /** Above this, the pieces of a runtime filter (about 1.3 bytes a key) are not shared. */
  private static final long MAX_SHARED_FILTER_KEYS = 16 << 20;

  /** Totals over all nodes. The probe rows are an upper bound from the zone maps. */
  private record Sizes(long buildRows, long buildBytes, long probeRows) {}

  private final TaskState task;
  private final ScanExecutor scanExecutor;
  private final PlanNode.Join join;
  private final Redistributor redistributor;
  private final List<Column> buildColumns;
  private RowBuffer build;
  private Distribution buildDistribution;
  private @Nullable Sizes sizes;

  /** Buffers the build side on each node. */
  JoinExecutor(
      TaskState task, ScanExecutor scanExecutor, PlanNode.Join join, DistributedRows buildRows) {
    this.task = task;
    this.scanExecutor = scanExecutor;
    this.join = join;
    this.redistributor = task.getRedistributor();
    buildColumns = buildRows.columns();
    build = redistributor.materialize(buildRows, buildRows.source());
    buildDistribution = buildRows.distribution();
  }

  /** Places the build side for the predicted probe side, and returns the filters that it offers. */
  List<ScanFilter> prepareBuildSide() {
    placeBuildSide(DistributionPredictor.predictDistribution(join.left()));
    if (!task.getOptions().usesRuntimeFilters() || join.type().keepsUnmatchedLeftRows()) {
      return List.of();
    }
    if (buildDistribution == Fixed.REPLICATED) {
      return join.keys().stream().map(key -> offerFilter(List.of(key))).toList();
    }
    List<JoinKey> partitionKeys = matchBuildKeys();
    return partitionKeys == null ? List.of() : List.of(offerFilter(partitionKeys));
  }

  /** Returns the join with {@code probe}, reduced to {@code outputColumns}. */
  DistributedRows joinWith(DistributedRows probe, List<Column> outputColumns) {
    placeBuildSide(probe.distribution());
    DistributedRows placedProbe = placeProbeSide(probe);
    RowBuffer finalBuild = build;
    RowSource joined =
        HashJoin.join(
            task.getContext(), specify(probe, outputColumns), finalBuild, placedProbe.source());
    RowSource source =
        consumers -> {
          try (finalBuild) {
            joined.produce(consumers);
          }
        };
    return new DistributedRows(
        outputColumns,
        source,
        Distribution.deriveForJoin(join, placedProbe.distribution(), buildDistribution));
  }

  /** Returns whether every pair of matching rows is on one node, and is reported only there. */
  static boolean isColocated(PlanNode.Join join, Distribution probe, Distribution build) {
    JoinType type = join.type();
    if (build == Fixed.REPLICATED) {
      return !type.tracksRightMatches();
    } else if (probe == Fixed.REPLICATED) {
      return !type.keepsUnmatchedLeftRows() && type != JoinType.SEMI;
    } else if (probe instanceof Hashed left && build instanceof Hashed right) {
      return left.key().size() == right.key().size()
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

  /** Afterwards the inputs are co-located, or the probe side can move to the build side. */
  private void placeBuildSide(Distribution probe) {
    if (isColocated(join, probe, buildDistribution)) {
      return;
    }
    DistributedRows rows =
        new DistributedRows(buildColumns, Redistributor.produceOnce(build), buildDistribution);
    List<JoinKey> probeKeys =
        probe instanceof Hashed hashed ? hashed.matchKey(join.keys(), JoinKey::left) : null;
    if (shouldBroadcast(probeKeys != null)) {
      recordMove("broadcast the build side");
      build = redistributor.broadcast(rows, source -> redistributor.materialize(rows, source));
      buildDistribution = Fixed.REPLICATED;
    } else if (join.keys().isEmpty()) {
      build = redistributor.gather(rows, source -> redistributor.materialize(rows, source));
      buildDistribution = Fixed.GATEWAY;
    } else if (probeKeys != null || matchBuildKeys() == null) {
      recordMove("repartition the build side");
      List<Column> key =
          (probeKeys != null ? probeKeys : join.keys()).stream().map(JoinKey::right).toList();
      build =
          redistributor.repartition(rows, key, source -> redistributor.materialize(rows, source));
      buildDistribution = Hashed.createOn(key);
    }
  }

  private DistributedRows placeProbeSide(DistributedRows probe) {
    if (isColocated(join, probe.distribution(), buildDistribution)) {
      return probe;
    }
    List<JoinKey> partitionKeys = matchBuildKeys();
    if (partitionKeys == null) {
      recordMove("gather both sides");
      return redistributor.moveToGateway(probe, List.of(), false);
    }
    recordMove("repartition the probe side");
    return redistributor.moveToPartitions(
        probe, partitionKeys.stream().map(JoinKey::left).toList());
  }

  private boolean shouldBroadcast(boolean isProbePartitionedOnKeys) {
    JoinDistribution choice = task.getOptions().joinDistribution();
    if (join.type().tracksRightMatches()) {
      return false;
    } else if (join.keys().isEmpty() || choice == JoinDistribution.BROADCAST) {
      return true;
    } else if (isProbePartitionedOnKeys || choice == JoinDistribution.REPARTITION) {
      return false;
    }
    // Every node receives and builds all of a broadcast side; a repartition moves each row once.
    Sizes total = measureSizes();
    double probeBytes = (double) total.probeRows() * join.left().getOutputs().size() * Long.BYTES;
    int nodeCount = task.getAssignment().nodeIds().size();
    return total.buildBytes() <= SMALL_BUILD_BYTES
        || (2.0 * nodeCount * total.buildBytes() < probeBytes
            && total.buildBytes() < task.getContext().getMemoryAccount().getLimitBytes() / 4);
  }

  /** Returns the join keys on which the build side is partitioned, or null if it is not. */
  private @Nullable List<JoinKey> matchBuildKeys() {
    return buildDistribution instanceof Hashed hashed
        ? hashed.matchKey(join.keys(), JoinKey::right)
        : null;
  }

  private Sizes measureSizes() {
    if (sizes == null) {
      long[] sums =
          task.getExchange()
              .sumValues(
                  build.getRowCount(),
                  build.getSizeInBytes(),
                  scanExecutor.countLargestScan(join.left()));
      sizes = new Sizes(sums[0], sums[1], sums[2]);
    }
    return sizes;
  }

  private void recordMove(String move) {
    String evidence =
        sizes == null
            ? ""
            : " (build %d rows, %d bytes; probe at most %d rows)"
                .formatted(sizes.buildRows(), sizes.buildBytes(), sizes.probeRows());
    task.getStatistics(join).addDecision(move + evidence);
  }

  private ScanFilter offerFilter(List<JoinKey> keys) {
    return new ScanFilter(
        keys.stream().map(JoinKey::left).toList(),
        (isScanPartitionedOnKey, scannedRowCount) -> {
          if (buildDistribution == Fixed.REPLICATED || isScanPartitionedOnKey) {
            // This node has every build key that its scan can meet.
            return build.getRowCount() <= scannedRowCount / 2 ? buildFilter(keys) : null;
          }
          Sizes total = measureSizes();
          long probeRowsPerNode = total.probeRows() / task.getAssignment().nodeIds().size();
          boolean isWorthSharing =
              total.buildRows() <= Math.min(total.probeRows() / 4, probeRowsPerNode)
                  && total.buildRows() <= MAX_SHARED_FILTER_KEYS;
          return isWorthSharing ? shareFilter(buildFilter(keys)) : null;
        });
  }

  private RuntimeFilter buildFilter(List<JoinKey> keys) {
    return RuntimeFilter.build(
        task.getContext(),
        build,
        Columns.findIndexes(buildColumns, keys.stream().map(JoinKey::right).toList()),
        keys.stream().anyMatch(JoinKey::nullsAreEqual));
  }

  /** Gives each node every node's piece. The pieces are never merged, so none is oversized. */
  private RuntimeFilter shareFilter(RuntimeFilter localPiece) {
    BinaryWriter writer = new BinaryWriter();
    localPiece.write(writer);
    RowBatch message = RowBatch.create(List.of(Representation.LONG, Representation.BYTES));
    message.appendValues(List.of((long) task.getNodeId(), ByteString.wrap(writer.toByteArray())));
    // A node outside the query owns no slice, so no key is looked up in its placeholder.
    List<RuntimeFilter> pieces =
        new ArrayList<>(Collections.nCopies(task.getAssignment().getFragmentCount(), localPiece));
    for (List<@Nullable Object> row :
        task.getExchange().shareRows(message).stream()
            .flatMap(batch -> IntStream.range(0, batch.getRowCount()).mapToObj(batch::getRow))
            .toList()) {
      byte[] encodedPiece = ((ByteString) Objects.requireNonNull(row.get(1))).getBytes();
      pieces.set(
          ((Long) Objects.requireNonNull(row.get(0))).intValue(),
          RuntimeFilter.read(new BinaryReader(encodedPiece)));
    }
    return RuntimeFilter.combinePieces(pieces, task.getAssignment().sliceOwners());
  }

  private JoinSpecification specify(DistributedRows probe, List<Column> outputColumns) {
    List<Column> combinedColumns = new ArrayList<>(probe.columns());
    combinedColumns.addAll(buildColumns);
    if (join.mark() != null) {
      combinedColumns.add(join.mark());
    }
    List<JoinSpecification.Key> keys =
        join.keys().stream()
            .map(
                key ->
                    new JoinSpecification.Key(
                        Columns.findIndex(probe.columns(), key.left()),
                        Columns.findIndex(buildColumns, key.right()),
                        key.nullsAreEqual()))
            .toList();
    return new JoinSpecification(
        join.type(),
        probe.getRepresentations(),
        keys,
        join.condition() == null ? null : specifyCondition(join.condition(), combinedColumns),
        Columns.findIndexes(combinedColumns, outputColumns));
  }

  private JoinSpecification.Condition specifyCondition(
      Expression condition, List<Column> combinedColumns) {
    List<Column> usedColumns = Expressions.listColumns(List.of(condition));
    StatementContext statement = task.getStatementContext();
    return new JoinSpecification.Condition(
        Columns.findIndexes(combinedColumns, usedColumns),
        () -> {
          RowFilter filter = RowFilter.compile(condition, usedColumns);
          return (batch, selection) -> filter.selectRows(batch, statement, selection);
        });
  }
}
