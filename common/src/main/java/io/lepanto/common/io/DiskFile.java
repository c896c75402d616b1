package io.lepanto.common.io;

import java.nio.ByteBuffer;

/**
 * An open file of a {@link Disk}, with positional blocking access. Thread-safe. Interrupting a
 * thread does not close the file.
 */
public interface DiskFile extends AutoCloseable {
  /** Fills the remainder of {@code destination}. Fails with XX001 if the file ends first. */
  void read(long position, ByteBuffer destination, IoPriority priority);

  /**
   * Reads without blocking, if the operating system has the bytes in memory, and returns whether it
   * did. It always fails until a blocking read with {@link IoPriority#FOREGROUND} has prepared it.
   */
  default boolean tryReadCached(long position, byte[] output, int offset, int length) {
    return false;
  }

  /** Returns whether the operating system is known to have a range in memory. It is only a hint. */
  default boolean isCached(long position, int length) {
    return false;
  }

  /** Writes the remainder of {@code source}, extending the file if necessary. */
  void write(long position, ByteBuffer source, IoPriority priority);

  /** Makes earlier writes and the size durable. A failure must never be retried. */
  void sync();

  /**
   * Makes {@code content} durable, which an earlier process wrote at {@code position}. A sync alone
   * would not: after one has failed, Linux keeps the pages readable but never writes them.
   */
  default void rewriteAndSync(long position, ByteBuffer content) {
    write(position, content, IoPriority.LOG);
    sync();
  }

  long getSize();

  /** Shortens the file to {@code size} bytes. */
  void truncate(long size);

  @Override
  void close();
}
