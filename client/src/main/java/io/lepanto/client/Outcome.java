package io.lepanto.client;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * The result of an {@link IdempotentTransaction} over all of its attempts.
 *
 * @param error the rejection, or the last error before the timeout; null if there was none
 * @param attemptCount the number of attempts, including the reads that resolved the outcome
 */
public record Outcome(Status status, @Nullable SQLException error, int attemptCount) {
  /** Whether the transaction took effect. */
  public enum Status {
    /** It committed, exactly once. */
    COMMITTED,
    /** The database refused it, or its condition matched no row. No attempt ever commits. */
    REJECTED,
    /** No node could serve it before the timeout. Nothing changed. */
    UNAVAILABLE,
    /** An attempt is neither answered nor fenced. It may have committed, or may still. */
    UNKNOWN
  }
}
