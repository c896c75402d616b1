/**
 * Moves rows between the tasks of a query under credit-based flow control, and relays broadcasts
 * and reductions over a tree. Start at {@link Exchange}.
 */
package io.lepanto.dataflow.exchange;
