package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.DateTimes;
import io.lepanto.common.type.TimeZones;
import io.lepanto.common.type.TypeKind;
import io.lepanto.common.type.ZoneReference;
import io.lepanto.operator.function.DateTimeTemplate.Field;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.EnumMap;
import java.util.Map;

/**
 * The values that a template has read from a text, and the date and time that they denote. As in
 * PostgreSQL, a value of zero counts as missing.
 */
final class DateTimeParts {
  enum Part {
    IS_BEFORE_CHRIST,
    CENTURY,
    YEAR,
    MONTH,
    WEEK_OF_YEAR,
    WEEK_OF_MONTH,
    JULIAN_DAY,
    DAY_OF_YEAR,
    DAY_OF_MONTH,
    /** Sunday is 1. */
    WEEKDAY,
    IS_AFTERNOON,
    HOUR,
    MINUTE,
    SECOND,
    SECOND_OF_DAY,
    MILLISECOND,
    MICROSECOND,
    OFFSET_HOURS,
    OFFSET_MINUTES
  }

  private final String text;
  private final Map<Part, Integer> values = new EnumMap<>(Part.class);
  private ZoneReference zone;
  private int offsetSign;
  private int precision = DataType.UNSPECIFIED;
  private boolean usesIsoWeeks;
  private boolean usesMonths;
  private boolean usesHalfDays;
  private boolean hasShortYear;

  DateTimeParts(String text, ZoneId sessionZone) {
    this.text = text;
    zone = ZoneReference.of(sessionZone);
  }

  void setValue(Part part, int value, Field field) {
    if (getValue(part) != 0 && getValue(part) != value) {
      throw createFormatError(
          "conflicting values for \"" + field.spelling() + "\" field in formatting string");
    }
    values.put(part, value);
    usesHalfDays |=
        part == Part.IS_AFTERNOON || (part == Part.HOUR && !field.name().equals("HH24"));
    if (part == Part.YEAR) {
      hasShortYear = field.getWidth() <= 2;
    } else if (field.name().startsWith("FF")) {
      precision = field.getWidth();
    }
  }

  void setCalendar(boolean isIsoWeekDate) {
    usesIsoWeeks |= isIsoWeekDate;
    usesMonths |= !isIsoWeekDate;
    if (usesIsoWeeks && usesMonths) {
      throw createFormatError(
          "invalid combination of date conventions: the template has both Gregorian and ISO week fields");
    }
  }

  void setZone(ZoneReference namedZone) {
    zone = namedZone;
    offsetSign = 0;
  }

  void setOffsetSign(int sign) {
    offsetSign = sign;
  }

  long computeDate() {
    computeTimeMicros();
    long date = resolveDate();
    resolveZone();
    return DateTimes.checkDate(date);
  }

  long computeInstant() {
    long timeMicros = computeTimeMicros();
    long local = DateTimes.createLocalTimestamp(resolveDate(), timeMicros);
    return DateTimes.applyPrecision(
        resolveZone().convertToInstant(local),
        new DataType(TypeKind.TIMESTAMPTZ, precision, DataType.UNSPECIFIED, null));
  }

  private long getValue(Part part) {
    return values.getOrDefault(part, 0);
  }

  private long getValue(Part part, long defaultValue) {
    return getValue(part) == 0 ? defaultValue : getValue(part);
  }

  private long computeTimeMicros() {
    long secondOfDay = getValue(Part.SECOND_OF_DAY);
    long hour = getValue(Part.HOUR, secondOfDay / 3600);
    if (usesHalfDays) {
      if (hour < 1 || hour > 12) {
        throw createFormatError("hour \"" + hour + "\" is invalid for the 12-hour clock");
      }
      hour = hour % 12 + 12 * getValue(Part.IS_AFTERNOON);
    }
    return checkRange(hour, 24) * DateTimes.MICROS_PER_HOUR
        + checkRange(getValue(Part.MINUTE, secondOfDay / 60 % 60), 60) * DateTimes.MICROS_PER_MINUTE
        + checkRange(getValue(Part.SECOND, secondOfDay % 60), 60) * DateTimes.MICROS_PER_SECOND
        + checkRange(
            getValue(Part.MILLISECOND) * 1000 + getValue(Part.MICROSECOND),
            DateTimes.MICROS_PER_SECOND);
  }

  private long checkRange(long value, long limit) {
    if (value < 0 || value >= limit) {
      throw DateTimes.createFieldRangeError(text);
    }
    return value;
  }

  private ZoneReference resolveZone() {
    long hours = getValue(Part.OFFSET_HOURS);
    long minutes = getValue(Part.OFFSET_MINUTES);
    if (offsetSign == 0 && !values.containsKey(Part.OFFSET_MINUTES)) {
      return zone;
    } else if (hours < 0 || hours > TimeZones.MAX_OFFSET_HOURS || minutes < 0 || minutes > 59) {
      throw new DatabaseException(
          SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
          "time zone displacement out of range: \"" + text + "\"");
    }
    return ZoneReference.of(
        TimeZones.createOffset((hours * 60 + minutes) * (offsetSign < 0 ? -60 : 60)));
  }

  /** Returns the proleptic year, in which 0 is 1 BC. */
  private long resolveYear() {
    long eraSign = 1 - 2 * getValue(Part.IS_BEFORE_CHRIST);
    long century = getValue(Part.CENTURY) * eraSign;
    long year = getValue(Part.YEAR);
    long signedYear = year * eraSign;
    if (century != 0 && (year == 0 || hasShortYear)) {
      long yearOfCentury = year % 100 != 0 ? year % 100 : year == 0 && century > 0 ? 1 : 100;
      signedYear = Long.signum(century) * ((Math.abs(century) - 1) * 100 + yearOfCentury);
    }
    return signedYear < 0 ? signedYear + 1 : signedYear;
  }

  private long resolveDate() {
    try {
      return DateTimes.encodeDate(applyMonthAndDay(resolveInitialDate()));
    } catch (ArithmeticException | DateTimeException _) {
      throw DateTimes.createFieldRangeError(text);
    }
  }

  /** Returns the date of the ISO week or the Julian day, or else the first of the year. */
  private LocalDate resolveInitialDate() {
    LocalDate date =
        getValue(Part.JULIAN_DAY) == 0
            ? LocalDate.of(Math.toIntExact(resolveYear()), 1, 1)
            : DateTimes.decodeDate(getValue(Part.JULIAN_DAY) - DateTimes.JULIAN_DAY_OF_EPOCH);
    if (!usesIsoWeeks || getValue(Part.WEEK_OF_YEAR) == 0) {
      return date;
    }
    long weekday = getValue(Part.WEEKDAY, 2);
    return getIsoYearStart(date)
        .plusWeeks(getValue(Part.WEEK_OF_YEAR) - 1)
        .plusDays(weekday > 1 ? weekday - 2 : 6);
  }

  private LocalDate applyMonthAndDay(LocalDate initial) {
    long month = getValue(Part.MONTH, initial.getMonthValue());
    long day =
        getWeekStart(Part.WEEK_OF_MONTH, getValue(Part.DAY_OF_MONTH, initial.getDayOfMonth()));
    long dayOfYear =
        usesIsoWeeks
            ? getValue(Part.DAY_OF_YEAR)
            : getWeekStart(Part.WEEK_OF_YEAR, getValue(Part.DAY_OF_YEAR));
    if (dayOfYear != 0 && (month <= 1 || day <= 1)) {
      if (initial.getYear() == 0 && getValue(Part.IS_BEFORE_CHRIST) == 0) {
        throw createFormatError("cannot calculate day of year without year information");
      } else if (usesIsoWeeks) {
        return getIsoYearStart(initial).plusDays(dayOfYear - 1);
      }
      LocalDate date = initial.withDayOfYear(Math.toIntExact(dayOfYear));
      month = month <= 1 ? date.getMonthValue() : month;
      day = day <= 1 ? date.getDayOfMonth() : day;
    }
    return LocalDate.of(initial.getYear(), Math.toIntExact(month), Math.toIntExact(day));
  }

  /** Returns the number of the first day of a week, or {@code defaultDay} if there is no week. */
  private long getWeekStart(Part week, long defaultDay) {
    return getValue(week) == 0 ? defaultDay : (getValue(week) - 1) * 7 + 1;
  }

  private static LocalDate getIsoYearStart(LocalDate date) {
    return date.withDayOfYear(4).with(DayOfWeek.MONDAY);
  }

  private static DatabaseException createFormatError(String message) {
    return new DatabaseException(SqlState.INVALID_DATETIME_FORMAT, message);
  }
}
