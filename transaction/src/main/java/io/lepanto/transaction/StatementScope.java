package io.lepanto.transaction;

/**
 * What a participant must know of the statement to which a request belongs.
 *
 * @param subtransactionId 0 until the first savepoint. It increases at each savepoint, and at each
 *     rollback to one, after which a participant refuses the requests of earlier statements.
 * @param lockTimeoutMillis the limit for each lock wait, or 0 for only the primary's own limit
 */
public record StatementScope(int subtransactionId, int lockTimeoutMillis) {
  public static final StatementScope DEFAULT = new StatementScope(0, 0);
}
