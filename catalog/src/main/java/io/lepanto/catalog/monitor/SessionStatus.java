package io.lepanto.catalog.monitor;

import io.lepanto.catalog.security.QueryTexts;

/**
 * One client session. Times are in microseconds since the Unix epoch.
 *
 * @param state as in PostgreSQL's {@code pg_stat_activity}
 * @param transactionStartMicros 0 outside a transaction
 * @param queryStartMicros when the current or last exchange with the client began
 * @param query the text of the current or last statement
 */
public record SessionStatus(
    int processId,
    String userName,
    String applicationName,
    String clientAddress,
    String state,
    long startMicros,
    long transactionStartMicros,
    long queryStartMicros,
    long stateChangeMicros,
    String query) {
  /** The low bits of a process id number the sessions of a node, and the others name the node. */
  public static final int SESSION_INDEX_BITS = 20;

  /** As PostgreSQL's default {@code track_activity_query_size}. */
  private static final int MAX_QUERY_LENGTH = 1024;

  public static int getNodeId(int processId) {
    return processId >>> SESSION_INDEX_BITS;
  }

  /** Returns the start of a statement's text, without any password. */
  public static String abbreviateQuery(String text) {
    return abbreviateQuery(text, MAX_QUERY_LENGTH);
  }

  /** Like the other overload, with up to {@code maxLength} characters. */
  public static String abbreviateQuery(String text, int maxLength) {
    return QueryTexts.redactSecrets(text.substring(0, Math.min(text.length(), maxLength)));
  }
}
