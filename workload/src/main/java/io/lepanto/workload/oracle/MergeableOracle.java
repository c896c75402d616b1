package io.lepanto.workload.oracle;

import java.util.List;

/** A query oracle whose whole state can be computed in parts. */
interface MergeableOracle extends QueryOracle {
  /** Returns everything that {@link #addBatch} changes, always in the same order. */
  List<Aggregate> getAggregates();
}
