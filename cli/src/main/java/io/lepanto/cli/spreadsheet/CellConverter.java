package io.lepanto.cli.spreadsheet;

import java.sql.Types;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Rewrites the numbers and dates that spreadsheets save in the form that the server reads. */
final class CellConverter {
  private static final Pattern OUTER_SPACE = Pattern.compile("^[\\s\\h]+|(?<![\\s\\h])[\\s\\h]+$");
  private static final Pattern NUMERIC_DATE =
      Pattern.compile("(\\d{1,2})([-/.]) ?(\\d{1,2})\\2 ?(\\d{4}|\\d{2})(\\D.*)?");
  private static final Pattern AMBIGUOUS_NUMBER = Pattern.compile("[+-]?[1-9]\\d{0,2}[.,]\\d{3}");
  private static final Pattern POINT_NUMBER = compileNumber(",", "\\.");
  private static final Pattern COMMA_NUMBER = compileNumber("\\.", ",");
  private static final int MONTH_COUNT = 12;

  private final ImportOptions options;
  private final char delimiter;

  CellConverter(ImportOptions options, char delimiter) {
    this.options = options;
    this.delimiter = delimiter;
  }

  /** Matches the integer digits in group 1, the fraction in group 3 and an exponent in group 4. */
  private static Pattern compileNumber(String groupSeparator, String decimalSeparator) {
    return Pattern.compile(
        "([+-]?(?:[1-9]\\d{0,2}([%s\\h'’])\\d{3}(?:\\2\\d{3})*+|\\d*))(?:%s(\\d+))?([eE][+-]?\\d+)?"
            .formatted(groupSeparator, decimalSeparator));
  }

  static String stripSpaces(String cell) {
    return OUTER_SPACE.matcher(cell).replaceAll("");
  }

  /**
   * Converts a stripped cell that is not empty, for a column of a type in {@link Types}. A cell in
   * no known form passes unchanged, for the server to judge.
   */
  String convertCell(String cell, int sqlType) {
    if (cell.indexOf('\ufffd') >= 0 || cell.indexOf('\0') >= 0) {
      throw new ImportException(
          "the text is not valid %s; give --encoding, such as windows-1252"
              .formatted(options.encoding()));
    }
    return switch (sqlType) {
      case Types.SMALLINT, Types.INTEGER, Types.BIGINT -> convertNumber(cell, true);
      case Types.NUMERIC, Types.REAL, Types.DOUBLE -> convertNumber(cell, false);
      case Types.DATE, Types.TIMESTAMP, Types.TIMESTAMP_WITH_TIMEZONE -> convertDate(cell);
      default -> cell;
    };
  }

  private String convertNumber(String cell, boolean isInteger) {
    String text = cell.replace('\u2212', '-');
    ImportOptions.DecimalSeparator separator = options.decimalSeparator();
    // A spreadsheet that separates cells with commas has a decimal point.
    boolean hasDecimalPoint = delimiter == ',' && !isInteger && text.contains(".");
    if (separator == null && !hasDecimalPoint && AMBIGUOUS_NUMBER.matcher(text).matches()) {
      throw new ImportException(
          "the number \"%s\" is ambiguous; give --decimal-separator point or comma"
              .formatted(cell));
    }
    Matcher number =
        (separator == ImportOptions.DecimalSeparator.COMMA ? COMMA_NUMBER : POINT_NUMBER)
            .matcher(text);
    if (!number.matches() && (separator != null || !number.usePattern(COMMA_NUMBER).matches())) {
      if (separator == ImportOptions.DecimalSeparator.COMMA && text.contains(".")) {
        throw new ImportException(
            "the number \"%s\" does not have a decimal comma".formatted(cell));
      }
      return cell;
    }
    String fraction = number.group(3);
    boolean hasFraction = fraction != null && !(isInteger && fraction.matches("0+"));
    return number.group(1).replaceAll("[^-+\\d]", "")
        + (hasFraction ? "." + fraction : "")
        + Objects.requireNonNullElse(number.group(4), "");
  }

  private String convertDate(String cell) {
    Matcher date = NUMERIC_DATE.matcher(cell);
    if (!date.matches()) {
      return cell;
    }
    int first = Integer.parseInt(date.group(1));
    int second = Integer.parseInt(date.group(3));
    boolean hasShortYear = date.group(4).length() == 2;
    if (options.dateOrder() == null
        && (hasShortYear || (first != second && Math.max(first, second) <= MONTH_COUNT))) {
      throw new ImportException(
          "the date \"%s\" is ambiguous; give --date-order dmy or mdy".formatted(cell));
    }
    boolean isDayFirst =
        options.dateOrder() == null
            ? first > MONTH_COUNT
            : options.dateOrder() == ImportOptions.DateOrder.DMY;
    int month = isDayFirst ? second : first;
    if (month > MONTH_COUNT) {
      throw new ImportException("the date \"%s\" has month %d".formatted(cell, month));
    }
    // The server reads month/day/year, and chooses the century of a short year.
    return month
        + "/"
        + (isDayFirst ? first : second)
        + "/"
        + date.group(4)
        + Objects.requireNonNullElse(date.group(5), "");
  }
}
