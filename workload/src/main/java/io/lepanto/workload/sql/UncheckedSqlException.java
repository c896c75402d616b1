package io.lepanto.workload.sql;

import java.sql.SQLException;

/** Carries a {@link SQLException} through a row writer, whose methods declare none. */
final class UncheckedSqlException extends RuntimeException {
  private final SQLException error;

  UncheckedSqlException(SQLException error) {
    super(error);
    this.error = error;
  }

  SQLException getSqlException() {
    return error;
  }
}
