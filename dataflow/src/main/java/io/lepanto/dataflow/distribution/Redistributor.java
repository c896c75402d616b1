package io.lepanto.dataflow.distribution;

import io.lepanto.common.vector.RowBatch;
import io.lepanto.dataflow.distribution.Distribution.Fixed;
import io.lepanto.dataflow.distribution.Distribution.Hashed;
import io.lepanto.dataflow.distribution.Distribution.Layout;
import io.lepanto.dataflow.exchange.Exchange;
import io.lepanto.dataflow.exchange.SliceRouter;
import io.lepanto.operator.Limit;
import io.lepanto.operator.OperatorContext;
import io.lepanto.operator.RowBuffer;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.sort.SortColumn;
import io.lepanto.sql.plan.Column;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Changes the distribution of rows with the least communication that their current one allows.
 * Every method is collective.
 */
public final class Redistributor {
  private final OperatorContext context;
  private final Exchange exchange;
  private final int localNodeId;
  private final boolean isGateway;

  private final WorkAssignment assignment;
  private final Function<SlicedRows, RowSource> stageScheduler;

  /** The owners of {@link Layout#BALANCED}, which are chosen once for the query. */
  private int @Nullable [] balancedOwners;

  /**
   * Creates the operations of one node.
   *
   * @param stageScheduler returns the rows of the slices that this node runs under work stealing
   */
  public Redistributor(
      OperatorContext context,
      Exchange exchange,
      int localNodeId,
      WorkAssignment assignment,
      Function<SlicedRows, RowSource> stageScheduler) {
    this.context = context;
    this.exchange = exchange;
    this.localNodeId = localNodeId;
    this.assignment = assignment;
    this.stageScheduler = stageScheduler;
    isGateway = localNodeId == assignment.gatewayNodeId();
  }

  /** Lets the nodes steal each other's slices of {@code rows}, which lose their distribution. */
  public DistributedRows allowStealing(DistributedRows rows) {
    SlicedRows sliced = rows.sliced();
    return sliced == null
        ? rows
        : new DistributedRows(
            rows.columns(), sliced.releaseAfter(stageScheduler.apply(sliced)), Fixed.ARBITRARY);
  }

  /** Allows stealing unless {@code rows} are hashed on a subset of {@code keyColumns}. */
  public DistributedRows allowStealingUnlessGrouped(DistributedRows rows, List<Column> keyColumns) {
    return rows.distribution().groupsBy(keyColumns) ? rows : allowStealing(rows);
  }

  /** Returns the layout for a repartition whose rows need not meet any that stay in place. */
  public Layout chooseLayout() {
    if (balancedOwners == null) {
      Map<Integer, Integer> speedsByNode = exchange.getNodeSpeeds();
      if (speedsByNode.isEmpty()) {
        return Layout.SLICES;
      }
      balancedOwners = PartitionBalancer.assignPartitions(assignment, speedsByNode);
    }
    return Arrays.equals(balancedOwners, assignment.sliceOwners())
        ? Layout.SLICES
        : Layout.BALANCED;
  }

  /** Returns the node of each partition in {@code layout}. It is not collective. */
  public int[] getOwners(Layout layout) {
    return layout == Layout.SLICES
        ? assignment.sliceOwners()
        : Objects.requireNonNull(balancedOwners);
  }

  /** Returns {@code source} on the gateway and no rows elsewhere. */
  public RowSource keepOnGateway(RowSource source) {
    return isGateway ? source : RowSource.EMPTY;
  }

  /** Passes to {@code receiver} the rows whose {@code key} hashes to this node. */
  public <T> T repartition(
      DistributedRows rows, List<Column> key, Layout layout, Function<RowSource, T> receiver) {
    if (rows.distribution() instanceof Hashed hashed
        && hashed.isOn(key)
        && hashed.layout() == layout) {
      return receiver.apply(rows.source());
    }
    if (rows.distribution() == Fixed.REPLICATED) {
      return receiver.apply(selectOwnedRows(rows, rows.findIndexes(key), getOwners(layout)));
    }
    return repartition(rows.toExchangeInput(), rows.findIndexes(key), layout, receiver);
  }

  /** Sends each row of {@code input} to the owner of the partition of its {@code keyColumns}. */
  public <T> T repartition(
      Exchange.Input input, int[] keyColumns, Layout layout, Function<RowSource, T> receiver) {
    int[] owners = getOwners(layout);
    return exchange.route(input, () -> new SliceRouter(owners, keyColumns), receiver);
  }

  /** Passes all rows to {@code receiver} on every node. */
  public <T> T broadcast(DistributedRows rows, Function<RowSource, T> receiver) {
    return rows.distribution() == Fixed.REPLICATED
        ? receiver.apply(rows.source())
        : exchange.broadcast(allowStealing(rows).toExchangeInput(), receiver);
  }

  /** Passes all rows to {@code receiver} on the gateway, and none on the other nodes. */
  public <T> T gather(DistributedRows rows, Function<RowSource, T> receiver) {
    return isOnGateway(rows)
        ? receiver.apply(keepOnGateway(rows.source()))
        : exchange.gather(rows.toExchangeInput(), List.of(), receiver);
  }

  /** Returns all rows on the gateway; see the other method of this name. */
  public DistributedRows moveToGateway(
      DistributedRows rows, List<SortColumn> ordering, boolean isLastExchange) {
    return moveToGateway(rows, ordering, Limit.UNLIMITED, isLastExchange);
  }

  /**
   * Returns the rows on the gateway, of which those after the first {@code rowLimit} may be
   * missing.
   *
   * @param ordering the order that the rows have on each node, and that the result keeps
   * @param isLastExchange whether nothing collective follows, so that the rows can flow to the
   *     client when every node produces the result, instead of being buffered now
   */
  public DistributedRows moveToGateway(
      DistributedRows rows, List<SortColumn> ordering, long rowLimit, boolean isLastExchange) {
    RowSource result;
    if (rows.distribution() == Fixed.GATEWAY) {
      return rows;
    } else if (rows.distribution() == Fixed.REPLICATED) {
      result = keepOnGateway(rows.source());
    } else if (isLastExchange) {
      result =
          consumers ->
              exchange.gather(
                  rows.toExchangeInput(),
                  ordering,
                  rowLimit,
                  source -> {
                    source.produce(consumers);
                    return source;
                  });
    } else {
      RowBuffer buffer =
          exchange.gather(
              rows.toExchangeInput(), ordering, rowLimit, source -> materialize(rows, source));
      result =
          ordering.isEmpty()
              ? produceOnce(buffer)
              : consumers -> buffer.replayInOrder(consumers.get());
    }
    return new DistributedRows(rows.columns(), result, Fixed.GATEWAY);
  }

  /** Buffers {@code source}, which has the columns of {@code rows}, on this node. */
  public RowBuffer materialize(DistributedRows rows, RowSource source) {
    return RowBuffer.materialize(context, rows.getRepresentations(), source);
  }

  /** Returns a source that frees {@code buffer} after producing it. */
  public static RowSource produceOnce(RowBuffer buffer) {
    return consumers -> {
      try (buffer) {
        buffer.produce(consumers);
      }
    };
  }

  private static boolean isOnGateway(DistributedRows rows) {
    return rows.distribution() == Fixed.GATEWAY || rows.distribution() == Fixed.REPLICATED;
  }

  private RowSource selectOwnedRows(DistributedRows rows, int[] keyColumns, int[] owners) {
    return rows.mapBatches(
        () -> {
          SliceRouter router = new SliceRouter(owners, keyColumns);
          RowBatch ownedRows = RowBatch.create(rows.getRepresentations());
          return batch -> {
            router.routeRows(batch);
            router.copyRows(batch, localNodeId, ownedRows);
            return ownedRows;
          };
        });
  }
}
