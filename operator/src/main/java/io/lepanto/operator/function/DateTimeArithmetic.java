package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DateTimes;
import io.lepanto.common.type.Interval;
import io.lepanto.common.type.TypeKind;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;

/** The operators of dates, timestamps and intervals. */
public final class DateTimeArithmetic {
  private DateTimeArithmetic() {}

  static void define(Definitions functions) {
    functions.defineLoop(
        "+(date, int4) date", LongKernel.createBinary(DateTimeArithmetic::addDays));
    functions.defineLoop(
        "+(int4, date) date", LongKernel.createBinary((days, date) -> addDays(date, days)));
    functions.defineLoop(
        "-(date, int4) date", LongKernel.createBinary((date, days) -> addDays(date, -days)));
    functions.defineLoop(
        "-(date, date) int4", LongKernel.createBinary(DateTimeArithmetic::subtractDates));
    for (String type : List.of("date", "timestamp", "timestamptz")) {
      String result = type.equals("timestamptz") ? "timestamptz stable" : "timestamp";
      functions.define(
          "+(%s, interval) %s".formatted(type, result),
          call -> addToArgument(call, 0, call.getInterval(1)));
      functions.define(
          "+(interval, %s) %s".formatted(type, result),
          call -> addToArgument(call, 1, call.getInterval(0)));
      functions.define(
          "-(%s, interval) %s".formatted(type, result),
          call -> addToArgument(call, 0, call.getInterval(1).negate()));
    }
    functions.define("-(timestamp, timestamp) interval", DateTimeArithmetic::subtractTimestamps);
    functions.define(
        "-(timestamptz, timestamptz) interval", DateTimeArithmetic::subtractTimestamps);
    functions.define(
        "+(interval, interval) interval", call -> call.getInterval(0).add(call.getInterval(1)));
    functions.define(
        "-(interval, interval) interval",
        call -> call.getInterval(0).add(call.getInterval(1).negate()));
    functions.define("-(interval) interval", call -> call.getInterval(0).negate());
    functions.define(
        "*(interval, float8) interval", call -> call.getInterval(0).multiply(call.getDouble(1)));
    functions.define(
        "*(float8, interval) interval", call -> call.getInterval(1).multiply(call.getDouble(0)));
    functions.define(
        "/(interval, float8) interval", call -> call.getInterval(0).divide(call.getDouble(1)));
  }

  /**
   * Adds months, then days, to the local time in {@code zone}, and then adds microseconds. The zone
   * of a timestamp without time zone is UTC.
   */
  public static long addInterval(long timestamp, Interval interval, ZoneId zone) {
    if (!DateTimes.isFiniteTimestamp(timestamp)) {
      return timestamp;
    }
    long result = timestamp;
    if (interval.months() != 0) {
      result = addCalendarUnits(result, interval.months(), ChronoUnit.MONTHS, zone);
    }
    if (interval.days() != 0) {
      result = addCalendarUnits(result, interval.days(), ChronoUnit.DAYS, zone);
    }
    try {
      return DateTimes.checkTimestamp(Math.addExact(result, interval.microseconds()));
    } catch (ArithmeticException _) {
      throw DateTimes.createTimestampRangeError();
    }
  }

  /** Returns the zone in which the calendar fields of an argument are read. */
  static ZoneId getZone(Arguments call, int index) {
    return call.getType(index).kind() == TypeKind.TIMESTAMPTZ ? call.getTimeZone() : ZoneOffset.UTC;
  }

  /** Returns an argument that is a timestamp, or a date as its first moment. */
  static long getTimestamp(Arguments call, int index) {
    long value = call.getLong(index);
    return call.getType(index).kind() == TypeKind.DATE
        ? DateTimes.convertDateToTimestamp(value)
        : value;
  }

  /**
   * Returns a timestamp from which an interval is computed, or fails with 0A000 for an infinity.
   */
  static long getFiniteOperand(Arguments call, int index) {
    if (!DateTimes.isFiniteTimestamp(call.getLong(index))) {
      throw DatabaseException.createUnsupported("an infinite interval");
    }
    return call.getLong(index);
  }

  private static long addCalendarUnits(long timestamp, int count, ChronoUnit unit, ZoneId zone) {
    LocalDateTime local = DateTimes.decodeTimestamp(DateTimes.convertToLocal(timestamp, zone));
    return DateTimes.convertToInstant(DateTimes.encodeTimestamp(local.plus(count, unit)), zone);
  }

  private static long addToArgument(Arguments call, int index, Interval interval) {
    return addInterval(getTimestamp(call, index), interval, getZone(call, index));
  }

  private static long addDays(long date, long days) {
    return DateTimes.isFiniteDate(date) ? DateTimes.checkDate(date + days) : date;
  }

  private static long subtractDates(long left, long right) {
    if (!DateTimes.isFiniteDate(left) || !DateTimes.isFiniteDate(right)) {
      throw new DatabaseException(
          SqlState.DATETIME_FIELD_OVERFLOW, "cannot subtract infinite dates");
    }
    return left - right;
  }

  private static Interval subtractTimestamps(Arguments call) {
    long left = getFiniteOperand(call, 0);
    long right = getFiniteOperand(call, 1);
    long difference = new Interval(0, 0, left).add(new Interval(0, 0, -right)).microseconds();
    return Interval.create(
        0, difference / DateTimes.MICROS_PER_DAY, difference % DateTimes.MICROS_PER_DAY);
  }
}
