package io.lepanto.dataflow.exchange;

/**
 * How one query's exchanges behave.
 *
 * @param sharesCredit whether all senders share the receiving node's credit budget. Otherwise each
 *     has a window of its own, which causes incast; see journal/exchange.md.
 * @param creditBytes the query grants only while less than this is on its way to the node, for all
 *     queries.
 * @param adaptsCredit whether the node's {@link AdaptiveCreditBudget} lowers {@code creditBytes}
 * @param usesRelays whether small broadcasts use the tree, large ones from few nodes are first
 *     scattered over all, and many nodes use the {@link NodeGrid}
 * @param sendBufferBytes the bound on what one exchange holds for sending, over all destinations
 */
public record ExchangeOptions(
    boolean sharesCredit,
    long creditBytes,
    boolean adaptsCredit,
    boolean usesRelays,
    long sendBufferBytes) {
  /** The most chunks that are granted at a time, enough to keep a link busy; see the journal. */
  static final int MAX_GRANT_COUNT = 16;

  private static final int MIN_CHUNK_BYTES = 1 << 10;

  /** Returns the size of a chunk, such that the credit can be spread over several senders. */
  static long computeChunkBytes(long creditBytes) {
    return Math.max(MIN_CHUNK_BYTES, creditBytes / MAX_GRANT_COUNT);
  }
}
