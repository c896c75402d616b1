package io.lepanto.cli.spreadsheet;

import java.sql.Types;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Rewrites the numbers and dates that spreadsheets save in the form that the server reads. */
final class CellConverter {
  private static final Pattern OUTER_SPACE = Pattern.compile("^[\\s\\h]+|(?<![\\s\\h])[\\s\\h]+$");

  /** Text before a date, such as a weekday or a time; its three numbers; and text after it. */
  private static final Pattern NUMERIC_DATE =
      Pattern.compile(
          "(\\D*+(?:\\d+:[\\d:.]++\\D++)?)(\\d{1,2})[^\\w:]++(\\d{1,2})[^\\w:]++(\\d++)(?!:)(.*)");

  /** A date that starts with its year, has the name of a month, or is a keyword. */
  private static final Pattern UNAMBIGUOUS_DATE =
      Pattern.compile(
          "(?i)\\D*+(\\d{4,}\\W+\\d{1,2}\\W+\\d{1,2}|\\d{8})(\\D.*)?|\\D*|.*(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec).*");

  private static final Pattern AMBIGUOUS_NUMBER = Pattern.compile("[+-]?[1-9]\\d{0,2}[.,]\\d{3}");
  private static final Pattern POINT_NUMBER = compileNumber(",", "\\.");
  private static final Pattern COMMA_NUMBER = compileNumber("\\.", ",");
  private static final int MONTH_COUNT = 12;

  private final ImportOptions options;
  private final char delimiter;

  private final Supplier<SeparatorEvidence> evidenceReader;
  private @Nullable SeparatorEvidence evidence;

  /** Calls {@code evidenceReader} at most once, at the first ambiguous number. */
  CellConverter(ImportOptions options, char delimiter, Supplier<SeparatorEvidence> evidenceReader) {
    this.evidenceReader = evidenceReader;
    this.options = options;
    this.delimiter = delimiter;
  }

  /** Matches the integer digits in group 1, the fraction in group 3 and an exponent in group 4. */
  private static Pattern compileNumber(String groupSeparator, String decimalSeparator) {
    return Pattern.compile(
        "([-+−]?(?:[1-9]\\d{0,2}([%s\\h'’])\\d{3}(?:\\2\\d{3})*+|\\d*))(?:%s(\\d+))?([eE][+-]?\\d+)?"
            .formatted(groupSeparator, decimalSeparator));
  }

  static boolean isNumberType(int sqlType) {
    return isIntegerType(sqlType)
        || sqlType == Types.NUMERIC
        || sqlType == Types.REAL
        || sqlType == Types.DOUBLE;
  }

  private static boolean isIntegerType(int sqlType) {
    return sqlType == Types.SMALLINT || sqlType == Types.INTEGER || sqlType == Types.BIGINT;
  }

  /**
   * Returns the decimal separator with which {@code cell} is a number, unless both or neither fit.
   */
  static ImportOptions.@Nullable DecimalSeparator findOnlySeparator(String cell) {
    boolean fitsPoint = POINT_NUMBER.matcher(cell).matches();
    if (fitsPoint == COMMA_NUMBER.matcher(cell).matches()) {
      return null;
    }
    return fitsPoint ? ImportOptions.DecimalSeparator.POINT : ImportOptions.DecimalSeparator.COMMA;
  }

  static String stripSpaces(String cell) {
    return OUTER_SPACE.matcher(cell).replaceAll("");
  }

  /**
   * Converts a stripped cell that is not empty, for a column of a type in {@link Types}. A number
   * in no known form passes unchanged, for the server to judge.
   */
  String convertCell(String cell, int cellIndex, int sqlType) {
    if (cell.indexOf('\0') >= 0) {
      throw new ImportException(
          "the text has a NUL character (U+0000), which no column can store; remove it, or give"
              + " --encoding if the file is UTF-16 without a byte-order mark");
    } else if (cell.indexOf('\ufffd') >= 0) {
      throw new ImportException(
          "the text is not valid %s; give --encoding, such as windows-1252"
              .formatted(options.encoding()));
    }
    return switch (sqlType) {
      case Types.DATE, Types.TIMESTAMP, Types.TIMESTAMP_WITH_TIMEZONE -> convertDate(cell);
      default ->
          isNumberType(sqlType) ? convertNumber(cell, cellIndex, isIntegerType(sqlType)) : cell;
    };
  }

  /** Returns the separator of an ambiguous number, which the file's other numbers decide. */
  private ImportOptions.DecimalSeparator inferSeparator(
      String cell, int cellIndex, boolean isInteger) {
    if (evidence == null) {
      evidence = evidenceReader.get();
    }
    Set<ImportOptions.DecimalSeparator> separators = evidence.getSeparators(cellIndex);
    // A spreadsheet that separates cells with commas usually has a decimal point.
    if (separators.isEmpty() && delimiter == ',' && !isInteger && cell.contains(".")) {
      return ImportOptions.DecimalSeparator.POINT;
    } else if (separators.size() != 1) {
      throw new ImportException(
          "the number \"%s\" is ambiguous; give --decimal-separator point or comma"
              .formatted(cell));
    }
    return separators.iterator().next();
  }

  private String convertNumber(String cell, int cellIndex, boolean isInteger) {
    String text = cell.replace('\u2212', '-');
    ImportOptions.DecimalSeparator separator = options.decimalSeparator();
    if (separator == null && AMBIGUOUS_NUMBER.matcher(text).matches()) {
      separator = inferSeparator(cell, cellIndex, isInteger);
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
      if (!UNAMBIGUOUS_DATE.matcher(cell).matches()) {
        throw new ImportException(
            "the date \"%s\" has no known format; write it as 2024-12-31".formatted(cell));
      }
      return cell;
    }
    int first = Integer.parseInt(date.group(2));
    int second = Integer.parseInt(date.group(3));
    boolean hasShortYear = date.group(4).length() <= 2;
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
    // The server reads month/day/year if it comes first, and chooses the century of a short year.
    return month
        + "/"
        + (isDayFirst ? first : second)
        + "/"
        + date.group(4)
        + date.group(5)
        + (" " + date.group(1).replaceFirst("^(\\p{L}+)\\.", "$1")).stripTrailing();
  }
}
