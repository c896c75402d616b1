package io.lepanto.operator.memory;

import java.util.ArrayDeque;
import java.util.List;

/**
 * The pages in which the queries of a node buffer rows. They are parts of arrays so large that the
 * collector never copies them, and are reused by later queries. So buffered rows neither fill the
 * young generation nor lengthen its pauses. Thread-safe.
 */
final class PagePool {
  static final int PAGE_BYTES = 8 << 10;

  /** With its header, a slab of this size still ends within a heap region. */
  private static final int MAX_SLAB_PAGE_COUNT = (16 << 20) / PAGE_BYTES - 1;

  /** Slabs stay allocated while no query needs them, so they get only this fraction. */
  private static final int LIMIT_DIVISOR = 8;

  private final int slabPageCount;
  private final ArrayDeque<Page> freePages = new ArrayDeque<>();
  private long remainingSlabCount;

  /** The bytes {@code [offset, offset + PAGE_BYTES)} of {@code array}. */
  record Page(byte[] array, int offset) {}

  PagePool(long queryMemoryBytes) {
    long pageCount = queryMemoryBytes / LIMIT_DIVISOR / PAGE_BYTES;
    slabPageCount = Math.clamp(pageCount, 2, MAX_SLAB_PAGE_COUNT);
    remainingSlabCount = pageCount / slabPageCount;
  }

  /** Returns the page that was used last, or one that the collector will free. */
  synchronized Page takePage() {
    if (freePages.isEmpty() && remainingSlabCount > 0) {
      remainingSlabCount--;
      byte[] slab = new byte[slabPageCount * PAGE_BYTES];
      for (int offset = 0; offset < slab.length; offset += PAGE_BYTES) {
        freePages.add(new Page(slab, offset));
      }
    }
    return freePages.isEmpty() ? new Page(new byte[PAGE_BYTES], 0) : freePages.removeFirst();
  }

  synchronized void returnPages(List<Page> pages) {
    for (Page page : pages) {
      if (page.array().length > PAGE_BYTES) {
        freePages.addFirst(page);
      }
    }
  }
}
