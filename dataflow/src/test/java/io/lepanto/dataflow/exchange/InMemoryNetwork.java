package io.lepanto.dataflow.exchange;

import io.lepanto.dataflow.exchange.ExchangeMessage.Chunk;
import io.lepanto.dataflow.exchange.ExchangeMessage.Grant;
import io.lepanto.rpc.MessageType;
import io.lepanto.rpc.RequestType;
import io.lepanto.rpc.Rpc;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** Delivers exchange messages in order on one thread, and counts what each node sends. */
final class InMemoryNetwork implements AutoCloseable {
  /** What one node has sent. */
  static final class Traffic {
    final Set<Integer> peerIds = ConcurrentHashMap.newKeySet();
    final AtomicLong messageCount = new AtomicLong();
    final AtomicLong pageBytes = new AtomicLong();
    final AtomicLong rowCount = new AtomicLong();
    final Queue<Integer> chunkSizes = new ConcurrentLinkedQueue<>();

    /** The most chunks that the node had granted and not yet received. */
    final AtomicInteger peakGrantCount = new AtomicInteger();

    /** The most chunks that the node had offered and not yet sent. */
    final AtomicInteger peakOfferCount = new AtomicInteger();

    private final AtomicInteger offerCount = new AtomicInteger();
    private final AtomicInteger grantCount = new AtomicInteger();
  }

  private final ExecutorService deliveryThread = Executors.newSingleThreadExecutor();
  private final Map<Integer, Rpc.MessageHandler<Object>> handlers = new ConcurrentHashMap<>();
  private final Map<Integer, Traffic> trafficByNode = new ConcurrentHashMap<>();
  private volatile Predicate<Object> dropRule = _ -> false;

  Traffic getTraffic(int nodeId) {
    return trafficByNode.computeIfAbsent(nodeId, _ -> new Traffic());
  }

  void dropMessages(Predicate<Object> rule) {
    dropRule = rule;
  }

  Rpc connectNode(int nodeId) {
    return new Rpc() {
      @Override
      @SuppressWarnings("unchecked")
      public <M> void registerMessageHandler(MessageType<M> type, MessageHandler<M> handler) {
        handlers.put(nodeId, (MessageHandler<Object>) handler);
      }

      @Override
      public <M> void sendMessage(int destinationNodeId, MessageType<M> type, M message) {
        Traffic traffic = getTraffic(nodeId);
        traffic.peerIds.add(destinationNodeId);
        traffic.messageCount.incrementAndGet();
        if (message instanceof Grant) {
          traffic.peakGrantCount.accumulateAndGet(traffic.grantCount.incrementAndGet(), Math::max);
        } else if (message instanceof ExchangeMessage.Offer) {
          traffic.peakOfferCount.accumulateAndGet(traffic.offerCount.incrementAndGet(), Math::max);
        } else if (message instanceof Chunk chunk) {
          traffic.offerCount.addAndGet(chunk.usesCredit() ? -1 : 0);
          traffic.pageBytes.addAndGet(chunk.countBytes());
          traffic.chunkSizes.add(chunk.countBytes());
          traffic.rowCount.addAndGet(chunk.rowCount());
        }
        if (!dropRule.test(message)) {
          deliveryThread.execute(() -> deliverMessage(nodeId, destinationNodeId, message));
        }
      }

      @Override
      public <Q, R> void registerRequestHandler(
          RequestType<Q, R> type, RequestHandler<Q, R> handler) {
        throw new AssertionError("the exchange handles no requests");
      }

      @Override
      public void addConnectionListener(ConnectionListener listener) {
        throw new AssertionError("the exchange watches no connections");
      }

      @Override
      public <Q, R> CompletableFuture<R> sendRequest(
          int destinationNodeId, RequestType<Q, R> type, Q request, Duration timeout) {
        throw new AssertionError("the exchange sends no requests");
      }
    };
  }

  @Override
  public void close() {
    deliveryThread.close();
  }

  private void deliverMessage(int sourceNodeId, int destinationNodeId, Object message) {
    if (message instanceof Chunk chunk && chunk.usesCredit()) {
      getTraffic(destinationNodeId).grantCount.decrementAndGet();
    }
    handlers.get(destinationNodeId).handleMessage(sourceNodeId, message);
  }
}
