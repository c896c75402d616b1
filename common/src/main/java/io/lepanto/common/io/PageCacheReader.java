package io.lepanto.common.io;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;

/**
 * Reads what Linux has of one file in its page cache, with {@code preadv2(RWF_NOWAIT)}, which never
 * waits for the device. The JDK does not expose a channel's descriptor, so this opens its own.
 * Thread-safe. See journal/storage-point-operations.md.
 */
final class PageCacheReader {
  static final int MAX_READ_BYTES = 64 << 10;

  private static final int RWF_NOWAIT = 8;

  /** A {@code struct iovec}, followed by the buffer that it points to. */
  private static final int VECTOR_BYTES = 2 * Long.BYTES;

  private static final ThreadLocal<MemorySegment> TRANSFER_BUFFERS =
      ThreadLocal.withInitial(
          () -> Arena.ofAuto().allocate(VECTOR_BYTES + MAX_READ_BYTES, Long.BYTES));

  private int descriptor;

  private PageCacheReader(int descriptor) {
    this.descriptor = descriptor;
  }

  /** Blocks. If the platform lacks the call or the file cannot be opened, every read misses. */
  static PageCacheReader open(Path path) {
    return new PageCacheReader(SystemCall.openFile(path, 0));
  }

  /** Returns whether all {@code length} bytes were cached, and have been copied. */
  synchronized boolean tryRead(long position, byte[] output, int offset, int length) {
    if (descriptor == SystemCall.FAILED || length > MAX_READ_BYTES) {
      return false;
    }
    MemorySegment buffer = TRANSFER_BUFFERS.get();
    buffer.set(JAVA_LONG, 0, buffer.address() + VECTOR_BYTES);
    buffer.set(JAVA_LONG, Long.BYTES, length);
    if (SystemCall.PREADV2.invoke(descriptor, buffer.address(), 1, position, 0, RWF_NOWAIT)
        != length) {
      return false;
    }
    MemorySegment.copy(buffer, JAVA_BYTE, VECTOR_BYTES, output, offset, length);
    return true;
  }

  synchronized void close() {
    SystemCall.closeFile(descriptor);
    descriptor = SystemCall.FAILED;
  }
}
