package io.lepanto.server;

/** The code that a node runs, and so compiles, before clients need it. */
public enum WarmUpScope {
  /** The quickest start. The node's first requests can take a second. */
  NONE,

  /** Short transactions and failovers. */
  TRANSACTIONS,

  /** Also scans, exchanges and operators. */
  ALL,
  /**
   * A few transactions, and then the queries while the node serves. It halves the start-up time,
   * but transactions on a slow core can stall for a second in the next minutes. Use it where the
   * start matters more than their latency (journal/compilation.md).
   */
  BACKGROUND;

  /** A smaller heap has no room for the scratch cluster, and suggests many nodes on one machine. */
  private static final int MIN_TRANSACTIONS_HEAP_MEGABYTES = 500;

  public static final int MIN_QUERIES_HEAP_MEGABYTES = 600;

  /** Returns the part of this scope that fits a heap of {@code heapMegabytes}. */
  public WarmUpScope limitToHeap(long heapMegabytes) {
    if (heapMegabytes < MIN_TRANSACTIONS_HEAP_MEGABYTES) {
      return NONE;
    }
    return this != NONE && heapMegabytes < MIN_QUERIES_HEAP_MEGABYTES ? TRANSACTIONS : this;
  }
}
