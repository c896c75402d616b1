package io.lepanto.execution.dataflow;

/**
 * Session settings that change how a query runs, but never its result.
 *
 * @param usesRuntimeFilters whether joins push filters of their build keys into scans
 * @param spreadsLoad whether backups take over scans to even out the load after a failure
 * @param memoryLimitBytes the most that the query may use on one node, or 0 for the node's default
 * @param collectsStatistics whether to count the rows of each operator, for EXPLAIN ANALYZE
 */
public record QueryOptions(
    JoinDistribution joinDistribution,
    boolean usesRuntimeFilters,
    boolean spreadsLoad,
    long memoryLimitBytes,
    boolean collectsStatistics) {

  public static final QueryOptions DEFAULT =
      new QueryOptions(JoinDistribution.AUTOMATIC, true, true, 0, false);

  /** How the inputs of a join meet if they are not co-located. */
  public enum JoinDistribution {
    /** Decided at run time from the measured size of the build side. */
    AUTOMATIC,
    /** Broadcast wherever the join type allows it. */
    BROADCAST,
    /** Repartition wherever the join has an equality. */
    REPARTITION
  }
}
