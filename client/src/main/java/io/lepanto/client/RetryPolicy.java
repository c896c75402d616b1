package io.lepanto.client;

import java.time.Duration;

/**
 * The timing of a {@link TerminalClient}.
 *
 * @param hasStandby whether to keep a second connection, to another node, for hedged attempts
 * @param hedgeDelay how long an attempt may be unanswered before the standby repeats it
 * @param attemptTimeout how long a node may be silent before its connection is closed
 * @param transactionTimeout the limit on all attempts of one transaction together
 */
public record RetryPolicy(
    boolean hasStandby, Duration hedgeDelay, Duration attemptTimeout, Duration transactionTimeout) {
  /**
   * Hedges about when a silent node is suspected. An earlier hedge repeats the purchases that only
   * wait for the failover, on the node that is taking over (journal/failover-latency.md).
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
