package io.lepanto.cli.spreadsheet;

import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;

/** What a file cannot say about itself. Where an option is null, an ambiguous value is refused. */
public record ImportOptions(
    Charset encoding,
    @Nullable DateOrder dateOrder,
    @Nullable DecimalSeparator decimalSeparator,
    boolean ignoresUnknownColumns) {

  /** Whether the day or the month comes first in a numeric date that ends with the year. */
  public enum DateOrder {
    DMY,
    MDY
  }

  /** The character before a number's fraction. The other one may group thousands. */
  public enum DecimalSeparator {
    POINT,
    COMMA
  }
}
