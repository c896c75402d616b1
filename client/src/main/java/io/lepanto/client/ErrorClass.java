package io.lepanto.client;

import java.sql.BatchUpdateException;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** What a SQLSTATE says about the transaction that failed with it. */
public enum ErrorClass {
  /** Aborted by a conflict; a retry on the same node may succeed. */
  CONFLICT,
  /** Not applied, because the node or a fragment cannot serve now. */
  UNAVAILABLE,
  /** The transaction may or may not have committed. */
  OUTCOME_UNKNOWN,
  /** Not applied, and a retry would fail in the same way. */
  REJECTION;

  /** Returns whether {@code error} refuses load, so that a prompt retry would add to the cause. */
  static boolean isOverload(@Nullable SQLException error) {
    return isNodeOverload(error) || hasRoutine(error, "RefuseFragmentOverload");
  }

  /** Returns whether {@code error} refuses load that another gateway might accept. */
  static boolean isNodeOverload(@Nullable SQLException error) {
    return hasRoutine(error, "RefuseNodeOverload");
  }

  /** Returns false for an error that the driver or the application raised. */
  static boolean isFromServer(@Nullable SQLException error) {
    return findServerMessage(error) != null;
  }

  private static boolean hasRoutine(@Nullable SQLException error, String routine) {
    ServerErrorMessage message = findServerMessage(error);
    return message != null && routine.equals(message.getRoutine());
  }

  private static @Nullable ServerErrorMessage findServerMessage(@Nullable SQLException error) {
    // A failed batch wraps the server's error.
    SQLException cause = error instanceof BatchUpdateException ? error.getNextException() : error;
    return cause instanceof PSQLException driverError ? driverError.getServerErrorMessage() : null;
  }

  public static ErrorClass classifyError(SQLException error) {
    String sqlState = error.getSQLState();
    if (sqlState == null || sqlState.length() != 5) {
      return OUTCOME_UNKNOWN;
    }
    return switch (sqlState) {
      case "40001", "40P01" -> CONFLICT;
      case "57P03", "53300" -> UNAVAILABLE;
      case "40003", "57P01", "57P02" -> OUTCOME_UNKNOWN;
      case "08P01" -> REJECTION;
      default -> sqlState.startsWith("08") ? OUTCOME_UNKNOWN : REJECTION;
    };
  }
}
