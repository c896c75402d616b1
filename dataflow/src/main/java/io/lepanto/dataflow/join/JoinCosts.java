package io.lepanto.dataflow.join;

/**
 * Compares the ways to bring the inputs of a join together, by the work of one node. Sizes are
 * weights, and the unit of cost is to repartition a weight of one. Every node handles all of a
 * broadcast input, but only its share of a repartitioned one. A row costs about the same either
 * way, until the broadcast table outgrows the processor's cache. See journal/join-distribution.md.
 *
 * @param buildWeight the build side over all nodes
 * @param movesBuild whether a repartition would move the build side, and so for the probe side
 * @param memoryLimitBytes what the query may use on an average node
 */
record JoinCosts(
    JoinCriteria criteria,
    int nodeCount,
    long buildWeight,
    boolean movesBuild,
    boolean movesProbe,
    long memoryLimitBytes) {
  /** Hashing, routing and a table entry cost about as much as this many bytes of a row. */
  private static final int ROW_OVERHEAD_BYTES = 16;

  /** The probes of a larger hash table miss the cache, so the excess counts this many times. */
  static final long MAX_CACHED_WEIGHT = 4 << 20;

  private static final int UNCACHED_COST_FACTOR = 4;

  /** The shares of the query's memory for a broadcast input and for buffered probe rows. */
  private static final int BROADCAST_MEMORY_DIVISOR = 4;

  private static final int PREFETCH_MEMORY_DIVISOR = 4;

  /** The ways to bring the inputs together. */
  enum Strategy {
    BROADCAST_BUILD,
    BROADCAST_PROBE,
    REPARTITION
  }

  static long weighRows(long rowCount, long byteCount) {
    return byteCount + ROW_OVERHEAD_BYTES * rowCount;
  }

  /** Returns whether every node has room for an input of this weight. */
  static boolean fitsBroadcast(long weight, long memoryLimitBytes) {
    return weight <= memoryLimitBytes / BROADCAST_MEMORY_DIVISOR;
  }

  /**
   * Returns the weight of probe rows on one node beyond which more of them change no choice, or as
   * much as may be buffered. It is 0 if the choice does not depend on the probe side.
   */
  long getDecisiveProbeWeight() {
    double weight = 0;
    if (mayBroadcastBuild()) {
      weight = getBuildBroadcastCost() - (movesBuild ? (double) buildWeight / nodeCount : 0);
    } else if (movesBuild && criteria.canBroadcastLeft()) {
      weight = (double) buildWeight / nodeCount;
    }
    return (long) Math.min(weight, (double) memoryLimitBytes / PREFETCH_MEMORY_DIVISOR);
  }

  /**
   * Returns the cheapest strategy.
   *
   * @param probeWeight the probe side over all nodes
   * @param isProbeWeightExact whether that was measured, and is not an estimate
   */
  Strategy chooseStrategy(long probeWeight, boolean isProbeWeightExact) {
    double repartitionCost =
        criteria.keys().isEmpty()
            ? Double.MAX_VALUE
            : (double) ((movesBuild ? buildWeight : 0) + (movesProbe ? probeWeight : 0))
                / nodeCount;
    double buildCost = mayBroadcastBuild() ? getBuildBroadcastCost() : Double.POSITIVE_INFINITY;
    if (isProbeWeightExact
        && criteria.canBroadcastLeft()
        && fitsBroadcast(probeWeight, memoryLimitBytes)
        && getBroadcastCost(criteria.swapSides(), probeWeight)
            < Math.min(buildCost, repartitionCost)) {
      return Strategy.BROADCAST_PROBE;
    }
    return buildCost <= repartitionCost ? Strategy.BROADCAST_BUILD : Strategy.REPARTITION;
  }

  private boolean mayBroadcastBuild() {
    return criteria.keys().isEmpty()
        || (movesProbe
            && criteria.canBroadcastRight()
            && fitsBroadcast(buildWeight, memoryLimitBytes));
  }

  private double getBuildBroadcastCost() {
    return getBroadcastCost(criteria, buildWeight);
  }

  /** Reporting each right row once takes a second exchange and further joins. */
  private static double getBroadcastCost(JoinCriteria oriented, long rightWeight) {
    int passCount = oriented.isRightOuter() ? 4 : oriented.type().tracksRightMatches() ? 2 : 1;
    long uncachedWeight = Math.max(0, rightWeight - MAX_CACHED_WEIGHT);
    return passCount * (double) rightWeight + (UNCACHED_COST_FACTOR - 1) * (double) uncachedWeight;
  }
}
