package io.lepanto.server.pgwire;

/** Counts what all connections of a node hold before a session does. Confined to the event loop. */
final class ConnectionLimits {
  private long availableBufferBytes;

  /** {@code bufferBytes} bounds the large messages that are partly received at one time. */
  ConnectionLimits(long bufferBytes) {
    availableBufferBytes = bufferBytes;
  }

  boolean tryReserveBuffer(int byteCount) {
    if (byteCount > availableBufferBytes) {
      return false;
    }
    availableBufferBytes -= byteCount;
    return true;
  }

  void releaseBuffer(int byteCount) {
    availableBufferBytes += byteCount;
  }
}
