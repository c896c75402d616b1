package io.lepanto.common.error;

import java.util.Map;

/** The content of a {@link DatabaseException}, in a form that can travel between nodes. */
public record ErrorReport(SqlState sqlState, String message, Map<ErrorField, String> fields) {
  public ErrorReport {
    fields = Map.copyOf(fields);
  }
}
