package io.lepanto.session.copy;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.memory.AllocationMeter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A window on COPY data, whose messages may end anywhere within a row. The bytes {@code [position,
 * limit)} are unread, and the reader may modify them.
 */
final class InputBuffer {
  final int maxRowBytes;

  private final CopySource source;
  private boolean isAtEnd;

  byte[] bytes = new byte[0];
  int position;
  int limit;

  InputBuffer(CopySource source) {
    this.source = source;
    maxRowBytes = source.getMaxRowBytes();
  }

  /**
   * Waits until {@code byteCount} bytes are unread, or returns false if the data ends before that.
   * It may replace the array and move the unread bytes within it.
   */
  boolean requestBytes(int byteCount) {
    if (byteCount > maxRowBytes) {
      throw new DatabaseException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "COPY row is longer than the limit of %d bytes".formatted(maxRowBytes));
    }
    while (limit - position < byteCount) {
      byte[] chunk = readChunk();
      if (chunk == null) {
        return false;
      }
      appendChunk(chunk);
    }
    return true;
  }

  /** Discards data until the client ends it. */
  void skipToEnd() {
    do {
      position = limit;
    } while (requestBytes(1));
  }

  private byte @Nullable [] readChunk() {
    byte[] chunk = isAtEnd ? null : source.readChunk();
    isAtEnd = chunk == null;
    return chunk;
  }

  private void appendChunk(byte[] chunk) {
    int unreadCount = limit - position;
    if (limit + chunk.length > bytes.length) {
      int requiredBytes = unreadCount + chunk.length;
      if (2 * requiredBytes > bytes.length) {
        AllocationMeter.reserveGrowth(this, bytes.length, 2L * requiredBytes);
        bytes = Arrays.copyOfRange(bytes, position, position + 2 * requiredBytes);
      } else {
        System.arraycopy(bytes, position, bytes, 0, unreadCount);
      }
      position = 0;
      limit = unreadCount;
    }
    System.arraycopy(chunk, 0, bytes, limit, chunk.length);
    limit += chunk.length;
  }
}
