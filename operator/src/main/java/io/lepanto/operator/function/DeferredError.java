package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The error of an init plan, which counts only if a row needs the plan's value. An instance is the
 * plan's parameter while the plan runs. Thread-safe.
 */
public final class DeferredError {
  private final AtomicReference<@Nullable DatabaseException> firstError = new AtomicReference<>();

  /**
   * Returns whether {@code error} comes from the values of rows, and not from a limit or a fault.
   */
  public static boolean isDeferrable(DatabaseException error) {
    return error.getSqlState() == SqlState.CARDINALITY_VIOLATION
        || error.getSqlState().getCode().startsWith("22");
  }

  void recordError(DatabaseException error) {
    firstError.compareAndSet(null, error);
  }

  public @Nullable DatabaseException findError() {
    return firstError.get();
  }

  public static DatabaseException createCardinalityError() {
    return new DatabaseException(
        SqlState.CARDINALITY_VIOLATION,
        "more than one row returned by a subquery used as an expression");
  }

  /** Returns whether an init plan is running in {@code context}, and has failed on this node. */
  public static boolean hasError(StatementContext context) {
    return !context.parameters().isEmpty()
        && context.parameters().getLast() instanceof DeferredError deferred
        && deferred.findError() != null;
  }
}
