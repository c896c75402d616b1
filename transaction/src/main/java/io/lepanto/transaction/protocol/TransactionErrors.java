package io.lepanto.transaction.protocol;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.ErrorReport;
import io.lepanto.common.error.SqlState;
import io.lepanto.transaction.TransactionId;

/** Creates and classifies the errors of the transaction protocol. */
public final class TransactionErrors {
  private static final String FAILOVER_ROUTINE = "AbortOnFailover";

  private TransactionErrors() {}

  /** Returns the 40001 error; {@code reason} completes "due to". */
  public static DatabaseException createConflict(int fragmentId, String reason) {
    return new DatabaseException(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access due to %s on fragment %d".formatted(reason, fragmentId));
  }

  /** Returns the 40001 error for a participant that has ended with its primary's term. */
  public static DatabaseException createFailover(int fragmentId) {
    return createConflict(fragmentId, "a failover").withField(ErrorField.ROUTINE, FAILOVER_ROUTINE);
  }

  /** Returns the 57014 error for a request whose statement has been aborted. */
  public static DatabaseException createStatementAbort() {
    return new DatabaseException(SqlState.QUERY_CANCELED, "statement was rolled back");
  }

  public static boolean isFailover(DatabaseException error) {
    return FAILOVER_ROUTINE.equals(error.getReport().fields().get(ErrorField.ROUTINE));
  }

  /** Returns the 57P03 error on which a {@link PrimaryRouter} looks for another primary. */
  public static DatabaseException createNotPrimary(int fragmentId, int nodeId) {
    return new DatabaseException(
        SqlState.CANNOT_CONNECT_NOW,
        "node %d is not the primary of fragment %d".formatted(nodeId, fragmentId));
  }

  /** Returns a refusal by a primary, which {@link #translateRefusal} turns into 57P03. */
  public static DatabaseException createRefusal(String message) {
    return new DatabaseException(SqlState.LOCK_NOT_AVAILABLE, message);
  }

  /** Returns the refusal for rows of a transaction whose decision cannot be reached. */
  public static DatabaseException createInDoubt(TransactionId id, DatabaseException unavailable) {
    return createRefusal(
        "%s, and the requested rows await its decision on transaction %d of node %d"
            .formatted(unavailable.getMessage(), id.sequence(), id.gatewayNodeId()));
  }

  /** Returns {@code error} as a client should see it. */
  public static DatabaseException translateRefusal(DatabaseException error) {
    return error.getSqlState() == SqlState.LOCK_NOT_AVAILABLE
        ? new DatabaseException(
            new ErrorReport(
                SqlState.CANNOT_CONNECT_NOW, error.getMessage(), error.getReport().fields()))
        : error;
  }

  /** Returns whether {@code error} may follow from the rows that its transaction has read. */
  public static boolean mayDependOnReads(DatabaseException error) {
    return switch (error.getSqlState()) {
      case SERIALIZATION_FAILURE, CANNOT_CONNECT_NOW, LOCK_NOT_AVAILABLE, DATA_CORRUPTED -> false;
      default -> !isOutcomeUnknown(error);
    };
  }

  /** Returns whether a request that failed with {@code error} may still have had its effect. */
  public static boolean isOutcomeUnknown(DatabaseException error) {
    SqlState sqlState = error.getSqlState();
    return sqlState == SqlState.CONNECTION_FAILURE
        || sqlState == SqlState.STATEMENT_COMPLETION_UNKNOWN;
  }
}
