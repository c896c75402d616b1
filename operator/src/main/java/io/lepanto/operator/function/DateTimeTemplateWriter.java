package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DateTimes;
import io.lepanto.common.type.Interval;
import io.lepanto.common.type.Numerics;
import io.lepanto.common.type.TimeField;
import io.lepanto.common.type.TimeZones;
import io.lepanto.operator.function.DateTimeTemplate.Field;
import io.lepanto.operator.function.DateTimeTemplate.Literal;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.ChronoField;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** {@code to_char} of timestamps and intervals. */
final class DateTimeTemplateWriter {
  private DateTimeTemplateWriter() {}

  /** Formats {@code instant} in {@code zone}, whose name is null for a timestamp without one. */
  static String formatTimestamp(
      DateTimeTemplate template, long instant, ZoneId zone, @Nullable String zoneName) {
    long local = DateTimes.convertToLocal(instant, zone);
    LocalDate date = DateTimes.decodeDate(DateTimes.convertTimestampToDate(local));
    return formatFields(
        template,
        Math.floorMod(local, DateTimes.MICROS_PER_DAY),
        field ->
            switch (field.name()) {
              case "TZ" ->
                  zoneName == null
                      ? ""
                      : matchCase(field, TimeZones.getAbbreviation(zoneName, instant));
              case "TZH", "TZM", "OF" ->
                  formatOffset(field, DateTimes.getOffsetSeconds(instant, zone));
              default -> formatDateField(field, date);
            });
  }

  static String formatInterval(DateTimeTemplate template, Interval interval) {
    return formatFields(
        template, interval.microseconds(), field -> formatIntervalField(field, interval));
  }

  /** Formats the fields of the time, and leaves the others to {@code calendar}. */
  private static String formatFields(
      DateTimeTemplate template, long timeMicros, Function<Field, String> calendar) {
    StringBuilder result = new StringBuilder();
    for (DateTimeTemplate.Token token : template.tokens()) {
      result.append(
          switch (token) {
            case Literal literal -> literal.text();
            case Field field -> formatField(field, timeMicros, calendar);
          });
    }
    return result.toString();
  }

  private static String formatField(
      Field field, long timeMicros, Function<Field, String> calendar) {
    long seconds = timeMicros / DateTimes.MICROS_PER_SECOND;
    long hours = seconds / 3600;
    if (field.isFraction()) {
      long fraction =
          timeMicros % DateTimes.MICROS_PER_SECOND / Numerics.getPowerOfTen(6 - field.getWidth());
      return formatDigits(field, fraction, field.getWidth() - (fraction < 0 ? 1 : 0));
    }
    return switch (field.name()) {
      case "FX" -> "";
      case "AM", "PM" -> matchCase(field, hours % 24 < 12 ? "AM" : "PM");
      case "A.M.", "P.M." -> matchCase(field, hours % 24 < 12 ? "A.M." : "P.M.");
      case "HH24" -> formatNumber(field, hours);
      case "HH12", "HH" -> formatNumber(field, hours % 12 == 0 ? 12 : hours % 12);
      case "MI" -> formatNumber(field, seconds / 60 % 60);
      case "SS" -> formatNumber(field, seconds % 60);
      case "SSSS", "SSSSS" -> formatDigits(field, seconds, 1);
      default -> calendar.apply(field);
    };
  }

  private static String formatOffset(Field field, int offsetSeconds) {
    int minutes = Math.abs(offsetSeconds) / 60;
    String hourText =
        (offsetSeconds < 0 ? "-" : "+")
            + padWithZeros(minutes / 60, field.name().equals("OF") && field.isFillMode() ? 1 : 2);
    String minuteText = padWithZeros(minutes % 60, 2);
    return switch (field.name()) {
      case "TZH" -> hourText;
      case "TZM" -> minuteText;
      default -> offsetSeconds % 3600 == 0 ? hourText : hourText + ":" + minuteText;
    };
  }

  private static String formatDateField(Field field, LocalDate date) {
    return switch (field.name()) {
      case "MONTH", "MON" -> formatName(field, date.getMonth().name());
      case "DAY", "DY" -> formatName(field, date.getDayOfWeek().name());
      case "RM" -> formatRomanMonth(field, date.getMonthValue());
      case "AD", "BC" -> matchCase(field, date.getYear() > 0 ? "AD" : "BC");
      case "A.D.", "B.C." -> matchCase(field, date.getYear() > 0 ? "A.D." : "B.C.");
      case "Y,YYY", "YYYY", "YYY", "YY", "Y" ->
          formatYear(field, date.get(ChronoField.YEAR_OF_ERA));
      case "IYYY", "IYY", "IY", "I" ->
          formatYear(field, Math.abs(DateTimeFields.extractFromDate(TimeField.ISO_YEAR, date)));
      default -> formatNumber(field, computeDateNumber(field.name(), date));
    };
  }

  private static long computeDateNumber(String name, LocalDate date) {
    return switch (name) {
      case "MM" -> date.getMonthValue();
      case "DDD" -> date.getDayOfYear();
      case "DD" -> date.getDayOfMonth();
      case "D" -> DateTimeFields.extractFromDate(TimeField.DAY_OF_WEEK, date) + 1;
      case "ID" -> date.getDayOfWeek().getValue();
      case "IW" -> DateTimeFields.extractFromDate(TimeField.WEEK, date);
      case "IDDD" -> (computeDateNumber("IW", date) - 1) * 7 + date.getDayOfWeek().getValue();
      case "WW" -> date.get(ChronoField.ALIGNED_WEEK_OF_YEAR);
      case "W" -> date.get(ChronoField.ALIGNED_WEEK_OF_MONTH);
      case "Q" -> DateTimeFields.extractFromDate(TimeField.QUARTER, date);
      case "CC" -> DateTimeFields.extractFromDate(TimeField.CENTURY, date);
      case "J" -> DateTimes.encodeDate(date) + DateTimes.JULIAN_DAY_OF_EPOCH;
      default -> throw new IllegalArgumentException("not a numeric field of a date: " + name);
    };
  }

  private static String formatIntervalField(Field field, Interval interval) {
    int years = interval.months() / Interval.MONTHS_PER_YEAR;
    int months = interval.months() % Interval.MONTHS_PER_YEAR;
    return switch (field.name()) {
      case "Y,YYY", "YYYY", "YYY", "YY", "Y" -> formatYear(field, years);
      case "CC" -> formatNumber(field, years / 100);
      case "MM" -> formatNumber(field, months);
      case "DD", "DDD" -> {
        long days =
            interval.days()
                + (field.name().equals("DD")
                    ? 0
                    : (long) interval.months() * Interval.DAYS_PER_MONTH);
        yield formatDigits(field, days, getPaddedWidth(field) - (days < 0 ? 1 : 0));
      }
      case "RM", "Q", "W", "WW", "J", "IYYY", "IYY", "IY", "I", "IW", "IDDD" ->
          throw DatabaseException.createUnsupported(
              "the template pattern \"" + field.spelling() + "\" for an interval");
      default ->
          throw new DatabaseException(
              SqlState.INVALID_DATETIME_FORMAT,
              "invalid format specification for an interval value: \"" + field.spelling() + "\"");
    };
  }

  private static String formatYear(Field field, int year) {
    if (field.name().equals("Y,YYY")) {
      return year / 1000 + "," + formatDigits(field, year % 1000, year % 1000 < 0 ? 2 : 3);
    }
    long shownYear = field.getWidth() == 4 ? year : year % Numerics.getPowerOfTen(field.getWidth());
    boolean omitsSign = year < 0 && shownYear == 0 && getPaddedWidth(field) > 1;
    return formatDigits(field, shownYear, getPaddedWidth(field) + (omitsSign ? 1 : 0));
  }

  private static String formatRomanMonth(Field field, int month) {
    String numeral = DateTimeTemplate.ROMAN_MONTHS.get(month - 1);
    return matchCase(field, field.isFillMode() ? numeral : "%-4s".formatted(numeral));
  }

  private static String formatName(Field field, String name) {
    if (field.name().equals("MON") || field.name().equals("DY")) {
      return matchCase(field, name.substring(0, 3));
    }
    return matchCase(field, field.prefix().isEmpty() ? "%-9s".formatted(name) : name);
  }

  private static String matchCase(Field field, String upperCaseText) {
    if (field.spelling().equals(field.name())) {
      return upperCaseText;
    }
    int keptLength = Character.isUpperCase(field.spelling().charAt(0)) ? 1 : 0;
    return upperCaseText.substring(0, keptLength)
        + upperCaseText.substring(keptLength).toLowerCase(Locale.ROOT);
  }

  private static int getPaddedWidth(Field field) {
    return field.isFillMode() ? 1 : field.getWidth();
  }

  private static String formatNumber(Field field, long number) {
    return formatDigits(field, number, getPaddedWidth(field));
  }

  private static String formatDigits(Field field, long number, int digitCount) {
    String text = (number < 0 ? "-" : "") + padWithZeros(Math.abs(number), digitCount);
    return field.ordinalSuffix().isEmpty()
        ? text
        : text + DateTimeTemplate.getOrdinalSuffix(text, field.ordinalSuffix());
  }

  private static String padWithZeros(long magnitude, int digitCount) {
    String digits = Long.toString(magnitude);
    return "0".repeat(Math.max(0, digitCount - digits.length())) + digits;
  }
}
