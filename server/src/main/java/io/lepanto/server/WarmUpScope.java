package io.lepanto.server;

/** The code that a node runs, and so compiles, before clients need it. */
public enum WarmUpScope {
  /** The quickest start. The node's first requests can take a second. */
  NONE,

  /** Short transactions and failovers. */
  TRANSACTIONS,

  /** Also scans, exchanges and operators. A node with one core serves first. */
  ALL,
  /**
   * Like {@link #ALL}, but a node with one core also finishes first. That doubles its start-up
   * time, so it is for a large query in the node's first minute (journal/compilation.md).
   */
  BLOCKING;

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

  /** Returns whether a node runs every operator before it joins its cluster. */
  public boolean runsQueriesBeforeStart(int processorCount) {
    return this == BLOCKING || (this == ALL && !isDeferred(processorCount));
  }

  /** Returns whether a node leaves most compilation until it serves. */
  boolean isDeferred(int processorCount) {
    return this == ALL && processorCount == 1;
  }
}
