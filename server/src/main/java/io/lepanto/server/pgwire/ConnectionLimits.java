package io.lepanto.server.pgwire;

/** Bounds the messages that the connections of a node have partly received. Thread-safe. */
final class ConnectionLimits {
  private final long messageSeconds;
  private long availableBufferBytes;

  /**
   * Creates the limits of one node.
   *
   * @param bufferBytes the total size of the large messages that are partly received at one time
   * @param messageSeconds how long the rest of a message may take, at least
   */
  ConnectionLimits(long bufferBytes, long messageSeconds) {
    this.messageSeconds = messageSeconds;
    availableBufferBytes = bufferBytes;
  }

  long getMessageSeconds() {
    return messageSeconds;
  }

  synchronized boolean tryReserveBuffer(int byteCount) {
    if (byteCount > availableBufferBytes) {
      return false;
    }
    availableBufferBytes -= byteCount;
    return true;
  }

  synchronized void releaseBuffer(int byteCount) {
    availableBufferBytes += byteCount;
  }
}
