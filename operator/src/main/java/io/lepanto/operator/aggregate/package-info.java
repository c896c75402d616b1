/** Hash aggregation, starting at {@link HashAggregation}, and the aggregate functions. */
package io.lepanto.operator.aggregate;
