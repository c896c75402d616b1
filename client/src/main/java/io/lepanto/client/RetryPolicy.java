package io.lepanto.client;

import java.time.Duration;

/**
 * The timing of a {@link TerminalClient}.
 *
 * @param hasStandby whether to keep a second connection, to another node, for hedged attempts
 * @param hedgeDelay how long the node of an attempt may be silent before the standby repeats it
 * @param attemptTimeout how long a node may be silent before its connection is closed
 * @param transactionTimeout the limit on all attempts of one transaction together
 */
public record RetryPolicy(
    boolean hasStandby, Duration hedgeDelay, Duration attemptTimeout, Duration transactionTimeout) {
  /**
   * Hedges after two missing progress messages, which is about when the other nodes suspect a
   * silent one (journal/failover-latency.md).
   */
  public static final RetryPolicy DEFAULT =
      new RetryPolicy(true, Duration.ofMillis(80), Duration.ofSeconds(5), Duration.ofSeconds(30));

  public RetryPolicy {
    if (!hedgeDelay.isPositive()
        || !attemptTimeout.isPositive()
        || !transactionTimeout.isPositive()) {
      throw new IllegalArgumentException(
          "durations must be positive: hedgeDelay=%s, attemptTimeout=%s, transactionTimeout=%s"
              .formatted(hedgeDelay, attemptTimeout, transactionTimeout));
    }
  }

  /** Returns a policy for long transactions, which are retried but never run twice at once. */
  public static RetryPolicy createUnhedged(Duration timeout) {
    return new RetryPolicy(false, timeout, timeout, timeout);
  }
}
