/**
 * The interface of serializable transactions: {@link TransactionManager} at the gateway, and {@link
 * ProcedureHandler} and {@link FragmentAccess} at a fragment. {@link TransactionService} assembles
 * the subpackages that implement it.
 */
package io.lepanto.transaction;
