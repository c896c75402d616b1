package io.lepanto.common.format;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DateTimes;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses a date with an optional time, zone and era. The date is year-month-day, month-day-year,
 * eight digits, or has a month name.
 */
final class DateTimeParser {
  /** A parsed value. {@code microseconds} counts from midnight and may be a whole day. */
  record Fields(long date, long microseconds, @Nullable ZoneId zone) {}

  private static final int MAX_TEXT_LENGTH = 128;
  static final int MAX_OFFSET_HOURS = 15;

  private static final Pattern SYNTAX =
      Pattern.compile(
          """
          (?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,?\\s+)?
          (?<date> \\d{1,7}[-/.]\\d{1,2}[-/.]\\d{1,7} | \\d{8}
            | \\d{1,7}[-/\\s]+[a-z]{3,9}[-/,\\s]+\\d{1,7}
            | [a-z]{3,9}[-/.\\s]+\\d{1,2}[-/,\\s]+\\d{1,7} )(?!\\d)
          (?<earlyEra>\\s+(?:bc|ad))?
          (?:(?:t|,?\\s+)(?<hour>\\d{1,2})(?::|(?=\\d{4}))(?<minute>\\d{1,2})
            (?::?(?<second>\\d{1,2})(?<fraction>\\.\\d*)?)?\\s*(?<meridiem>[ap]m\\b)?)?
          \\s*(?:(?<sign>[+-])(?<offsetHour>\\d{1,2}?)
            (?::?(?<offsetMinute>\\d\\d)(?::(?<offsetSecond>\\d\\d))?)?
            | (?!(?:bc|ad)$)(?<zone>[a-z][-+/:\\w]*))?
          (?<era>\\s*(?:bc|ad))?
          """,
          Pattern.COMMENTS);

  private static final Pattern DATE_SEPARATOR = Pattern.compile("[-/.,\\s]+");

  private DateTimeParser() {}

  /** Returns null for a syntax error, and fails with 22008 for a field that is out of range. */
  static @Nullable Fields parse(String text) {
    Matcher match = SYNTAX.matcher(text.trim().toLowerCase(Locale.ROOT));
    if (text.length() > MAX_TEXT_LENGTH || !match.matches()) {
      return null;
    }
    try {
      String era = match.group(match.group("era") == null ? "earlyEra" : "era");
      LocalDate date = parseDate(match.group("date"), era != null && era.endsWith("bc"));
      return date == null
          ? null
          : new Fields(DateTimes.encodeDate(date), parseTime(match), parseZone(match, text));
    } catch (DateTimeException _) {
      throw new DatabaseException(
          SqlState.DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"" + text + "\"");
    } catch (DatabaseException failure) {
      boolean isUnknownWord = match.group("zone") != null && !match.group("zone").contains("/");
      if (isUnknownWord) {
        return null;
      }
      throw failure;
    }
  }

  private static @Nullable LocalDate parseDate(String text, boolean isBeforeChrist) {
    String[] parts = DATE_SEPARATOR.split(text, -1);
    if (parts.length == 1) {
      parts = new String[] {text.substring(0, 4), text.substring(4, 6), text.substring(6)};
    }
    boolean isYearFirst = Formats.isDigit(parts[0].charAt(0)) && parts[0].length() > 2;
    int monthIndex = isYearFirst || !Formats.isDigit(parts[1].charAt(0)) ? 1 : 0;
    int month = parseMonth(parts[monthIndex]);
    if (month < 0) {
      return null;
    }
    String yearText = parts[isYearFirst ? 0 : 2];
    int year = Integer.parseInt(yearText);
    if (yearText.length() <= 2 && !isBeforeChrist) {
      year += year < 70 ? 2000 : 1900;
    } else if (year == 0) {
      throw new DateTimeException("there is no year 0");
    }
    int day = Integer.parseInt(parts[isYearFirst ? 2 : 1 - monthIndex]);
    return LocalDate.of(isBeforeChrist ? 1 - year : year, month, day);
  }

  /** Returns the number of a month, or -1 for an unknown name. */
  private static int parseMonth(String text) {
    if (Formats.isDigit(text.charAt(0))) {
      return Integer.parseInt(text);
    }
    for (Month month : Month.values()) {
      String name = month.name().toLowerCase(Locale.ROOT);
      if (name.equals(text)
          || ((text.length() == 3 || text.equals("sept")) && name.startsWith(text))) {
        return month.getValue();
      }
    }
    return -1;
  }

  private static long parseTime(Matcher match) {
    int hour = getNumber(match, "hour");
    int minute = getNumber(match, "minute");
    int second = getNumber(match, "second");
    String meridiem = match.group("meridiem");
    boolean isValid = minute < 60 && second <= 60 && (meridiem == null || hour <= 12);
    if (meridiem != null) {
      hour = hour % 12 + (meridiem.equals("pm") ? 12 : 0);
    }
    long microseconds = ((hour * 60L + minute) * 60 + second) * DateTimes.MICROS_PER_SECOND;
    if (match.group("fraction") != null) {
      microseconds += (long) Math.rint(Double.parseDouble("0" + match.group("fraction")) * 1e6);
    }
    if (!isValid || microseconds > DateTimes.MICROS_PER_DAY) {
      throw new DateTimeException("the time of day is out of range");
    }
    return microseconds;
  }

  private static @Nullable ZoneId parseZone(Matcher match, String text) {
    if (match.group("sign") == null) {
      return match.group("zone") == null ? null : DateTimes.parseTimeZone(match.group("zone"));
    }
    int hours = getNumber(match, "offsetHour");
    int minutes = getNumber(match, "offsetMinute");
    int seconds = getNumber(match, "offsetSecond");
    if (hours > MAX_OFFSET_HOURS || minutes > 59 || seconds > 59) {
      throw new DatabaseException(
          SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
          "time zone displacement out of range: \"" + text + "\"");
    }
    int totalSeconds = (hours * 60 + minutes) * 60 + seconds;
    return ZoneOffset.ofTotalSeconds(
        match.group("sign").equals("-") ? -totalSeconds : totalSeconds);
  }

  private static int getNumber(Matcher match, String groupName) {
    String digits = match.group(groupName);
    return digits == null ? 0 : Integer.parseInt(digits);
  }
}
