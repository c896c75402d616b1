/**
 * The terminals that sell tickets in an open loop, starting at {@link Sales}, and the {@link
 * Ledger} of their outcomes.
 */
package io.lepanto.workload.sales;
