package io.lepanto.dataflow.executor;

import io.lepanto.common.vector.RowBatch;
import io.lepanto.dataflow.QueryOptions.TopGroupPruning;
import io.lepanto.dataflow.distribution.DistributedRows;
import io.lepanto.dataflow.distribution.Distribution.Fixed;
import io.lepanto.dataflow.distribution.Redistributor;
import io.lepanto.dataflow.exchange.Exchange;
import io.lepanto.dataflow.join.PrefetchedRows;
import io.lepanto.dataflow.task.TaskContext;
import io.lepanto.dataflow.task.TaskState;
import io.lepanto.operator.BatchSink;
import io.lepanto.operator.RowBuffer;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.aggregate.AggregationSpecification;
import io.lepanto.operator.aggregate.HashAggregation;
import io.lepanto.operator.memory.MemoryReservation;
import io.lepanto.operator.pruning.BucketBounds;
import io.lepanto.operator.pruning.GroupRanking;
import io.lepanto.operator.pruning.SkewSampler;
import io.lepanto.operator.pruning.TopBuckets;
import io.lepanto.operator.sort.Sort;
import io.lepanto.operator.sort.SortColumn;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Removes, ahead of an aggregation's exchange, the rows of groups that cannot be among the {@link
 * TopGroups}. A group keeps all its rows or none. See journal/top-n-aggregation.md.
 *
 * <ol>
 *   <li>The nodes sample their first rows, and vote on whether to try.
 *   <li>They buffer all rows, and add up an upper bound for each hash bucket of the group key.
 *   <li>They aggregate the few buckets with the largest bounds. The n-th of those groups is a lower
 *       bound on the n-th of all groups: the threshold.
 *   <li>They keep the rows of the buckets whose bound reaches the threshold.
 * </ol>
 */
final class TopGroupPruner {
  /** A node's sample, in the unit of {@code JoinCosts.weighRows}: 262,144 rows of three numbers. */
  private static final long SAMPLE_WEIGHT = 10 << 20;

  private final TaskState task;
  private final TaskContext context;
  private final Exchange exchange;
  private final TopGroups groups;
  private final DistributedRows input;
  private final GroupRanking ranking;

  TopGroupPruner(TaskState task, TopGroups groups, DistributedRows input) {
    this.task = task;
    this.groups = groups;
    this.input = input;
    context = task.getContext();
    exchange = task.getExchange();
    ranking =
        new GroupRanking(
            AggregationSpecification.resolve(
                input.columns(), groups.keyColumns(), List.of(groups.call())),
            groups.nullsFirst(),
            groups.groupLimit());
  }

  /** Returns the input with at least the rows of the top groups. It is collective. */
  DistributedRows pruneRows() {
    TopGroupPruning mode = task.getOptions().topGroupPruning();
    if (mode == TopGroupPruning.OFF
        || input.distribution() == Fixed.REPLICATED
        || input.distribution().groupsBy(groups.keyColumns())) {
      return input;
    }
    SkewSampler sampler = new SkewSampler(ranking);
    RowBuffer sample = createBuffer();
    PrefetchedRows prefetched =
        new PrefetchedRows(
            context,
            input.mapBatches(() -> sampler::sampleRows),
            sample,
            weight -> weight > SAMPLE_WEIGHT || sampler.hasEnded());
    RowSource rows =
        prefetched.isComplete() ? Redistributor.produceOnce(sample) : prefetched.getRows();
    boolean expectsGain = prefetched.getWeight() > SAMPLE_WEIGHT / 2 && sampler.predictGain();
    long voteCount = exchange.sumValues(expectsGain ? 1 : 0)[0];
    return input.withSource(
        mode == TopGroupPruning.AGGRESSIVE || 2 * voteCount > exchange.getNodeIds().size()
            ? selectRows(rows)
            : rows);
  }

  private RowSource selectRows(RowSource rows) {
    RowBuffer allRows = createBuffer();
    TopBuckets candidates = findCandidates(rows, allRows);
    if (!candidates.isUnbounded()) {
      RowBuffer candidateRows =
          task.getRedistributor().materialize(input, candidates.filterRows(allRows));
      TopBuckets survivors =
          candidates.selectReaching(
              findThreshold(candidates.selectLeaders().filterRows(candidateRows)));
      if (survivors != null) {
        allRows.close();
        recordDecision("keep the rows of " + survivors.describe());
        return survivors.filterRows(Redistributor.produceOnce(candidateRows));
      }
      candidateRows.close();
    }
    recordDecision("keep all rows, since the bounds exclude too few");
    return Redistributor.produceOnce(allRows);
  }

  /**
   * Copies {@code rows} to {@code buffer}, and returns the buckets with the largest bounds. The
   * bounds are repartitioned, so that a node sends and receives as many on any number of nodes.
   */
  private TopBuckets findCandidates(RowSource rows, RowBuffer buffer) {
    try (MemoryReservation reservation = context.getMemoryAccount().createReservation()) {
      reservation.forceReserve(context.getDriverCount() * BucketBounds.SIZE_IN_BYTES);
      BucketBounds localBounds = BucketBounds.measureRows(ranking, rows, buffer::createWriter);
      BucketBounds ownedBounds =
          exchange.repartition(
              new Exchange.Input(BucketBounds.REPRESENTATIONS, localBounds.toRows()),
              new int[] {0},
              BucketBounds::mergeRows);
      return new TopBuckets(
          ranking, shareLargest(ownedBounds.listEntries(), TopBuckets.computeCapacity(ranking)));
    }
  }

  /** Returns the n-th largest of the groups in {@code rows}, or 0 if fewer are positive. */
  private double findThreshold(RowSource rows) {
    HashAggregation aggregation = new HashAggregation(context, ranking.aggregation());
    int keyCount = groups.keyColumns().size();
    RowSource results =
        exchange.repartition(
            new Exchange.Input(
                aggregation.getStateRepresentations(), aggregation.aggregatePartial(rows)),
            IntStream.range(0, keyCount).toArray(),
            aggregation::aggregateFinal);
    LongStream.Builder values = LongStream.builder();
    Sort.selectTopRows(
            context,
            ranking.aggregation().getResultRepresentations(),
            List.of(new SortColumn(keyCount, true, ranking.nullsFirst())),
            ranking.groupLimit(),
            results)
        .produce(() -> new BatchSink(batch -> collectValues(batch, keyCount, values)));
    long[] largest = shareLargest(values.build().toArray(), ranking.groupLimit());
    return largest.length < ranking.groupLimit()
        ? 0
        : Double.longBitsToDouble(largest[ranking.groupLimit() - 1]);
  }

  /** Adds the positive results in {@code column} as the bits of doubles, which sort alike. */
  private void collectValues(RowBatch batch, int column, LongStream.Builder values) {
    double nullValue = ranking.nullsFirst() ? Double.POSITIVE_INFINITY : 0;
    for (int row = 0; row < batch.getRowCount(); row++) {
      double value =
          batch.getColumn(column).getValue(row) instanceof Number number
              ? number.doubleValue()
              : nullValue;
      if (value > 0) {
        values.add(Double.doubleToLongBits(value));
      }
    }
  }

  /** Returns the {@code limit} largest of all nodes' {@code values}, in descending order. */
  private long[] shareLargest(long[] values, int limit) {
    return exchange.combineValues(
        selectLargest(List.of(values), limit), long[].class, parts -> selectLargest(parts, limit));
  }

  private static long[] selectLargest(List<long[]> parts, int limit) {
    long[] ascending = parts.stream().flatMapToLong(Arrays::stream).toArray();
    Arrays.sort(ascending);
    long[] largest = new long[Math.min(limit, ascending.length)];
    Arrays.setAll(largest, index -> ascending[ascending.length - 1 - index]);
    return largest;
  }

  private RowBuffer createBuffer() {
    return new RowBuffer(context, input.getRepresentations());
  }

  private void recordDecision(String decision) {
    task.getStatistics(groups.aggregate())
        .addDecision("top %d groups: %s".formatted(ranking.groupLimit(), decision));
  }
}
