package io.lepanto.session.response;

import io.lepanto.common.error.ErrorReport;
import io.lepanto.sql.analyzer.result.ColumnOrigin;
import java.util.List;

/** A message to an authenticated client, named as in the PostgreSQL protocol. */
public sealed interface Response {
  /** The messages that have no content. */
  enum Signal implements Response {
    PARSE_COMPLETE,
    BIND_COMPLETE,
    CLOSE_COMPLETE,
    NO_DATA,
    PORTAL_SUSPENDED,
    EMPTY_QUERY,
    COPY_DONE
  }

  /** ReadyForQuery, with the state of the transaction block. */
  enum Ready implements Response {
    IDLE,
    IN_TRANSACTION,
    IN_FAILED_TRANSACTION
  }

  enum Severity {
    NOTICE,
    WARNING,
    ERROR,
    /** The connection closes after this error. */
    FATAL
  }

  /** An ErrorResponse or a NoticeResponse. */
  record Diagnostic(Severity severity, ErrorReport report) implements Response {}

  record BackendKeyData(CancelKey key) implements Response {}

  record ParameterStatus(String name, String value) implements Response {}

  record ParameterDescription(int[] typeOids) implements Response {}

  record RowDescription(List<Field> fields) implements Response {}

  record Field(
      String name,
      ColumnOrigin origin,
      int typeOid,
      int typeSize,
      int typeModifier,
      boolean isBinary) {}

  /** One DataRow message for each row of {@code rows}. */
  record DataRows(RowChunk rows) implements Response {}

  /** One CopyData message for each row of {@code rows}. */
  record CopyRows(RowChunk rows) implements Response {}

  /** A CopyInResponse or a CopyOutResponse. */
  record CopyStart(boolean isInput, boolean isBinary, int columnCount) implements Response {}

  record CommandComplete(String tag) implements Response {}
}
