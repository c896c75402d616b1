package io.lepanto.operator.memory;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.operator.memory.PagePool.Page;
import java.util.ArrayList;
import java.util.List;

/**
 * An append-only sequence of bytes in pages of the node's {@link PagePool}. Bytes are only ever
 * copied in and out, so nothing can refer to a page that another query has taken. Thread-safe.
 */
public final class MemoryFile implements AutoCloseable {
  /** The result of {@link #tryAppend} without memory. */
  public static final long NO_MEMORY = -1;

  private static final int PAGE_BYTES = PagePool.PAGE_BYTES;

  private final MemoryAccount account;
  private final MemoryReservation reservation;
  private final List<Page> pages = new ArrayList<>();
  private long sizeBytes;
  private boolean isClosed;

  MemoryFile(MemoryAccount account, MemoryReservation reservation) {
    this.account = account;
    this.reservation = reservation;
  }

  /** Appends {@code bytes[0, length)} and returns their position, or {@link #NO_MEMORY}. */
  public synchronized long tryAppend(byte[] bytes, int length) {
    checkOpen();
    long addedPageCount = Math.ceilDiv(sizeBytes + length, PAGE_BYTES) - pages.size();
    if (addedPageCount > 0 && !reservation.tryReserve(addedPageCount * PAGE_BYTES)) {
      return NO_MEMORY;
    }
    for (int index = 0; index < addedPageCount; index++) {
      pages.add(account.getPagePool().takePage());
    }
    long position = sizeBytes;
    sizeBytes += length;
    copyBytes(position, bytes, length, true);
    return position;
  }

  /** Copies {@code length} bytes at {@code position} to the start of {@code target}. */
  public synchronized void readBytes(long position, byte[] target, int length) {
    checkOpen();
    copyBytes(position, target, length, false);
  }

  /** Returns the pages and their memory. */
  @Override
  public synchronized void close() {
    isClosed = true;
    reservation.release((long) pages.size() * PAGE_BYTES);
    account.getPagePool().returnPages(pages);
    pages.clear();
    account.removeFile(this);
  }

  private void copyBytes(long position, byte[] bytes, int length, boolean isWrite) {
    int copiedCount = 0;
    while (copiedCount < length) {
      Page page = pages.get((int) ((position + copiedCount) / PAGE_BYTES));
      int offset = (int) ((position + copiedCount) % PAGE_BYTES);
      int count = Math.min(length - copiedCount, PAGE_BYTES - offset);
      if (isWrite) {
        System.arraycopy(bytes, copiedCount, page.array(), page.offset() + offset, count);
      } else {
        System.arraycopy(page.array(), page.offset() + offset, bytes, copiedCount, count);
      }
      copiedCount += count;
    }
  }

  private void checkOpen() {
    if (isClosed) {
      throw new DatabaseException(
          SqlState.QUERY_CANCELED, "the query has released its buffer: sizeBytes=" + sizeBytes);
    }
  }
}
