package io.lepanto.dataflow.exchange;

import io.lepanto.common.codec.Codec;
import io.lepanto.common.codec.RecordCodec;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.io.Activity;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.dataflow.exchange.ExchangeMessage.ExchangeId;
import io.lepanto.dataflow.exchange.PageWriter.Targets;
import io.lepanto.operator.BatchSink;
import io.lepanto.operator.Limit;
import io.lepanto.operator.OperatorContext;
import io.lepanto.operator.RowBuffer;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.sort.SortColumn;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The collective operations of one query. Every node must call the same ones in the same order,
 * from one thread at a time.
 *
 * <p>An operation sends this node's rows while its {@code receiver} function consumes the rows that
 * arrive, and returns the function's result once both are done. The function must produce its
 * source exactly once. Since every node drains each exchange before it starts the next, exchanges
 * cannot wait for each other in a cycle.
 *
 * <p>Only repartitions and large broadcasts send between arbitrary nodes. On many nodes, all but
 * the full chunks of a repartition follow the {@link NodeGrid}. Everything else follows the {@link
 * NodeTree}.
 */
public final class Exchange {
  /** A broadcast is scattered first if one node would send this many times its size. */
  private static final int MAX_SEND_AMPLIFICATION = 4;

  /** Enough for one flow. A larger queue would only fill while a client does not read. */
  private static final int MAX_GATHER_QUEUE_BYTES = 1 << 20;

  /** A stream of rows and the representations of its columns. */
  public record Input(List<Representation> representations, RowSource rows) {}

  private final QueryChannels channels;
  private final OperatorContext context;
  private final NodeTree tree;
  private final int[] sliceOwners;

  /** Null if the nodes are too few for two hops to save messages. */
  private final @Nullable NodeGrid grid;

  /** Whether a value has been combined, which proves that every node accepts messages. */
  private boolean hasCombined;

  private IntSupplier speedSource = () -> 0;
  private Map<Integer, Integer> speedsByNode = Map.of();

  /**
   * Creates the operations of one node.
   *
   * @param sliceOwners the node that receives the keys of each slice of each fragment
   */
  public Exchange(QueryChannels channels, OperatorContext context, int[] sliceOwners) {
    this.channels = channels;
    this.context = context;
    this.sliceOwners = sliceOwners;
    tree = channels.getTree();
    grid =
        channels.getOptions().usesRelays() && tree.nodeIds().size() > 2 * tree.fanOut()
            ? new NodeGrid(tree.nodeIds(), tree.localNodeId())
            : null;
  }

  /** Returns whether there are other nodes, and no operation has involved them yet. */
  public boolean isUnused() {
    return !isSingleNode() && channels.getExchangeCount() == 0;
  }

  /** Returns the sorted nodes that take part. */
  public List<Integer> getNodeIds() {
    return tree.nodeIds();
  }

  /** Returns a router whose destinations are the nodes to which a repartition sends rows. */
  public SliceRouter createRouter(int[] keyColumns) {
    return new SliceRouter(sliceOwners, keyColumns);
  }

  /** Makes each {@link #combineValues} carry this node's speed, unless {@code source} gives 0. */
  public void setSpeedSource(IntSupplier source) {
    speedSource = source;
  }

  /** Returns the speeds that the last {@link #combineValues} carried, by node. It is collective. */
  public Map<Integer, Integer> getNodeSpeeds() {
    if (!hasCombined) {
      sumValues();
    }
    return speedsByNode;
  }

  /** Sends each row to the owner of the slice that its {@code keyColumns} hash to. */
  public <T> T repartition(Input input, int[] keyColumns, Function<RowSource, T> receiver) {
    return route(input, () -> createRouter(keyColumns), receiver);
  }

  /** Sends each row to the node that a driver's router chooses among {@link #getNodeIds}. */
  public <T> T route(Input input, Supplier<RowRouter> routers, Function<RowSource, T> receiver) {
    return sendToAll(input, routers, receiver);
  }

  /** Sends each row to every node. */
  public <T> T broadcast(Input input, Function<RowSource, T> receiver) {
    if (isSingleNode()) {
      return receiver.apply(input.rows());
    }
    try (RowBuffer rows = RowBuffer.materialize(context, input.representations(), input.rows())) {
      return broadcast(rows, measureRows(rows, true), receiver);
    }
  }

  /** Sends each of {@code rows}, for which {@link #measureRows} gave {@code size}, to all nodes. */
  public <T> T broadcast(RowBuffer rows, Measurement size, Function<RowSource, T> receiver) {
    List<Representation> representations = rows.getRepresentations();
    if (size.hasRows()) {
      return receiver.apply(size.readRows(representations));
    }
    Input input = new Input(representations, rows);
    long peerCount = getNodeIds().size() - 1L;
    if (!channels.getOptions().usesRelays()
        || size.largestShareBytes() * peerCount <= MAX_SEND_AMPLIFICATION * size.byteCount()) {
      return broadcastShare(input, receiver);
    }
    try (RowBuffer share =
        route(
            input,
            () -> new RoundRobinRouter(tree.listStaggeredNodes()),
            source -> RowBuffer.materialize(context, representations, source))) {
      return broadcastShare(new Input(representations, share), receiver);
    }
  }

  /**
   * Returns the size of every node's {@code rows}, and the sums of its {@code values}.
   *
   * @param mayBroadcast whether few rows should travel with the result
   */
  public Measurement measureRows(RowBuffer rows, boolean mayBroadcast, long... values) {
    boolean mayInline = mayBroadcast && channels.getOptions().usesRelays();
    Measurement share = Measurement.measureShare(rows, values, mayInline, getNodeIds().size());
    Measurement total = combineValues(share, Measurement.class, Measurement::combine);
    long forwardedCopyCount = total.hasRows() ? tree.childIds().size() : 0;
    long ownCopyCount = share.hasRows() && !tree.isRoot() ? 1 : 0;
    channels
        .getMonitor()
        .addSentData(
            forwardedCopyCount * total.rowCount() + ownCopyCount * share.rowCount(),
            forwardedCopyCount * total.countInlineBytes()
                + ownCopyCount * share.countInlineBytes());
    return total;
  }

  /**
   * Sends each row to the gateway; the other nodes receive none.
   *
   * @param ordering if not empty, the order of every node's input, which a merge preserves
   */
  public <T> T gather(Input input, List<SortColumn> ordering, Function<RowSource, T> receiver) {
    return gather(input, ordering, Limit.UNLIMITED, receiver);
  }

  /** Gathers rows of which the receiver needs only the first {@code rowLimit}. */
  public <T> T gather(
      Input input, List<SortColumn> ordering, long rowLimit, Function<RowSource, T> receiver) {
    if (isSingleNode()) {
      return receiver.apply(input.rows());
    }
    ExchangeId id = channels.allocateExchangeId();
    T result;
    if (tree.isRoot()) {
      result = mergeChildren(id, input, ordering, receiver);
    } else {
      Function<RowSource, RowSource> forward =
          rows -> sendToParent(id, new Input(input.representations(), rows), rowLimit);
      result =
          receiver.apply(
              tree.childIds().isEmpty()
                  ? forward.apply(input.rows())
                  : mergeChildren(id, input, ordering, forward));
    }
    channels.removeExchange(id);
    return result;
  }

  /** Returns the element-wise sum of every node's {@code values}. */
  public long[] sumValues(long... values) {
    return combineValues(values, long[].class, Exchange::addArrays);
  }

  /**
   * Returns, on every node, the combination of every node's {@code value}, which must be small.
   *
   * @param type a class that {@link RecordCodec} supports
   * @param combiner must be associative and commutative, and must not block
   */
  public <T> T combineValues(T value, Class<T> type, Function<List<T>, T> combiner) {
    if (isSingleNode()) {
      return value;
    }
    ExchangeId id = channels.allocateExchangeId();
    Codec<T> codec = RecordCodec.of(type);
    int speed = speedSource.getAsInt();
    ValueWithSpeeds share =
        new ValueWithSpeeds(
            codec.encode(value), speed == 0 ? Map.of() : Map.of(tree.localNodeId(), speed));
    ValueWithSpeeds total =
        awaitTotal(
            startReduction(
                id,
                share,
                ValueWithSpeeds.class,
                parts -> ValueWithSpeeds.combineParts(parts, codec, combiner)));
    channels.removeExchange(id);
    hasCombined = true;
    speedsByNode = total.speedsByNode();
    return codec.decode(total.value());
  }

  /** Returns the rows that all nodes contribute, which must fit in memory, in any order. */
  public List<RowBatch> shareRows(RowBatch rows) {
    Queue<RowBatch> batches = new ConcurrentLinkedQueue<>();
    return broadcast(
        new Input(rows.getRepresentations(), RowSource.of(rows)),
        source -> {
          source.produce(() -> new BatchSink(batch -> batches.add(batch.copy())));
          return List.copyOf(batches);
        });
  }

  static long[] addArrays(List<long[]> addends) {
    long[] sums = new long[addends.getFirst().length];
    for (long[] addend : addends) {
      Arrays.setAll(sums, index -> sums[index] + addend[index]);
    }
    return sums;
  }

  private boolean isSingleNode() {
    return getNodeIds().size() == 1;
  }

  /** Sends this node's rows to every node. Through the grid, a node still receives each once. */
  private <T> T broadcastShare(Input share, Function<RowSource, T> receiver) {
    if (grid == null) {
      return sendToAll(share, () -> null, receiver);
    }
    List<Representation> representations = share.representations();
    try (RowBuffer relayedRows =
        sendToPeers(
            share,
            grid.listRelays(),
            grid.countRelayedNodes(),
            source -> RowBuffer.materialize(context, representations, source))) {
      List<Integer> peerIds = grid.listColumnPeers();
      return sendToPeers(
          new Input(representations, relayedRows), peerIds, peerIds.size(), receiver);
    }
  }

  /** Sends each row to this node and {@code peerIds}, and receives from so many other nodes. */
  private <T> T sendToPeers(
      Input input, List<Integer> peerIds, int senderCount, Function<RowSource, T> receiver) {
    ExchangeId id = channels.allocateExchangeId();
    ExchangeSender sender = channels.openSender(id, peerIds, 2 * peerIds.size());
    ExchangeReceiver pages = channels.getReceiver(id);
    pages.expectSenders(senderCount);
    ReceivedRows received = new ReceivedRows(context, pages, input.representations());
    List<Integer> nodeIds = Stream.concat(peerIds.stream(), Stream.of(tree.localNodeId())).toList();
    Runnable send =
        () -> {
          writePages(input, new Targets(nodeIds, tree.localNodeId(), sender, pages), () -> null);
          pages.endLocalPages();
          sender.endStreams();
          sender.awaitDrained();
        };
    T result = transfer(send, received, received.readUnordered(), receiver);
    channels.removeExchange(id);
    return result;
  }

  /** Sends rows to the nodes that a router chooses, or without one to every node. */
  private <T> T sendToAll(
      Input input,
      Supplier<? extends @Nullable RowRouter> routers,
      Function<RowSource, T> receiver) {
    if (isSingleNode()) {
      return receiver.apply(input.rows());
    }
    if (!hasCombined) {
      sumValues();
    }
    ExchangeId id = channels.allocateExchangeId();
    List<Integer> nodeIds = tree.listStaggeredNodes();
    List<Integer> peerIds = nodeIds.subList(0, nodeIds.size() - 1);
    ExchangeSender sender = channels.openSender(id, peerIds, peerIds.size());
    ExchangeReceiver pages = channels.getReceiver(id);
    ReceivedRows received = new ReceivedRows(context, pages, input.representations());
    int localIndex = Collections.binarySearch(getNodeIds(), tree.localNodeId());
    RemainderRelay relay = grid == null ? null : new RemainderRelay(channels, grid);
    Runnable send =
        () -> {
          writePages(input, new Targets(nodeIds, tree.localNodeId(), sender, pages), routers);
          long relayedRowCount = relay == null ? 0 : relay.relayRemainders(sender, pages);
          sender.flushPages();
          pages.endLocalPages();
          sender.awaitDrained();
          long[] rowCounts = getNodeIds().stream().mapToLong(sender::getRowCount).toArray();
          awaitTotal(
              startReduction(id, rowCounts, long[].class, Exchange::addArrays)
                  .thenApply(
                      totals -> {
                        pages.expectRows(totals[localIndex] + relayedRowCount);
                        return totals;
                      }));
        };
    T result = transfer(send, received, received.readUnordered(), receiver);
    channels.removeExchange(id);
    return result;
  }

  /** Passes this node's rows and those of its children to {@code receiver}. */
  private <T> T mergeChildren(
      ExchangeId id, Input input, List<SortColumn> ordering, Function<RowSource, T> receiver) {
    ExchangeReceiver pages = channels.getReceiver(id);
    pages.expectSenders(tree.childIds().size());
    ReceivedRows received = new ReceivedRows(context, pages, input.representations());
    List<Integer> localIds = List.of(tree.localNodeId());
    List<Integer> senderIds = Stream.concat(localIds.stream(), tree.childIds().stream()).toList();
    return transfer(
        () -> {
          writePages(input, new Targets(localIds, tree.localNodeId(), null, pages), () -> null);
          pages.endLocalPages();
        },
        received,
        ordering.isEmpty() ? received.readUnordered() : received.readMerged(senderIds, ordering),
        receiver);
  }

  /** Returns the rows that stay on this node, which are none. */
  private RowSource sendToParent(ExchangeId id, Input input, long rowLimit) {
    List<Integer> parentIds = List.of(tree.parentId());
    ExchangeSender sender = channels.openSender(id, parentIds, tree.fanOut());
    sender.limitQueuedBytes(MAX_GATHER_QUEUE_BYTES);
    writePages(
        new Input(input.representations(), Limit.limitRows(input.rows(), 0, rowLimit)),
        new Targets(parentIds, tree.localNodeId(), sender, null),
        () -> null);
    sender.endStreams();
    sender.awaitDrained();
    return RowSource.EMPTY;
  }

  /** Runs {@code send} while {@code receiver} consumes {@code rows}, a view of {@code received}. */
  private <T> T transfer(
      Runnable send, ReceivedRows received, RowSource rows, Function<RowSource, T> receiver) {
    AtomicReference<T> result = new AtomicReference<>();
    received.receiver().open();
    context.runDrivers(
        2,
        role -> {
          if (role == 0) {
            try {
              send.run();
            } catch (DatabaseException failure) {
              received.receiver().abort(failure); // Its consumer would wait for this node's rows.
              throw failure;
            }
          } else {
            result.set(receiver.apply(rows));
            received.discardRemainder();
          }
        });
    return Objects.requireNonNull(result.get());
  }

  private void writePages(
      Input input, Targets targets, Supplier<? extends @Nullable RowRouter> routers) {
    long bufferBytes = channels.getOptions().sendBufferBytes() / 4 / context.getDriverCount();
    input
        .rows()
        .produce(
            () ->
                new PageWriter(
                    targets, routers.get(), input.representations(), bufferBytes, channels));
  }

  private <T> CompletableFuture<T> startReduction(
      ExchangeId id, T value, Class<T> type, Function<List<T>, T> combiner) {
    Codec<T> codec = RecordCodec.of(type);
    return channels
        .getReduction(id)
        .start(
            codec.encode(value),
            parts -> codec.encode(combiner.apply(parts.stream().map(codec::decode).toList())))
        .thenApply(codec::decode);
  }

  private <T> T awaitTotal(CompletableFuture<T> total) {
    try {
      channels.getMonitor().runWait(Activity.WAITING_FOR_PEERS, total::join);
      return total.join();
    } catch (CompletionException failure) {
      throw DatabaseException.fromThrowable(failure);
    }
  }
}
