package io.lepanto.common.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Reads what Linux has of one file in its page cache, with {@code preadv2(RWF_NOWAIT)}, which never
 * waits for the device. The JDK does not expose a channel's descriptor, so this opens its own.
 * Thread-safe. See journal/storage-point-operations.md.
 */
final class PageCacheReader {
  static final int MAX_READ_BYTES = 64 << 10;

  private static final int READ_ONLY_CLOSE_ON_EXEC = 0x80000;
  private static final int RWF_NOWAIT = 8;
  private static final int NO_DESCRIPTOR = -1;

  /** A {@code struct iovec}, followed by the buffer that it points to. */
  private static final int VECTOR_BYTES = 2 * Long.BYTES;

  private static final ThreadLocal<MemorySegment> TRANSFER_BUFFERS =
      ThreadLocal.withInitial(
          () -> Arena.ofAuto().allocate(VECTOR_BYTES + MAX_READ_BYTES, Long.BYTES));

  private static final @Nullable MethodHandle OPEN =
      linkFunction(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(2));
  private static final @Nullable MethodHandle CLOSE =
      linkFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  private static final @Nullable MethodHandle READ =
      linkFunction(
          "preadv2",
          FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT));

  private int descriptor;

  private PageCacheReader(int descriptor) {
    this.descriptor = descriptor;
  }

  /** Blocks. If the platform lacks the call or the file cannot be opened, every read misses. */
  static PageCacheReader open(Path path) {
    if (OPEN == null || READ == null) {
      return new PageCacheReader(NO_DESCRIPTOR);
    }
    try (Arena arena = Arena.ofConfined()) {
      return new PageCacheReader(
          (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), READ_ONLY_CLOSE_ON_EXEC));
    } catch (Throwable failure) {
      throw new IllegalStateException("could not call open: path=" + path, failure);
    }
  }

  /** Returns whether all {@code length} bytes were cached, and have been copied. */
  synchronized boolean tryRead(long position, byte[] output, int offset, int length) {
    if (READ == null || descriptor == NO_DESCRIPTOR || length > MAX_READ_BYTES) {
      return false;
    }
    MemorySegment buffer = TRANSFER_BUFFERS.get();
    buffer.set(JAVA_LONG, 0, buffer.address() + VECTOR_BYTES);
    buffer.set(JAVA_LONG, Long.BYTES, length);
    long byteCount;
    try {
      byteCount = (long) READ.invokeExact(descriptor, buffer.address(), 1, position, RWF_NOWAIT);
    } catch (Throwable failure) {
      throw new IllegalStateException("could not call preadv2: position=" + position, failure);
    }
    if (byteCount != length) {
      return false;
    }
    MemorySegment.copy(buffer, JAVA_BYTE, VECTOR_BYTES, output, offset, length);
    return true;
  }

  synchronized void close() {
    if (CLOSE != null && descriptor != NO_DESCRIPTOR) {
      try {
        int _ = (int) CLOSE.invokeExact(descriptor);
      } catch (Throwable failure) {
        throw new IllegalStateException("could not call close: descriptor=" + descriptor, failure);
      }
      descriptor = NO_DESCRIPTOR;
    }
  }

  @SuppressWarnings("restricted") // Nodes run with --enable-native-access.
  private static @Nullable MethodHandle linkFunction(
      String name, FunctionDescriptor signature, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker
        .defaultLookup()
        .find(name)
        .map(address -> linker.downcallHandle(address, signature, options))
        .orElse(null);
  }
}
