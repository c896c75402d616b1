package io.lepanto.common.format;

import static io.lepanto.common.format.DateTimeSyntaxException.checkSyntax;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DateTimes;
import io.lepanto.common.type.SessionZone;
import io.lepanto.common.type.TimeZones;
import io.lepanto.common.type.ZoneReference;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Parses one date with an optional time, zone and era, by the rules in the appendix "Date/Time
 * Input Interpretation" of PostgreSQL's manual. The meaning of a number depends on the parts that
 * precede it, and no part may occur twice.
 */
public final class DateTimeParser {
  private enum Part {
    YEAR,
    MONTH,
    DAY,
    TIME,
    ZONE,
    WEEKDAY,
    MERIDIEM,
    ERA
  }

  private static final Set<Part> DATE_PARTS = Set.of(Part.YEAR, Part.MONTH, Part.DAY);
  private static final Pattern DATE_FIELD = Pattern.compile("\\G[^a-z\\d]*(\\d+|[a-z]+).?");
  private static final Pattern OFFSET = Pattern.compile("([+-])(\\d+)(?::(\\d*)(?::(\\d*))?)?");
  private static final Pattern ABBREVIATION = Pattern.compile("[a-z]{2,4}t|wi(b|ta)");

  private final SessionZone sessionZone;
  private final Set<Part> parts = EnumSet.noneOf(Part.class);
  private int year;
  private int month;
  private int day;
  private int dayOfYear;
  private long timeMicros;
  private ZoneReference zone;
  private boolean hasShortYear;
  private boolean hasMonthName;
  private boolean isAfternoon;
  private boolean isBeforeChrist;
  private @Nullable Long julianDay;
  private @Nullable String constant;

  /** The keyword that gives the next numeric token its meaning. */
  private @Nullable DateTimeWord prefix;

  /**
   * Parses {@code text}. This and the getters throw {@link DateTimeSyntaxException}, and {@link
   * ArithmeticException} or {@link DateTimeException} for a field that is out of range.
   */
  DateTimeParser(String text, SessionZone sessionZone) {
    this.sessionZone = sessionZone;
    zone = ZoneReference.of(sessionZone.id());
    for (DateTimeToken token : DateTimeToken.splitText(text)) {
      switch (token.kind()) {
        case TIME -> readTime(token.text());
        case COMPOUND -> readCompound(token.text());
        case NUMBER -> readNumber(token.text());
        case WORD -> readWord(token.text());
        case SIGNED -> readOffset(token.text());
      }
    }
    checkSyntax(prefix == null);
  }

  /** Returns the microseconds of a time whose date is optional. Throws as the constructor does. */
  static long parseTimeOfDay(String text, SessionZone sessionZone) {
    List<DateTimeToken> tokens = DateTimeToken.splitText(text);
    boolean hasDate = tokens.size() > 1 && tokens.getFirst().kind() == DateTimeToken.Kind.COMPOUND;
    DateTimeParser fields = new DateTimeParser(hasDate ? text : "2000-01-01 " + text, sessionZone);
    checkSyntax(fields.parts.contains(Part.TIME));
    fields.getDate(); // Validates it.
    return fields.getTimeMicros();
  }

  /**
   * Returns the ISO 8601 offset {@code text}, or null for another syntax. One that is out of range
   * fails with {@code rangeError}.
   */
  public static @Nullable ZoneOffset parseOffset(String text, SqlState rangeError) {
    Matcher offset = OFFSET.matcher(text);
    if (!offset.lookingAt()) {
      return null;
    }
    boolean isComplete = offset.end() == text.length();
    double[] fields =
        IntStream.rangeClosed(2, 4)
            .mapToDouble(
                group ->
                    Double.parseDouble("0" + Objects.requireNonNullElse(offset.group(group), "")))
            .toArray();
    if (isComplete && offset.group(3) == null && text.length() > "+hh".length()) {
      fields = new double[] {Math.floor(fields[0] / 100), fields[0] % 100, 0};
    }
    if (fields[0] > TimeZones.MAX_OFFSET_HOURS || fields[1] > 59 || fields[2] > 59) {
      throw new DatabaseException(
          rangeError, "time zone displacement out of range: \"" + text + "\"");
    }
    int seconds = (int) ((fields[0] * 60 + fields[1]) * 60 + fields[2]);
    return isComplete ? ZoneOffset.ofTotalSeconds(text.startsWith("-") ? -seconds : seconds) : null;
  }

  /** Returns the keyword that stands for the whole value, such as {@code epoch}, or null. */
  @Nullable String getConstant() {
    return constant;
  }

  long getDate() {
    if (julianDay != null) {
      return julianDay - DateTimes.JULIAN_DAY_OF_EPOCH;
    }
    boolean addsCentury = hasShortYear && !isBeforeChrist;
    if ((parts.contains(Part.YEAR) && year == 0 && !addsCentury)
        || (parts.contains(Part.MONTH) && (month < 1 || month > 12))
        || (parts.contains(Part.DAY) && (day < 1 || day > 31))) {
      throw new DateTimeException("year=%d, month=%d, day=%d".formatted(year, month, day));
    }
    checkSyntax(hasDate());
    int century = year < 70 ? 2000 : 1900;
    int isoYear = isBeforeChrist ? 1 - year : year + (addsCentury ? century : 0);
    return DateTimes.encodeDate(LocalDate.of(isoYear, month, day)) + Math.max(0, dayOfYear - 1);
  }

  /** Returns the microseconds since midnight, which may be a whole day or more. */
  long getTimeMicros() {
    if (!parts.contains(Part.MERIDIEM)) {
      return timeMicros;
    } else if (timeMicros >= 13 * DateTimes.MICROS_PER_HOUR) {
      throw new DateTimeException("the hour exceeds 12");
    }
    long halfDay = DateTimes.MICROS_PER_DAY / 2;
    return timeMicros % halfDay + (isAfternoon ? halfDay : 0);
  }

  /** Returns the zone that the text names, or else the session's. */
  ZoneReference getZone() {
    return zone;
  }

  private boolean hasDate() {
    return parts.containsAll(DATE_PARTS);
  }

  private void addParts(Part... newParts) {
    for (Part part : newParts) {
      checkSyntax(parts.add(part));
    }
  }

  private void setZone(ZoneReference newZone) {
    addParts(Part.ZONE);
    zone = newZone;
  }

  private void setTime(long microseconds) {
    addParts(Part.TIME);
    timeMicros = microseconds;
  }

  private @Nullable DateTimeWord takePrefix() {
    DateTimeWord word = prefix;
    prefix = null;
    return word;
  }

  private void readTime(String text) {
    checkSyntax(takePrefix() != DateTimeWord.JULIAN_PREFIX);
    long microseconds = DateTimeToken.parseTime(text);
    if (microseconds > DateTimes.MICROS_PER_DAY) {
      throw new DateTimeException("the time exceeds 24 hours: time=" + text);
    }
    setTime(microseconds);
  }

  private void readOffset(String text) {
    ZoneOffset offset = parseOffset(text, SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE);
    if (offset == null) {
      throw new DateTimeSyntaxException();
    }
    setZone(ZoneReference.of(offset));
  }

  /** Reads a date; or after one, the name of a zone or digits with a negative offset. */
  private void readCompound(String text) {
    DateTimeWord label = takePrefix();
    if (label == null && !(parts.contains(Part.MONTH) && parts.contains(Part.DAY))) {
      readDelimitedDate(text);
    } else if (label == null && !Formats.isDigit(text.charAt(0))) {
      setZone(ZoneReference.of(TimeZones.parseZone(text)));
    } else {
      String digits = text.substring(0, Math.max(0, text.indexOf('-')));
      checkSyntax(!parts.contains(Part.TIME) && digits.matches("\\d+"));
      readOffset(text.substring(digits.length()));
      if (label == DateTimeWord.JULIAN_PREFIX) {
        readJulianDay(digits, ".0");
      } else {
        readConcatenatedFields(digits, null, false);
      }
    }
  }

  private void readDelimitedDate(String text) {
    List<String> numbers = new ArrayList<>();
    boolean containsMonthName = false;
    Matcher field = DATE_FIELD.matcher(text);
    do {
      checkSyntax(field.find());
      if (Formats.isDigit(field.group(1).charAt(0))) {
        numbers.add(field.group(1));
      } else {
        checkSyntax(DateTimeWord.findWord(field.group(1)) == DateTimeWord.MONTH);
        addParts(Part.MONTH);
        month = DateTimeWord.getMonthNumber(field.group(1));
        containsMonthName = true;
      }
    } while (field.end() < text.length());
    for (String digits : numbers) {
      readDateField(digits, containsMonthName);
    }
    checkSyntax(
        hasDate() && parts.size() == DATE_PARTS.size() + (parts.contains(Part.ZONE) ? 1 : 0));
  }

  private void readNumber(String text) {
    int pointIndex = text.indexOf('.');
    String digits = pointIndex < 0 ? text : text.substring(0, pointIndex);
    String fraction = pointIndex < 0 ? null : text.substring(pointIndex);
    boolean startsDate = Collections.disjoint(parts, DATE_PARTS);
    DateTimeWord label = takePrefix();
    if (label == DateTimeWord.JULIAN_PREFIX) {
      readJulianDay(digits, fraction);
    } else if (label == null && fraction != null && startsDate) {
      readDelimitedDate(text);
    } else if (label != null || fraction != null) {
      readConcatenatedFields(digits, fraction, true);
    } else if (digits.length() >= "yymmdd".length() && (startsDate || !parts.contains(Part.TIME))) {
      readConcatenatedFields(digits, null, false);
    } else {
      readDateField(digits, hasMonthName);
    }
  }

  private void readJulianDay(String digits, @Nullable String fraction) {
    julianDay = (long) parseField(digits);
    addParts(Part.YEAR, Part.MONTH, Part.DAY);
    if (fraction != null) {
      setTime((long) (DateTimeToken.parseFraction(fraction) * (double) DateTimes.MICROS_PER_DAY));
    }
  }

  /** Reads {@code [yy]yymmdd} or {@code hhmm[ss]}. */
  private void readConcatenatedFields(String digits, @Nullable String fraction, boolean isTime) {
    int length = digits.length();
    if (!isTime && !hasDate() && length >= "yymmdd".length()) {
      setYear(digits.substring(0, length - 4));
      addParts(Part.MONTH, Part.DAY);
      month = parseField(digits.substring(length - 4, length - 2));
      day = parseField(digits.substring(length - 2));
      return;
    }
    checkSyntax(length == "hhmm".length() || length == "hhmmss".length());
    long fields = parseField(length == "hhmm".length() ? digits + "00" : digits);
    long seconds = (fields / 10_000 * 60 + fields / 100 % 100) * 60 + fields % 100;
    setTime(seconds * DateTimes.MICROS_PER_SECOND + DateTimeToken.parseMicroseconds(fraction));
  }

  /** Reads the next field of year-month-day or month-day-year. A year that is first is long. */
  private void readDateField(String digits, boolean followsMonthName) {
    int value = parseField(digits);
    boolean hasYear = parts.contains(Part.YEAR);
    boolean hasMonth = parts.contains(Part.MONTH);
    if (hasDate()) {
      readConcatenatedFields(digits, null, true);
    } else if (hasYear && !hasMonth && digits.length() == 3 && value >= 1 && value <= 366) {
      addParts(Part.MONTH, Part.DAY);
      month = 1;
      day = 1;
      dayOfYear = value;
    } else if (parts.contains(Part.DAY)
        || (!hasYear && digits.length() > 2 && (!hasMonth || followsMonthName))) {
      setYear(digits);
    } else if (hasMonth) {
      addParts(Part.DAY);
      day = value;
    } else {
      addParts(Part.MONTH);
      month = value;
    }
  }

  private void setYear(String digits) {
    addParts(Part.YEAR);
    year = parseField(digits);
    hasShortYear = digits.length() <= 2;
  }

  private static int parseField(String digits) {
    return Math.toIntExact(DateTimeToken.parseDigits(digits));
  }

  private void readWord(String text) {
    DateTimeWord word = DateTimeWord.findWord(text);
    switch (word) {
      case null -> readZoneWord(text);
      case MONTH -> readMonthName(text);
      case WEEKDAY -> addParts(Part.WEEKDAY);
      case MERIDIEM -> {
        addParts(Part.MERIDIEM);
        isAfternoon = text.equals("pm");
      }
      case ERA -> {
        addParts(Part.ERA);
        isBeforeChrist = text.equals("bc");
      }
      case IGNORED -> {}
      case DAYLIGHT -> throw DatabaseException.createUnsupported("the time zone modifier DST");
      case TIME_PREFIX, JULIAN_PREFIX -> {
        checkSyntax(prefix == null && (word == DateTimeWord.JULIAN_PREFIX || hasDate()));
        prefix = word;
      }
      case MIDNIGHT -> {
        setTime(0);
        setZone(ZoneReference.of(ZoneOffset.UTC));
      }
      case CONSTANT -> {
        addParts(Part.YEAR, Part.MONTH, Part.DAY, Part.TIME, Part.ZONE);
        constant = text;
      }
      case RELATIVE ->
          throw DatabaseException.createUnsupported("the date and time input \"" + text + "\"")
              .withField(ErrorField.HINT, "Use now() or current_date.");
      case UNIT -> throw new DateTimeSyntaxException();
    }
  }

  /** Reads the name of a month. A number that was taken for the month becomes the day. */
  private void readMonthName(String text) {
    if (parts.contains(Part.MONTH) && !hasMonthName && month >= 1 && month <= 31) {
      addParts(Part.DAY);
      day = month;
    } else {
      addParts(Part.MONTH);
    }
    month = DateTimeWord.getMonthNumber(text);
    hasMonthName = true;
  }

  private void readZoneWord(String text) {
    ZoneReference abbreviation = ZoneReference.findAbbreviation(text, sessionZone);
    if (abbreviation != null) {
      setZone(abbreviation);
      return;
    }
    ZoneId region = TimeZones.findZone(text);
    // The session that evaluates a literal may have an abbreviation that others lack.
    checkSyntax(
        region != null
            || (sessionZone.id().equals(TimeZones.UNKNOWN)
                && ABBREVIATION.matcher(text).matches()));
    setZone(ZoneReference.of(Objects.requireNonNullElse(region, sessionZone.id())));
  }
}
