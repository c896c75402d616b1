package io.lepanto.server.pgwire;

/** Counts what all connections of a node hold before a session does. Confined to the event loop. */
final class ConnectionLimits {
  static final int MAX_UNAUTHENTICATED = 10_000;

  private int unauthenticatedCount;
  private long availableBufferBytes;

  /** {@code bufferBytes} bounds the large messages that are partly received at one time. */
  ConnectionLimits(long bufferBytes) {
    availableBufferBytes = bufferBytes;
  }

  boolean tryAddUnauthenticated() {
    if (unauthenticatedCount == MAX_UNAUTHENTICATED) {
      return false;
    }
    unauthenticatedCount++;
    return true;
  }

  void removeUnauthenticated() {
    unauthenticatedCount--;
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
