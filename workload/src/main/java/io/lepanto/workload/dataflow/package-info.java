/**
 * Benchmarks of single mechanisms of distributed execution: exchange, skew, join distribution and
 * run-time filters.
 */
package io.lepanto.workload.dataflow;
