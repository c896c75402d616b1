package io.lepanto.common.error;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** An error that a client receives with a SQLSTATE. Defects use the JDK's exceptions instead. */
public final class DatabaseException extends RuntimeException {
  private final ErrorReport report;

  public DatabaseException(SqlState sqlState, String message) {
    this(new ErrorReport(sqlState, message, Map.of()), null);
  }

  public DatabaseException(SqlState sqlState, String message, @Nullable Throwable cause) {
    this(new ErrorReport(sqlState, message, Map.of()), cause);
  }

  public DatabaseException(ErrorReport report) {
    this(report, null);
  }

  private DatabaseException(ErrorReport report, @Nullable Throwable cause) {
    // Expected errors such as duplicate keys occur on the commit path, so they skip the trace.
    super(report.message(), cause, true, report.sqlState() == SqlState.INTERNAL_ERROR);
    this.report = report;
  }

  /** Returns the 0A000 error for {@code feature}, a noun phrase such as "WITH RECURSIVE". */
  public static DatabaseException createUnsupported(String feature) {
    return new DatabaseException(SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported");
  }

  /** Unwraps the failure of a future. Any other exception type becomes an internal error. */
  public static DatabaseException fromThrowable(Throwable failure) {
    if (failure instanceof DatabaseException databaseException) {
      return databaseException;
    }
    Throwable cause = failure.getCause();
    boolean isWrapper =
        failure instanceof CompletionException || failure instanceof ExecutionException;
    if (isWrapper && cause != null) {
      return fromThrowable(cause);
    }
    return new DatabaseException(SqlState.INTERNAL_ERROR, "internal error: " + failure, failure);
  }

  /** Returns a copy of this exception in which {@code field} has {@code value}. */
  public DatabaseException withField(ErrorField field, String value) {
    Map<ErrorField, String> fields = new EnumMap<>(ErrorField.class);
    fields.putAll(report.fields());
    fields.put(field, value);
    return new DatabaseException(
        new ErrorReport(report.sqlState(), report.message(), fields), getCause());
  }

  /** Returns a copy that points at the one-based character {@code position} of the statement. */
  public DatabaseException withPosition(int position) {
    return withField(ErrorField.POSITION, Integer.toString(position));
  }

  /** Returns the 40003 error of a transaction that met this error after its commit was sent. */
  public DatabaseException withUnknownOutcome() {
    return getSqlState() == SqlState.STATEMENT_COMPLETION_UNKNOWN
        ? this
        : new DatabaseException(
            SqlState.STATEMENT_COMPLETION_UNKNOWN,
            "the transaction may or may not have committed: " + getMessage(),
            this);
  }

  public DatabaseException withCause(Throwable cause) {
    return new DatabaseException(report, cause);
  }

  public SqlState getSqlState() {
    return report.sqlState();
  }

  public ErrorReport getReport() {
    return report;
  }

  @Override
  public String getMessage() {
    return Objects.requireNonNull(super.getMessage());
  }
}
