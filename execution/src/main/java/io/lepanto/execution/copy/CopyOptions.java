package io.lepanto.execution.copy;

import io.lepanto.sql.ast.Statement;
import java.util.List;

/** The validated options of one COPY, with PostgreSQL's defaults. */
public record CopyOptions(
    Format format,
    byte delimiter,
    String nullText,
    Header header,
    byte quote,
    byte escape,
    ColumnFlags columnFlags) {
  enum Format {
    TEXT,
    CSV,
    BINARY
  }

  enum Header {
    ABSENT,
    PRESENT,
    /** Present, and checked against the column names. */
    MATCH
  }

  /** The FORCE_QUOTE, FORCE_NOT_NULL and FORCE_NULL options, by column index. */
  record ColumnFlags(boolean[] forcesQuote, boolean[] forcesNotNull, boolean[] forcesNull) {}

  /** Reads the options of {@code copy}, whose data has the fields {@code columnNames}. */
  public static CopyOptions parseOptions(Statement.Copy copy, List<String> columnNames) {
    return new CopyOptionReader(copy, columnNames).readOptions();
  }

  public boolean isBinary() {
    return format == Format.BINARY;
  }
}
