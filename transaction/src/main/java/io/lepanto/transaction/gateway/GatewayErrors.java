package io.lepanto.transaction.gateway;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.transaction.protocol.TransactionErrors;

/** Turns the errors of requests into those of transactions. */
final class GatewayErrors {
  private GatewayErrors() {}

  static DatabaseException createCancellationError() {
    return new DatabaseException(
        SqlState.SERIALIZATION_FAILURE, "the transaction was aborted by a cancellation");
  }

  /**
   * Returns the error of a transaction that aborted because a request failed with {@code error}.
   */
  static DatabaseException translateLostContact(DatabaseException error) {
    return TransactionErrors.isOutcomeUnknown(error)
        ? new DatabaseException(
            SqlState.SERIALIZATION_FAILURE,
            "the transaction was aborted by a failover: " + error.getMessage())
        : error;
  }
}
