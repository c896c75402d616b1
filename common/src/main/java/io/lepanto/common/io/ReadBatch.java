package io.lepanto.common.io;

/**
 * Ranges of files that a {@link Disk} reads together, asynchronously and past the operating
 * system's cache, into a buffer of its own. One thread adds ranges and submits them. Then any
 * threads may copy them, and one closes the batch. The files stay open until then.
 */
public interface ReadBatch extends AutoCloseable {
  int NOT_ADDED = -1;

  /** Returns whether {@code rangeCount} more ranges of {@code totalBytes} certainly fit. */
  boolean hasRoom(int rangeCount, long totalBytes);

  /** Returns the range's index, or {@link #NOT_ADDED} if there is no room for it. */
  int addRange(DiskFile file, long position, int length);

  void submitRanges();

  /**
   * Waits for the batch, and copies a range to the start of {@code output}. Returns false if it
   * could not be read; {@link DiskFile#read} then either reads it or reports the cause.
   */
  boolean tryCopyRange(int rangeIndex, byte[] output);

  /** Waits for a transfer that has begun, and releases the buffer. */
  @Override
  void close();
}
