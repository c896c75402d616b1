/**
 * Runs a plan on all nodes, with one task on each. This package describes a query to run. Each
 * subpackage uses only those before it: {@code exchange}, {@code distribution}, {@code profile},
 * {@code task}, {@code scan}, {@code join}, {@code window}, {@code executor} and {@code scheduler}.
 */
package io.lepanto.dataflow;
