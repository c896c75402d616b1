package io.lepanto.common.error;

import java.util.HashMap;
import java.util.Map;

/** The content of a {@link DatabaseException}, in a form that can travel between nodes. */
public record ErrorReport(SqlState sqlState, String message, Map<ErrorField, String> fields) {
  /** A text may quote a value of any size, and must still fit in a message between nodes. */
  private static final int MAX_TEXT_LENGTH = 8192;

  public ErrorReport {
    message = truncateText(message);
    Map<ErrorField, String> truncatedFields = new HashMap<>(fields);
    truncatedFields.replaceAll((_, text) -> truncateText(text));
    fields = Map.copyOf(truncatedFields);
  }

  private static String truncateText(String text) {
    return text.length() <= MAX_TEXT_LENGTH ? text : text.substring(0, MAX_TEXT_LENGTH - 3) + "...";
  }
}
