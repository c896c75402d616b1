package io.lepanto.operator.pruning;

import io.lepanto.operator.aggregate.AggregationSpecification;

/**
 * An order of groups by a descending count or exact sum, of which only the first matter.
 *
 * @param aggregation the group key and that one call
 * @param groupLimit the number of groups that matter, not counting ties with the last
 */
public record GroupRanking(
    AggregationSpecification aggregation, boolean nullsFirst, int groupLimit) {
  int[] getKeyColumns() {
    return aggregation.groupColumns();
  }

  AggregationSpecification.Call getCall() {
    return aggregation.calls().getFirst();
  }
}
