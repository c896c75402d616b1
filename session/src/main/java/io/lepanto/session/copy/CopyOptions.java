package io.lepanto.session.copy;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.sql.ast.Statement;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** The validated options of one COPY, with PostgreSQL's defaults. */
public record CopyOptions(
    Format format,
    byte delimiter,
    String nullText,
    Header header,
    byte quote,
    byte escape,
    ColumnFlags columnFlags,
    @Nullable Integer fragmentId) {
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

  /** Returns the option FRAGMENT, or fails with 22023 unless it is below {@code fragmentCount}. */
  public OptionalInt findFragment(int fragmentCount) {
    if (fragmentId != null && fragmentId >= fragmentCount) {
      throw new DatabaseException(
          SqlState.INVALID_PARAMETER_VALUE,
          "COPY fragment %d does not exist: fragmentCount=%d".formatted(fragmentId, fragmentCount));
    }
    return fragmentId == null ? OptionalInt.empty() : OptionalInt.of(fragmentId);
  }

  public boolean isBinary() {
    return format == Format.BINARY;
  }
}
