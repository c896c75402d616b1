package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Everything besides the input rows on which a statement's expressions depend. It is equal on all
 * nodes that run the statement, and evaluators cache values for as long as they get one instance.
 *
 * @param parameters the scalars of the bind parameters, and then the scalar or the error of each
 *     init plan
 * @param transactionTimestamp the timestamptz that {@code now()} returns
 * @param timeZone a name that {@link TimeZones#parseZone} accepts
 * @param settings what {@code current_setting} reads, by lower-case name
 * @param sequences belongs to one node, and is null in a message
 */
public record StatementContext(
    List<@Nullable Object> parameters,
    long transactionTimestamp,
    long statementTimestamp,
    String timeZone,
    int fragmentCount,
    Map<String, String> settings,
    SequenceFunctions.@Nullable Access sequences) {

  /** The context of expressions that have no parameters and only immutable functions. */
  public static final StatementContext DEFAULT =
      new StatementContext(List.of(), 0, 0, "UTC", 1, Map.of());

  public StatementContext(
      List<@Nullable Object> parameters,
      long transactionTimestamp,
      long statementTimestamp,
      String timeZone,
      int fragmentCount,
      Map<String, String> settings) {
    this(
        parameters,
        transactionTimestamp,
        statementTimestamp,
        timeZone,
        fragmentCount,
        settings,
        null);
  }

  public StatementContext withSequences(SequenceFunctions.@Nullable Access newSequences) {
    return new StatementContext(
        parameters,
        transactionTimestamp,
        statementTimestamp,
        timeZone,
        fragmentCount,
        settings,
        newSequences);
  }

  public StatementContext withParameters(List<@Nullable Object> newParameters) {
    return new StatementContext(
        newParameters,
        transactionTimestamp,
        statementTimestamp,
        timeZone,
        fragmentCount,
        settings,
        sequences);
  }

  /** Returns a scalar of {@link #parameters}, or throws the error of its init plan. */
  public @Nullable Object getParameter(int index) {
    Object value = parameters.get(index);
    if (value instanceof DatabaseException error) {
      throwOrDeferError(error);
      return null;
    }
    return value;
  }

  /**
   * Throws {@code error}, unless an init plan is running, which then continues to a result that
   * nothing uses.
   */
  public void throwOrDeferError(DatabaseException error) {
    if (parameters.isEmpty()
        || !(parameters.getLast() instanceof DeferredError deferred)
        || !DeferredError.isDeferrable(error)) {
      throw error;
    }
    deferred.recordError(error);
  }
}
