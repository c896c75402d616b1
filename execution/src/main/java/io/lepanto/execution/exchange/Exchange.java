package io.lepanto.execution.exchange;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.execution.exchange.ExchangeMessage.ExchangeId;
import io.lepanto.execution.operator.BatchConsumer;
import io.lepanto.execution.operator.OperatorContext;
import io.lepanto.execution.operator.RowSource;
import io.lepanto.execution.operator.sort.SortColumn;
import io.lepanto.execution.operator.sort.SortedMerge;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The collective operations of one query. Every node must call the same ones in the same order,
 * from one thread at a time.
 *
 * <p>An operation sends this node's rows while its {@code receiver} function consumes the rows that
 * arrive, and returns the function's result once both are done. The function must produce its
 * source exactly once. Since every node drains each exchange before it starts the next, exchanges
 * cannot wait for each other in a cycle.
 */
public final class Exchange {
  /** A stream of rows and the representations of its columns. */
  public record Input(List<Representation> representations, RowSource rows) {}

  private final QueryChannels channels;
  private final OperatorContext context;
  private final int gatewayNodeId;
  private final int[] sliceOwners;

  /** All nodes, starting after this one, so that senders do not all begin at one receiver. */
  private final List<Integer> staggeredNodeIds;

  private long sentBytes;

  /**
   * Creates the operations of one node.
   *
   * @param sliceOwners the node that receives the keys of each slice of each fragment
   */
  public Exchange(
      QueryChannels channels, OperatorContext context, int gatewayNodeId, int[] sliceOwners) {
    this.channels = channels;
    this.context = context;
    this.gatewayNodeId = gatewayNodeId;
    this.sliceOwners = sliceOwners;
    staggeredNodeIds = new ArrayList<>(channels.getNodeIds());
    Collections.rotate(staggeredNodeIds, -1 - staggeredNodeIds.indexOf(channels.getLocalNodeId()));
  }

  /** Returns the bytes that this node has sent to others in completed operations. */
  public long getSentBytes() {
    return sentBytes;
  }

  /** Returns a router whose destinations are the nodes to which a repartition sends rows. */
  public SliceRouter createRouter(int[] keyColumns) {
    return new SliceRouter(sliceOwners, keyColumns);
  }

  /** Sends each row to the owner of the slice that its {@code keyColumns} hash to. */
  public <T> T repartition(Input input, int[] keyColumns, Function<RowSource, T> receiver) {
    return transfer(input, staggeredNodeIds, () -> createRouter(keyColumns), List.of(), receiver);
  }

  /** Sends each row to every node. */
  public <T> T broadcast(Input input, Function<RowSource, T> receiver) {
    return transfer(input, staggeredNodeIds, () -> null, List.of(), receiver);
  }

  /**
   * Sends each row to the gateway; the other nodes receive none.
   *
   * @param ordering if not empty, the order of every node's input, which a merge preserves
   */
  public <T> T gather(Input input, List<SortColumn> ordering, Function<RowSource, T> receiver) {
    return transfer(input, List.of(gatewayNodeId), () -> null, ordering, receiver);
  }

  /** Returns the element-wise sum of every node's {@code values}, which the gateway adds up. */
  public long[] sumValues(long... values) {
    List<Representation> representations = List.of(Representation.LONG);
    List<RowBatch> addends = collect(List.of(gatewayNodeId), encodeValues(values));
    long[] partialSums = new long[values.length];
    addends.forEach(batch -> addValues(batch, partialSums));
    boolean isGateway = channels.getLocalNodeId() == gatewayNodeId;
    RowBatch total = isGateway ? encodeValues(partialSums) : RowBatch.create(representations);
    long[] sums = new long[values.length];
    collect(staggeredNodeIds, total).forEach(batch -> addValues(batch, sums));
    return sums;
  }

  /** Returns the rows that all nodes contribute, which must be few, in no particular order. */
  public List<RowBatch> shareRows(RowBatch rows) {
    return collect(staggeredNodeIds, rows);
  }

  private List<RowBatch> collect(List<Integer> receiverIds, RowBatch rows) {
    if (staggeredNodeIds.size() == 1) {
      return List.of(rows);
    }
    ExchangeId id = channels.allocateExchangeId();
    boolean isReceiver = receiverIds.contains(channels.getLocalNodeId());
    ExchangeReceiver receiver = isReceiver ? channels.openReceiver(id) : null;
    Input input = new Input(rows.getRepresentations(), RowSource.of(rows));
    List<RowBatch> batches = new ArrayList<>();
    context.runDrivers(
        isReceiver ? 2 : 1,
        role -> {
          if (role == 0) {
            send(id, input, receiverIds, () -> null);
          } else {
            RowBatch batch = RowBatch.create(input.representations());
            while (readPage(Objects.requireNonNull(receiver), ExchangeReceiver.ANY_SENDER, batch)) {
              batches.add(batch.copy());
            }
          }
        });
    return batches;
  }

  private <T> T transfer(
      Input input,
      List<Integer> receiverIds,
      Supplier<@Nullable SliceRouter> routers,
      List<SortColumn> ordering,
      Function<RowSource, T> receiver) {
    if (staggeredNodeIds.size() == 1) {
      return receiver.apply(input.rows());
    }
    ExchangeId id = channels.allocateExchangeId();
    if (!receiverIds.contains(channels.getLocalNodeId())) {
      send(id, input, receiverIds, routers);
      return receiver.apply(RowSource.EMPTY);
    }
    ExchangeReceiver pages = channels.openReceiver(id);
    RowSource received =
        ordering.isEmpty()
            ? readUnordered(pages, input.representations())
            : readMerged(pages, input.representations(), ordering);
    AtomicReference<T> result = new AtomicReference<>();
    context.runDrivers(
        2,
        role -> {
          if (role == 0) {
            send(id, input, receiverIds, routers);
          } else {
            result.set(receiver.apply(received));
            // A satisfied consumer leaves pages behind, for which their senders would wait forever.
            while (pages.takePage(ExchangeReceiver.ANY_SENDER) != null) {
              context.checkpoint();
            }
          }
        });
    return Objects.requireNonNull(result.get());
  }

  private void send(
      ExchangeId id,
      Input input,
      List<Integer> receiverIds,
      Supplier<@Nullable SliceRouter> routers) {
    ExchangeSender sender = channels.openSender(id, receiverIds);
    input
        .rows()
        .produce(() -> new PageWriter(sender, receiverIds, routers.get(), input.representations()));
    sender.finish();
    sentBytes += sender.getRemoteBytes(channels.getLocalNodeId());
  }

  private RowSource readUnordered(ExchangeReceiver pages, List<Representation> representations) {
    return consumers ->
        context.runDrivers(
            context.getDriverCount(),
            _ -> {
              RowBatch batch = RowBatch.create(representations);
              if (readPage(pages, ExchangeReceiver.ANY_SENDER, batch)) {
                BatchConsumer consumer = consumers.get();
                do {
                  consumer.accept(batch);
                } while (readPage(pages, ExchangeReceiver.ANY_SENDER, batch));
                consumer.finish();
              }
            });
  }

  private RowSource readMerged(
      ExchangeReceiver pages, List<Representation> representations, List<SortColumn> ordering) {
    return consumers -> {
      List<SortedMerge.Run> runs = new ArrayList<>();
      for (int nodeId : channels.getNodeIds()) {
        runs.add(batch -> readPage(pages, nodeId, batch));
      }
      SortedMerge.mergeRuns(context, representations, ordering, runs, consumers.get());
    };
  }

  private boolean readPage(ExchangeReceiver pages, int senderId, RowBatch target) {
    context.checkpoint();
    byte[] payload = pages.takePage(senderId);
    if (payload != null) {
      target.read(new BinaryReader(payload));
    }
    return payload != null;
  }

  private static RowBatch encodeValues(long[] values) {
    RowBatch batch = RowBatch.create(List.of(Representation.LONG));
    for (long value : values) {
      batch.appendValues(List.of(value));
    }
    return batch;
  }

  private static void addValues(RowBatch batch, long[] sums) {
    for (int index = 0; index < sums.length; index++) {
      sums[index] += (Long) Objects.requireNonNull(batch.getColumn(0).getValue(index));
    }
  }
}
