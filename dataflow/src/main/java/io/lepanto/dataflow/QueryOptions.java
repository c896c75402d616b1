package io.lepanto.dataflow;

import io.lepanto.dataflow.exchange.ExchangeOptions;

/**
 * Session settings that change how a query runs, but never its result.
 *
 * @param usesRuntimeFilters whether joins push filters of their build keys into scans
 * @param sharesCredit see {@link ExchangeOptions#sharesCredit}
 * @param creditBytes see {@link ExchangeOptions#creditBytes}; 0 for the node's adaptive budget
 * @param relayFanOut the children of a node in the query's tree, or 0 for neither tree nor relays
 * @param spreadsLoad whether backups take over scans to even out the load after a failure
 * @param memoryLimitBytes the most that the query may use on one node, or 0 for the node's default
 * @param measuresTime whether to time each operator, for EXPLAIN ANALYZE
 */
public record QueryOptions(
    JoinDistribution joinDistribution,
    boolean usesRuntimeFilters,
    SkewHandling skewHandling,
    TopGroupPruning topGroupPruning,
    boolean sharesCredit,
    long creditBytes,
    int relayFanOut,
    boolean spreadsLoad,
    StragglerAvoidance stragglerAvoidance,
    long memoryLimitBytes,
    boolean measuresTime) {
  /** How the inputs of a join meet if they are not co-located. */
  public enum JoinDistribution {
    /** Decided at run time from the measured sizes of the inputs. */
    AUTOMATIC,
    /** Broadcast the build side. */
    BROADCAST,
    /** Broadcast the probe side wherever the join type allows it. */
    BROADCAST_PROBE,
    /** Repartition wherever the join has an equality. */
    REPARTITION
  }

  /** Whether rows with a frequent key are kept from flooding one node. */
  public enum SkewHandling {
    ON,
    /** Every row goes to the owner of its key, which reproduces skew; see journal/skew.md. */
    OFF,
    /** Any repeated key counts as frequent. It is slow, and lets small tables test those paths. */
    AGGRESSIVE
  }

  /**
   * Whether an aggregation under ORDER BY and LIMIT drops the rows of groups that sort too late.
   */
  public enum TopGroupPruning {
    ON,
    OFF,
    /** Prune whatever the sample predicts. It is slow, and lets small tables test that path. */
    AGGRESSIVE
  }

  /** Whether fast nodes take over slices and hash partitions of slow ones. */
  public enum StragglerAvoidance {
    ON,
    OFF,
    /** They move whatever the speeds are. It is slow, and lets small tables test those paths. */
    AGGRESSIVE
  }

  public boolean handlesSkew() {
    return skewHandling != SkewHandling.OFF;
  }
}
