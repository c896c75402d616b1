package io.lepanto.common.type;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;

/** The ranges of dates and timestamps, and their conversions to and from {@code java.time}. */
public final class DateTimes {
  public static final int SECONDS_PER_DAY = 86_400;
  public static final long MICROS_PER_SECOND = 1_000_000;
  public static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
  public static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
  public static final long MICROS_PER_DAY = 24 * MICROS_PER_HOUR;

  /** The days from 1970-01-01 to 2000-01-01. */
  public static final long EPOCH_DAY = 10_957;

  public static final long EPOCH_SECOND = EPOCH_DAY * SECONDS_PER_DAY;

  /** The Julian day number of 2000-01-01. */
  public static final long JULIAN_DAY_OF_EPOCH = 2_451_545;

  /** The date {@code infinity}. Its complement is {@code -infinity}. */
  public static final long INFINITE_DATE = Integer.MAX_VALUE;

  /** The timestamp {@code infinity}. Its complement is {@code -infinity}. */
  public static final long INFINITE_TIMESTAMP = Long.MAX_VALUE;

  private static final long MIN_DATE = encodeDate(LocalDate.of(-4713, 11, 24));
  private static final long MAX_DATE = encodeDate(LocalDate.of(5_874_897, 12, 31));
  private static final long END_TIMESTAMP_DATE = encodeDate(LocalDate.of(294_277, 1, 1));

  private DateTimes() {}

  public static boolean isFiniteDate(long date) {
    return date != INFINITE_DATE && date != ~INFINITE_DATE;
  }

  public static boolean isFiniteTimestamp(long timestamp) {
    return timestamp != INFINITE_TIMESTAMP && timestamp != ~INFINITE_TIMESTAMP;
  }

  /** Returns {@code date}, or fails with 22008 if it is not a finite date. */
  public static long checkDate(long date) {
    if (date < MIN_DATE || date > MAX_DATE) {
      throw new DatabaseException(SqlState.DATETIME_FIELD_OVERFLOW, "date out of range");
    }
    return date;
  }

  /** Returns {@code timestamp}, or fails with 22008 if it is not a finite timestamp. */
  public static long checkTimestamp(long timestamp) {
    return createTimestamp(0, timestamp);
  }

  /** Returns the timestamp {@code microseconds} after the start of a finite {@code date}. */
  public static long createTimestamp(long date, long microseconds) {
    long day = date + Math.floorDiv(microseconds, MICROS_PER_DAY);
    if (day < MIN_DATE || day >= END_TIMESTAMP_DATE) {
      throw createTimestampRangeError();
    }
    return day * MICROS_PER_DAY + Math.floorMod(microseconds, MICROS_PER_DAY);
  }

  /** Like {@link #createTimestamp}, for a local time that its zone may yet move into the range. */
  public static long createLocalTimestamp(long date, long microseconds) {
    if (date < MIN_DATE - 1 || date > END_TIMESTAMP_DATE) {
      throw createTimestampRangeError();
    }
    return date * MICROS_PER_DAY + microseconds;
  }

  /** Rounds {@code timestamp} to the fractional digits of {@code type}, if it limits them. */
  public static long applyPrecision(long timestamp, DataType type) {
    if (type.precision() == DataType.UNSPECIFIED || !isFiniteTimestamp(timestamp)) {
      return timestamp;
    }
    long unit = Numerics.getPowerOfTen(Math.max(0, 6 - type.precision()));
    return checkTimestamp((timestamp + Long.signum(timestamp) * (unit / 2)) / unit * unit);
  }

  public static DatabaseException createTimestampRangeError() {
    return new DatabaseException(SqlState.DATETIME_FIELD_OVERFLOW, "timestamp out of range");
  }

  public static DatabaseException createFieldRangeError(String text) {
    return new DatabaseException(
        SqlState.DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"" + text + "\"");
  }

  public static long encodeDate(LocalDate date) {
    return date.toEpochDay() - EPOCH_DAY;
  }

  public static LocalDate decodeDate(long date) {
    return LocalDate.ofEpochDay(date + EPOCH_DAY);
  }

  public static long encodeTimestamp(LocalDateTime dateTime) {
    return createTimestamp(
        encodeDate(dateTime.toLocalDate()), dateTime.toLocalTime().toNanoOfDay() / 1000);
  }

  public static LocalDateTime decodeTimestamp(long timestamp) {
    return decodeDate(Math.floorDiv(timestamp, MICROS_PER_DAY))
        .atTime(LocalTime.ofNanoOfDay(Math.floorMod(timestamp, MICROS_PER_DAY) * 1000));
  }

  /** Converts microseconds since 1970 to a timestamptz. */
  public static long convertUnixMicros(long unixMicros) {
    return unixMicros - EPOCH_SECOND * MICROS_PER_SECOND;
  }

  /** Returns the timestamp of the start of {@code date}. Infinities stay infinite. */
  public static long convertDateToTimestamp(long date) {
    if (isFiniteDate(date)) {
      return createTimestamp(date, 0);
    }
    return date > 0 ? INFINITE_TIMESTAMP : ~INFINITE_TIMESTAMP;
  }

  /** Returns the date of {@code timestamp}. Infinities stay infinite. */
  public static long convertTimestampToDate(long timestamp) {
    if (isFiniteTimestamp(timestamp)) {
      return Math.floorDiv(timestamp, MICROS_PER_DAY);
    }
    return timestamp > 0 ? INFINITE_DATE : ~INFINITE_DATE;
  }

  /** Returns how many seconds {@code zone} is ahead of UTC at the timestamptz {@code instant}. */
  public static int getOffsetSeconds(long instant, ZoneId zone) {
    if (zone instanceof ZoneOffset offset) {
      return offset.getTotalSeconds();
    }
    long unixSeconds = Math.floorDiv(instant, MICROS_PER_SECOND) + EPOCH_SECOND;
    return zone.getRules().getOffset(Instant.ofEpochSecond(unixSeconds)).getTotalSeconds();
  }

  /** Converts a timestamptz to the timestamp that clocks in {@code zone} show. */
  public static long convertToLocal(long instant, ZoneId zone) {
    return isFiniteTimestamp(instant)
        ? instant + getOffsetSeconds(instant, zone) * MICROS_PER_SECOND
        : instant;
  }

  /** Inverts {@link #convertToLocal}. An ambiguous or skipped time is read as standard time. */
  public static long convertToInstant(long timestamp, ZoneId zone) {
    if (!isFiniteTimestamp(timestamp)) {
      return timestamp;
    } else if (zone instanceof ZoneOffset offset) {
      return checkTimestamp(timestamp - offset.getTotalSeconds() * MICROS_PER_SECOND);
    }
    ZonedDateTime zoned = decodeTimestamp(timestamp).atZone(zone).withLaterOffsetAtOverlap();
    return encodeTimestamp(LocalDateTime.ofInstant(zoned.toInstant(), ZoneOffset.UTC));
  }
}
