package io.lepanto.server.pgwire;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the messages that a node's connections have received and not served. Thread-safe. */
final class ConnectionLimits {
  private final long bufferBytes;
  private final long messageSeconds;
  private final AtomicLong queuedBytes = new AtomicLong();
  private long reservedBytes;

  /**
   * Creates the limits of one node.
   *
   * @param bufferBytes the total size of the large messages that are partly received at one time,
   *     and also that of the queued requests
   * @param messageSeconds how long the rest of a message may take, at least
   */
  ConnectionLimits(long bufferBytes, long messageSeconds) {
    this.bufferBytes = bufferBytes;
    this.messageSeconds = messageSeconds;
  }

  long getMessageSeconds() {
    return messageSeconds;
  }

  synchronized boolean tryReserveBuffer(int byteCount) {
    if (reservedBytes + byteCount > bufferBytes) {
      return false;
    }
    reservedBytes += byteCount;
    return true;
  }

  synchronized void releaseBuffer(int byteCount) {
    reservedBytes -= byteCount;
  }

  void changeQueuedBytes(long change) {
    queuedBytes.addAndGet(change);
  }

  /** Returns whether connections that have queued requests must not read more. */
  boolean isQueueFull() {
    return queuedBytes.get() > bufferBytes;
  }
}
