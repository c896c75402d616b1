package io.lepanto.rpc;

import io.lepanto.common.io.Network;
import io.lepanto.common.io.TrafficClass;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Typed messages and requests between nodes, a node itself included. Every method may be called
 * from any thread, never blocks, and serializes its argument before it returns.
 *
 * <p>Within one sender, destination and traffic class, messages and requests arrive in order.
 * Handlers and responses of CONTROL and COMMIT run on the node's event loop. Those of QUERY and
 * BULK run on a transport thread. Neither may block.
 */
public interface Rpc {
  /** Receives the messages of one type. */
  @FunctionalInterface
  interface MessageHandler<M> {
    void handleMessage(int sourceNodeId, M message);
  }

  /** Answers the requests of one type. The sender receives a failure with its SQLSTATE. */
  @FunctionalInterface
  interface RequestHandler<Q, R> {
    CompletableFuture<R> handleRequest(int sourceNodeId, Q request);
  }

  /** Learns that messages of one class to or from a peer may have been lost. */
  @FunctionalInterface
  interface ConnectionListener {
    void onConnectionLost(int peerNodeId, TrafficClass trafficClass);
  }

  /** Registers the only handler of {@code type}. A message without a handler is dropped. */
  <M> void registerMessageHandler(MessageType<M> type, MessageHandler<M> handler);

  /** Registers the only handler of {@code type}. A request without a handler fails with 57P03. */
  <Q, R> void registerRequestHandler(RequestType<Q, R> type, RequestHandler<Q, R> handler);

  /** Adds a listener, which runs on the thread of the failed connection's traffic class. */
  void addConnectionListener(ConnectionListener listener);

  /**
   * Lets messages of {@code type} travel inside other traffic of its class, at no packet of their
   * own. When the event loop sends to another node, {@code source} receives that node's id and may
   * return a message, which is handled first. There is one source, and it may never be asked.
   */
  default <M> void setAttachmentSource(MessageType<M> type, IntFunction<@Nullable M> source) {}

  /** Sets the one listener that receives the sender's id before each message of class COMMIT. */
  default void setCommitTrafficListener(IntConsumer listener) {}

  /**
   * Sends a message of at most {@link Network#MAX_MESSAGE_BYTES}. It is lost only if the connection
   * fails. Senders of much data need their own flow control, because an overflowing queue fails the
   * connection.
   */
  <M> void sendMessage(int destinationNodeId, MessageType<M> type, M message);

  /**
   * Sends a request, which is handled at most once. The future fails with 08006 if the connection
   * fails or {@code timeout} passes; the handler may or may not have run. Cancelling the future
   * discards the response.
   */
  <Q, R> CompletableFuture<R> sendRequest(
      int destinationNodeId, RequestType<Q, R> type, Q request, Duration timeout);

  /**
   * Like {@link #sendRequest} for the class COMMIT, if nobody modifies the request or the response
   * afterwards. Within one node, neither is then serialized.
   */
  default <Q, R> CompletableFuture<R> sendImmutableRequest(
      int destinationNodeId, RequestType<Q, R> type, Q request, Duration timeout) {
    return sendRequest(destinationNodeId, type, request, timeout);
  }
}
