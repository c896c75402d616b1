package io.lepanto.common.io;

import java.util.Arrays;

/**
 * Carries byte messages between the nodes of a cluster, a node itself included. Thread-safe.
 *
 * <p>Messages of one sender, destination and {@link TrafficClass} arrive in order. A message is
 * lost only if its connection fails, which the sender's {@link Listener} learns eventually; a
 * paused or partitioned peer is merely silent. The next message opens a new connection.
 */
public interface Network {
  /** The size limit of one message. */
  int MAX_MESSAGE_BYTES = 64 << 20;

  /** Receives events on the thread that their {@link TrafficClass} names, and must not block. */
  interface Listener {
    /** Receives a message. The listener owns {@code message}. */
    void onMessage(int sourceNodeId, TrafficClass trafficClass, byte[] message);

    /** Receives the message {@code buffer[0, length)}, which is valid only during this call. */
    default void onBorrowedMessage(
        int sourceNodeId, TrafficClass trafficClass, byte[] buffer, int length) {
      onMessage(sourceNodeId, trafficClass, Arrays.copyOf(buffer, length));
    }

    /** Reports that messages to or from {@code peerNodeId} may have been lost. */
    void onConnectionLost(int peerNodeId, TrafficClass trafficClass);
  }

  /** Starts accepting connections. Called once, before the first message is sent. */
  void start(Listener listener);

  /**
   * Queues {@code message} without blocking; the caller must not modify it afterwards. If the
   * connection's queue exceeds its limit, the connection fails.
   */
  void sendMessage(int destinationNodeId, TrafficClass trafficClass, byte[] message);

  /** Like {@link #sendMessage} for {@code buffer[0, length)}, which the caller may then reuse. */
  default void sendBorrowedMessage(
      int destinationNodeId, TrafficClass trafficClass, byte[] buffer, int length) {
    sendMessage(destinationNodeId, trafficClass, Arrays.copyOf(buffer, length));
  }
}
