package io.lepanto.execution.operator.aggregate;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.execution.memory.MemoryReservation;
import io.lepanto.execution.operator.BatchConsumer;
import io.lepanto.execution.operator.ChunkStore;
import io.lepanto.execution.operator.ForwardingConsumer;
import io.lepanto.execution.operator.OperatorContext;
import io.lepanto.execution.operator.PartitionedBuffer;
import io.lepanto.execution.operator.RowBuffer;
import io.lepanto.execution.operator.RowSource;
import io.lepanto.execution.operator.RowSources;
import io.lepanto.execution.operator.aggregate.AggregationTable.InputKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/**
 * Grouping and aggregation, in one step or in a partial and a final step with an exchange between.
 * A state row has the group columns and then the intermediate states of the calls.
 *
 * <p>Every driver first reduces its own rows with a {@link PartialAggregator}. If that leaves only
 * small tables, they are merged into one. Otherwise the state rows go to hash partitions, which
 * spill as needed, and each partition is merged by one driver in a table that fits its cache. A
 * partition that does not fit in memory is partitioned again.
 */
public final class HashAggregation {
  /** The most groups that one thread merges into the largest table, in place of partitioning. */
  private static final int MAX_SERIAL_MERGE_GROUP_COUNT = 1 << 15;

  private final OperatorContext context;
  private final AggregationSpecification specification;
  private final List<Representation> stateRepresentations;

  public HashAggregation(OperatorContext context, AggregationSpecification specification) {
    this.context = context;
    this.specification = specification;
    stateRepresentations = new AggregationTable(specification).getStateRepresentations();
  }

  public List<Representation> getStateRepresentations() {
    return stateRepresentations;
  }

  /** Consumes raw rows and returns the results. */
  public RowSource aggregateSingle(RowSource input) {
    return aggregateAll(input, InputKind.RAW);
  }

  /** Lazily streams state rows for raw rows. An empty input has no state rows. */
  public RowSource aggregatePartial(RowSource input) {
    MemoryReservation reservation = context.getMemoryAccount().createReservation();
    return input.addOperator(
        downstream ->
            new PartialAggregator(context, specification, InputKind.RAW, reservation, downstream));
  }

  /** Consumes state rows and returns the results. */
  public RowSource aggregateFinal(RowSource states) {
    return aggregateAll(states, InputKind.STATE);
  }

  private RowSource aggregateAll(RowSource input, InputKind kind) {
    MemoryReservation reservation = context.getMemoryAccount().createReservation();
    PartitionedBuffer partitions = createPartitions(ChunkStore.createInMemory(context), 0);
    AggregatorPool pool = new AggregatorPool(kind, reservation, partitions);
    input.produce(pool::borrowAggregator);
    List<PartialAggregator> aggregators = new ArrayList<>(pool.idleAggregators);
    aggregators.sort(Comparator.comparingInt(aggregator -> -countGroups(aggregator)));
    long mergedGroupCount =
        aggregators.stream().skip(1).mapToLong(HashAggregation::countGroups).sum();
    RowSource results;
    if (!pool.hasFlushed && mergedGroupCount <= MAX_SERIAL_MERGE_GROUP_COUNT) {
      results = emitResults(mergeTables(aggregators));
    } else {
      context.runTasks(aggregators.size(), index -> aggregators.get(index).finish());
      results =
          RowSources.createParallel(
              context,
              PartitionedBuffer.PARTITION_COUNT,
              consumer -> {
                PartitionMerger merger = new PartitionMerger(reservation, consumer);
                return index -> merger.mergePartition(partitions.getPartition(index), 1);
              });
    }
    return consumers -> {
      results.produce(consumers);
      partitions.close();
      reservation.close();
    };
  }

  private static int countGroups(PartialAggregator aggregator) {
    return aggregator.getGroups().getTable().getGroupCount();
  }

  private AggregationTable mergeTables(List<PartialAggregator> aggregators) {
    if (aggregators.isEmpty()) {
      return new AggregationTable(specification);
    }
    AggregationTable merged = aggregators.getFirst().getGroups().getTable();
    for (PartialAggregator aggregator : aggregators.subList(1, aggregators.size())) {
      aggregator.getGroups().emitStates(states -> merged.addRows(states, InputKind.STATE));
    }
    return merged;
  }

  private RowSource emitResults(AggregationTable table) {
    return RowSources.createParallel(
        context,
        table.getBatchCount(),
        consumer -> {
          RowBatch results = RowBatch.create(specification.getResultRepresentations());
          return batchIndex -> {
            table.writeResults(batchIndex, results);
            consumer.accept(results);
          };
        });
  }

  private PartitionedBuffer createPartitions(ChunkStore store, int level) {
    int[] keyColumns = IntStream.range(0, specification.groupColumns().length).toArray();
    return new PartitionedBuffer(store, stateRepresentations, keyColumns, level);
  }

  /** Lends aggregators to drivers, so that an input with many phases still needs only a few. */
  private final class AggregatorPool {
    private final Queue<PartialAggregator> idleAggregators = new ConcurrentLinkedQueue<>();
    private final InputKind kind;
    private final MemoryReservation reservation;
    private final PartitionedBuffer partitions;
    private volatile boolean hasFlushed;

    AggregatorPool(InputKind kind, MemoryReservation reservation, PartitionedBuffer partitions) {
      this.kind = kind;
      this.reservation = reservation;
      this.partitions = partitions;
    }

    BatchConsumer borrowAggregator() {
      PartialAggregator aggregator =
          Objects.requireNonNullElseGet(idleAggregators.poll(), this::createAggregator);
      return new BatchConsumer() {
        @Override
        public void accept(RowBatch batch) {
          aggregator.accept(batch);
        }

        @Override
        public void finish() {
          idleAggregators.add(aggregator);
        }
      };
    }

    private PartialAggregator createAggregator() {
      BatchConsumer writer =
          new ForwardingConsumer(partitions.createWriter()) {
            @Override
            public void accept(RowBatch batch) {
              hasFlushed = true;
              downstream.accept(batch);
            }
          };
      return new PartialAggregator(context, specification, kind, reservation, writer);
    }
  }

  /** Turns whole partitions into results for one driver. */
  private final class PartitionMerger {
    private final AccountedTable groups;
    private final BatchConsumer consumer;
    private final RowBatch scratch = RowBatch.create(stateRepresentations);
    private final RowBatch results = RowBatch.create(specification.getResultRepresentations());

    PartitionMerger(MemoryReservation reservation, BatchConsumer consumer) {
      this.groups = new AccountedTable(context, specification, reservation);
      this.consumer = consumer;
    }

    void mergePartition(RowBuffer partition, int nextLevel) {
      if (partition.getRowCount() == 0 || consumer.isSatisfied()) {
        return;
      }
      AggregationTable table = groups.getTable();
      table.clear();
      for (int chunk = 0; chunk < partition.getChunkCount(); chunk++) {
        context.checkpoint();
        table.addRows(partition.readChunk(chunk, scratch), InputKind.STATE);
        if (groups.tryReserveGrowth()) {
          continue;
        }
        if (table.getGroupCount() > 1 && nextLevel < PartitionedBuffer.LEVEL_COUNT) {
          groups.releaseTable();
          splitPartition(partition, nextLevel);
          return;
        }
        groups.reserveGrowth();
      }
      partition.close();
      for (int batchIndex = 0; batchIndex < table.getBatchCount(); batchIndex++) {
        context.checkpoint();
        table.writeResults(batchIndex, results);
        consumer.accept(results);
      }
    }

    private void splitPartition(RowBuffer partition, int level) {
      try (PartitionedBuffer parts = createPartitions(ChunkStore.createOnDisk(context), level)) {
        partition.replayInOrder(parts.createWriter());
        partition.close();
        for (int index = 0; index < PartitionedBuffer.PARTITION_COUNT; index++) {
          mergePartition(parts.getPartition(index), level + 1);
        }
      }
    }
  }
}
