/**
 * Upper bounds on buckets of groups, with which an aggregation under ORDER BY and LIMIT drops rows
 * before its exchange.
 */
package io.lepanto.operator.pruning;
