package io.lepanto.operator.aggregate;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.ForwardingConsumer;
import io.lepanto.operator.OperatorContext;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.RowSources;
import io.lepanto.operator.aggregate.RowSink.Kind;
import io.lepanto.operator.memory.MemoryReservation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Grouping and aggregation, in one step or in a partial and a final step with an exchange between.
 * A state row has the group columns and then the intermediate states of the calls.
 *
 * <p>Every driver first reduces its own rows with a {@link PartialAggregator}, whose table fits the
 * L2 cache. If that leaves only small tables, they are merged into one. Otherwise the remaining
 * rows go through {@link AggregationPartitions}, so that no large table is ever probed at random.
 */
public final class HashAggregation {
  /** The most groups that one thread merges into the largest table, in place of partitioning. */
  private static final int MAX_SERIAL_MERGE_GROUP_COUNT = 1 << 16;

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
    return aggregateAll(input, Kind.RAW);
  }

  /** Lazily streams state rows for raw rows. An empty input has no state rows. */
  public RowSource aggregatePartial(RowSource input) {
    return consumers -> {
      RepeatSampler sampler = new RepeatSampler();
      try (MemoryReservation reservation = context.getMemoryAccount().createReservation();
          AggregationPartitions partitions =
              new AggregationPartitions(context, specification, reservation, 0)) {
        input.produce(
            () ->
                createAggregator(
                    Kind.RAW,
                    reservation,
                    new StateStreamer(specification, sampler, partitions, consumers.get())));
        partitions
            .mergePartitions(consumer -> groups -> groups.emitStates(consumer::accept))
            .produce(consumers);
      }
    };
  }

  /** Consumes state rows and returns the results. */
  public RowSource aggregateFinal(RowSource states) {
    return aggregateAll(states, Kind.STATE);
  }

  private RowSource aggregateAll(RowSource input, Kind kind) {
    MemoryReservation reservation = context.getMemoryAccount().createReservation();
    AggregationPartitions partitions =
        new AggregationPartitions(context, specification, reservation, 0);
    List<PartialAggregator> aggregators =
        reduceRows(input, () -> createAggregator(kind, reservation, partitions.createWriter()));
    aggregators.sort(Comparator.comparingInt(aggregator -> -countGroups(aggregator)));
    long mergedGroupCount =
        aggregators.stream().skip(1).mapToLong(HashAggregation::countGroups).sum();
    // The reference is cleared on use, because a plan keeps its sources until the query ends.
    AtomicReference<@Nullable RowSource> results = new AtomicReference<>();
    if (!partitions.hasRows() && mergedGroupCount <= MAX_SERIAL_MERGE_GROUP_COUNT) {
      AggregationTable table = mergeTables(aggregators);
      results.set(
          RowSources.createParallel(
              context,
              table.getBatchCount(),
              consumer -> {
                RowBatch batch = RowBatch.create(specification.getResultRepresentations());
                return batchIndex -> emitResults(table, batchIndex, batch, consumer);
              }));
    } else {
      context.runTasks(aggregators.size(), index -> aggregators.get(index).finish());
      results.set(partitions.mergePartitions(this::createResultEmitter));
    }
    return consumers -> {
      try (reservation;
          partitions) {
        requireNonNull(results.getAndSet(null), "the results can be produced only once")
            .produce(consumers);
      }
    };
  }

  private PartialAggregator createAggregator(
      Kind kind, MemoryReservation reservation, RowSink sink) {
    return new PartialAggregator(
        new AccountedTable(context, specification, reservation), kind, sink);
  }

  /**
   * Lends unfinished aggregators to drivers, so that an input with many phases needs only a few.
   */
  private static List<PartialAggregator> reduceRows(
      RowSource input, Supplier<PartialAggregator> factory) {
    Queue<PartialAggregator> idleAggregators = new ConcurrentLinkedQueue<>();
    input.produce(
        () -> {
          PartialAggregator aggregator =
              Objects.requireNonNullElseGet(idleAggregators.poll(), factory);
          return new ForwardingConsumer(aggregator) {
            @Override
            public void accept(RowBatch batch) {
              aggregator.accept(batch);
            }

            @Override
            public void finish() {
              idleAggregators.add(aggregator);
            }
          };
        });
    return new ArrayList<>(idleAggregators);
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
      aggregator.getGroups().emitStates(states -> merged.addRows(states, Kind.STATE));
    }
    return merged;
  }

  private AggregationPartitions.TableConsumer createResultEmitter(BatchConsumer consumer) {
    RowBatch batch = RowBatch.create(specification.getResultRepresentations());
    return groups -> {
      for (int batchIndex = 0; batchIndex < groups.getTable().getBatchCount(); batchIndex++) {
        context.checkpoint();
        emitResults(groups.getTable(), batchIndex, batch, consumer);
      }
    };
  }

  private static void emitResults(
      AggregationTable table, int batchIndex, RowBatch batch, BatchConsumer consumer) {
    table.writeResults(batchIndex, batch);
    consumer.accept(batch);
  }
}
