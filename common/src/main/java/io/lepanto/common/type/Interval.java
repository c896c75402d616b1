package io.lepanto.common.type;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import java.nio.ByteBuffer;

/**
 * A value of type interval.
 *
 * <p>SQL compares intervals by their span, in which a month is 30 days and a day is 24 hours. The
 * encoding starts with the span, so byte order is SQL order, except that equal spans with different
 * fields have different bytes. Comparison operators therefore read only {@link #SPAN_BYTES}.
 *
 * <pre>
 * interval = spanDays:i64 spanMicroseconds:i64 months:i32 days:i32
 * </pre>
 *
 * Fields are big-endian, and the sign bit of spanDays is flipped.
 */
public record Interval(int months, int days, long microseconds) {
  public static final int DAYS_PER_MONTH = 30;
  public static final int MONTHS_PER_YEAR = 12;

  /** The length of the encoding's prefix that decides SQL equality and order. */
  public static final int SPAN_BYTES = 2 * Long.BYTES;

  public static final Interval ZERO = new Interval(0, 0, 0);

  /** Returns an interval, or fails with 22008 if {@code months} or {@code days} overflows. */
  public static Interval create(long months, long days, long microseconds) {
    // PostgreSQL's binary format reserves the two extremes for the infinities.
    boolean isExtreme =
        months == days
            && (months == Integer.MAX_VALUE
                ? microseconds == Long.MAX_VALUE
                : months == Integer.MIN_VALUE && microseconds == Long.MIN_VALUE);
    if (months != (int) months || days != (int) days || isExtreme) {
      throw createOutOfRangeError();
    }
    return new Interval((int) months, (int) days, microseconds);
  }

  public static DatabaseException createOutOfRangeError() {
    return new DatabaseException(SqlState.DATETIME_FIELD_OVERFLOW, "interval out of range");
  }

  public static Interval decode(ByteString encoded) {
    ByteBuffer buffer = ByteBuffer.wrap(encoded.getBytes());
    long spanDays = buffer.getLong() ^ Long.MIN_VALUE;
    long spanMicroseconds = buffer.getLong();
    int months = buffer.getInt();
    int days = buffer.getInt();
    long carriedDays = spanDays - (long) months * DAYS_PER_MONTH - days;
    return new Interval(months, days, carriedDays * DateTimes.MICROS_PER_DAY + spanMicroseconds);
  }

  public ByteString encode() {
    long carriedDays = Math.floorDiv(microseconds, DateTimes.MICROS_PER_DAY);
    long spanDays = (long) months * DAYS_PER_MONTH + days + carriedDays;
    return ByteString.wrap(
        ByteBuffer.allocate(SPAN_BYTES + 2 * Integer.BYTES)
            .putLong(spanDays ^ Long.MIN_VALUE)
            .putLong(Math.floorMod(microseconds, DateTimes.MICROS_PER_DAY))
            .putInt(months)
            .putInt(days)
            .array());
  }

  public Interval add(Interval other) {
    try {
      return create(
          (long) months + other.months,
          (long) days + other.days,
          Math.addExact(microseconds, other.microseconds));
    } catch (ArithmeticException _) {
      throw createOutOfRangeError();
    }
  }

  public Interval negate() {
    if (microseconds == Long.MIN_VALUE) {
      throw createOutOfRangeError();
    }
    return create(-(long) months, -(long) days, -microseconds);
  }

  public Interval multiply(double factor) {
    if (Double.isInfinite(factor)) {
      throw DatabaseException.createUnsupported("an infinite interval");
    }
    return createFromFractions(months * factor, days * factor, (double) microseconds * factor);
  }

  public Interval divide(double divisor) {
    if (divisor == 0) {
      throw Numerics.createDivisionByZeroError();
    }
    return createFromFractions(months / divisor, days / divisor, (double) microseconds / divisor);
  }

  /** Carries the fraction of {@code months} into days, and that of the days into microseconds. */
  public static Interval createFromFractions(double months, double days, double microseconds) {
    if (!(Math.abs(months) < 0x1p31 && Math.abs(days) < 0x1p31)) {
      throw createOutOfRangeError();
    }
    double carriedDays = roundToMillionths((months - (int) months) * DAYS_PER_MONTH);
    double dayFraction = days - (int) days + carriedDays - (int) carriedDays;
    double carriedSeconds = roundToMillionths(dayFraction * DateTimes.SECONDS_PER_DAY);
    int wholeDays = (int) (carriedSeconds / DateTimes.SECONDS_PER_DAY);
    carriedSeconds -= wholeDays * DateTimes.SECONDS_PER_DAY;
    double time = Math.rint(microseconds + carriedSeconds * 1e6);
    if (!(Math.abs(time) < 0x1p63)) {
      throw createOutOfRangeError();
    }
    return create((long) months, (long) days + (long) carriedDays + wholeDays, (long) time);
  }

  private static double roundToMillionths(double value) {
    return Math.rint(value * 1e6) / 1e6;
  }
}
