package io.lepanto.session;

import io.lepanto.common.error.ErrorReport;
import org.jspecify.annotations.Nullable;

/**
 * A message from an authenticated client, named as in the PostgreSQL protocol. The empty name
 * denotes the unnamed statement or portal.
 */
public sealed interface Request extends Step {
  /** Returns the size of the variable part, for bounding queues. */
  default int getPayloadBytes() {
    return 0;
  }

  /** Adds the approximate size of the request's objects to that of its payload. */
  default long estimateHeapBytes() {
    return 64L + getPayloadBytes();
  }

  /** A simple query: any number of statements, followed by an implied {@link Sync}. */
  record Query(String sql) implements Request {
    @Override
    public int getPayloadBytes() {
      return sql.length();
    }
  }

  /** Prepares a statement. A parameter whose type is missing or 0 gets an inferred type. */
  record Parse(String statementName, String sql, int[] parameterTypeOids) implements Request {
    @Override
    public int getPayloadBytes() {
      return statementName.length() + sql.length() + Integer.BYTES * parameterTypeOids.length;
    }
  }

  /** Creates a portal. A null element of {@code values} is SQL NULL. */
  record Bind(
      String portalName,
      String statementName,
      Formats parameterFormats,
      byte[] @Nullable [] values,
      Formats resultFormats)
      implements Request {
    @Override
    public int getPayloadBytes() {
      int byteCount = portalName.length() + statementName.length();
      for (byte[] value : values) {
        byteCount += Integer.BYTES + (value == null ? 0 : value.length);
      }
      return byteCount;
    }
  }

  record DescribeStatement(String statementName) implements Request {}

  record DescribePortal(String portalName) implements Request {}

  /** Runs or resumes a portal. A {@code rowLimit} of 0 or less means all rows. */
  record Execute(String portalName, int rowLimit) implements Request {}

  record CloseStatement(String statementName) implements Request {}

  record ClosePortal(String portalName) implements Request {}

  /** Asks for all outstanding responses, without ending the implicit transaction. */
  record Flush() implements Request {}

  /** Ends the implicit transaction, and the skipping of requests after an error. */
  record Sync() implements Request {}

  record CopyData(byte[] bytes) implements Request {
    @Override
    public int getPayloadBytes() {
      return bytes.length;
    }
  }

  record CopyDone() implements Request {}

  record CopyFail(String reason) implements Request {}

  /**
   * A well-framed message with invalid content, which fails in its turn.
   *
   * @param impliesSync whether the client awaits ReadyForQuery, as after a {@link Query}
   */
  record Invalid(ErrorReport error, boolean impliesSync) implements Request {}
}
