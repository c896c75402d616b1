/**
 * The coordinator's side of a transaction, starting at {@link Gateway}: snapshots, procedure calls
 * and the commit.
 */
package io.lepanto.transaction.gateway;
