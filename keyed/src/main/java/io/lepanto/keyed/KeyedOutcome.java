package io.lepanto.keyed;

import io.lepanto.common.error.DatabaseException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a batch of statements produced. It stops at the statement whose index is the size of {@code
 * results}, if that statement fails or is declined.
 *
 * @param error the failure of that statement or of the commit, after which the transaction is lost
 * @param isDeclined whether that statement, with its parameters and the current data, needs more
 *     than a keyed statement can do. See {@link KeyedExecutor} for how to continue.
 */
public record KeyedOutcome(
    List<KeyedResult> results, @Nullable DatabaseException error, boolean isDeclined) {
  static final KeyedOutcome DECLINED = new KeyedOutcome(List.of(), null, true);

  static KeyedOutcome createSuccess(KeyedResult result) {
    return new KeyedOutcome(List.of(result), null, false);
  }

  public static KeyedOutcome createFailure(Throwable failure) {
    return new KeyedOutcome(List.of(), DatabaseException.fromThrowable(failure), false);
  }

  public boolean isComplete() {
    return error == null && !isDeclined;
  }

  /** Returns the outcome of this complete batch followed by {@code next}. */
  KeyedOutcome append(KeyedOutcome next) {
    return new KeyedOutcome(
        Stream.concat(results.stream(), next.results.stream()).toList(),
        next.error,
        next.isDeclined);
  }
}
