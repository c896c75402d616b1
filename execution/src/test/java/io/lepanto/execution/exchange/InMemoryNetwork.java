package io.lepanto.execution.exchange;

import io.lepanto.execution.exchange.ExchangeMessage.Grant;
import io.lepanto.execution.exchange.ExchangeMessage.Page;
import io.lepanto.rpc.MessageType;
import io.lepanto.rpc.RequestType;
import io.lepanto.rpc.Rpc;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/** Delivers exchange messages in order on one thread, and watches the credit of node 0. */
final class InMemoryNetwork implements AutoCloseable {
  private final ExecutorService deliveryThread = Executors.newSingleThreadExecutor();
  private final Map<Integer, Rpc.MessageHandler<Object>> handlers = new ConcurrentHashMap<>();
  private final AtomicInteger grantedPageCount = new AtomicInteger();
  private final AtomicInteger peakGrantedPageCount = new AtomicInteger();
  private volatile Predicate<Object> dropRule = _ -> false;

  /** Returns the most pages that node 0 had granted and not yet received. */
  int getPeakGrantedPageCount() {
    return peakGrantedPageCount.get();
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
        if (nodeId == 0 && message instanceof Grant) {
          peakGrantedPageCount.accumulateAndGet(grantedPageCount.incrementAndGet(), Math::max);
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
    if (destinationNodeId == 0 && message instanceof Page page && page.usesCredit()) {
      grantedPageCount.decrementAndGet();
    }
    handlers.get(destinationNodeId).handleMessage(sourceNodeId, message);
  }
}
