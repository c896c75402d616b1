package io.lepanto.operator.function;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.format.DateTimeParser;
import io.lepanto.common.type.DateTimes;
import io.lepanto.common.type.Interval;
import io.lepanto.common.type.SessionZone;
import io.lepanto.common.type.TimeField;
import io.lepanto.common.type.TimeZones;
import io.lepanto.common.type.ZoneReference;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The functions that construct, shift and normalize dates, timestamps and intervals. */
final class DateTimeFunctions {
  private DateTimeFunctions() {}

  static void define(Definitions functions) {
    defineConstructors(functions);
    for (String type : List.of("timestamp", "timestamptz")) {
      functions.define(
          "age(T, T) interval stable".replace("T", type),
          call -> computeAge(getLocal(call, 0), getLocal(call, 1)));
      functions.define(
          "age(T) interval stable".replace("T", type),
          call -> {
            long today = DateTimes.convertTimestampToDate(SystemFunctions.getLocalTimestamp(call));
            return computeAge(DateTimes.decodeDate(today).atStartOfDay(), getLocal(call, 0));
          });
      functions.define(
          "date_bin(interval, T, T) T".replace("T", type), DateTimeFunctions::findBinStart);
      functions.define(
          "isfinite(T) bool".replace("T", type),
          call -> DateTimes.isFiniteTimestamp(call.getLong(0)));
    }
    functions.define("isfinite(date) bool", call -> DateTimes.isFiniteDate(call.getLong(0)));
    functions.define("isfinite(interval) bool", _ -> true);
    defineZoneConversions(functions);
    functions.define("justify_hours(interval) interval", call -> justifyHours(call.getInterval(0)));
    functions.define("justify_days(interval) interval", call -> justifyDays(call.getInterval(0)));
    functions.define("justify_interval(interval) interval", DateTimeFunctions::justifyInterval);
  }

  private static void defineZoneConversions(Definitions functions) {
    // An abbreviation's meaning depends on the session's zone.
    functions.define(
        "timezone(text, timestamptz) timestamp stable",
        call -> call.getZone(0).convertToLocal(call.getLong(1)));
    functions.define(
        "timezone(text, timestamp) timestamptz stable",
        call -> call.getZone(0).convertToInstant(call.getLong(1)));
    functions.define(
        "timezone(interval, timestamptz) timestamp",
        call -> getIntervalZone(call).convertToLocal(call.getLong(1)));
    functions.define(
        "timezone(interval, timestamp) timestamptz",
        call -> getIntervalZone(call).convertToInstant(call.getLong(1)));
  }

  private static ZoneReference getIntervalZone(Arguments call) {
    return ZoneReference.of(
        TimeZones.createOffset(TimeZones.convertToSeconds(call.getInterval(0))));
  }

  /** Resolves the zone of {@code make_timestamptz}, where an offset counts east of Greenwich. */
  private static ZoneReference parseOffsetOrName(String text, SessionZone sessionZone) {
    if (!text.isEmpty() && Character.isDigit(text.charAt(0))) {
      throw new DatabaseException(
          SqlState.INVALID_PARAMETER_VALUE,
          "numeric time zone \"" + text + "\" must start with a sign");
    }
    ZoneOffset offset = DateTimeParser.parseOffset(text, SqlState.INVALID_PARAMETER_VALUE);
    return offset == null ? ZoneReference.parseName(text, sessionZone) : ZoneReference.of(offset);
  }

  private static void defineConstructors(Definitions functions) {
    String fields = "(int4, int4, int4, int4, int4, float8";
    functions.define("make_date(int4, int4, int4) date", DateTimeFunctions::createDate);
    functions.define("make_timestamp" + fields + ") timestamp", DateTimeFunctions::createTimestamp);
    functions.define(
        "make_timestamptz" + fields + ") timestamptz stable",
        call -> DateTimes.convertToInstant(createTimestamp(call), call.getTimeZone()));
    functions.define(
        "make_timestamptz" + fields + ", text) timestamptz stable",
        call -> {
          long local = createTimestamp(call);
          return call.getParsed(6, text -> parseOffsetOrName(text, call.getSessionZone()))
              .convertToInstant(local);
        });
    for (int count = 1; count <= 7; count++) {
      String types = "int4, ".repeat(count - 1) + (count == 7 ? "float8" : "int4");
      functions.define("make_interval(" + types + ") interval", DateTimeFunctions::createInterval);
    }
    functions.define(
        "to_timestamp(float8) timestamptz", call -> convertUnixSeconds(call.getDouble(0)));
    functions.define("make_time(int4, int4, float8) time", call -> createTime(call, 0));
    for (String type : List.of("time", "timestamp", "timestamptz")) {
      functions.defineNullable(
          "overlaps(T, T, T, T) bool".replace("T", type), DateTimeFunctions::testOverlap);
    }
  }

  /** A period includes its start but not its end. One unknown bound may leave the result open. */
  private static @Nullable Boolean testOverlap(Arguments call) {
    List<List<Long>> periods = new ArrayList<>();
    for (int first : List.of(0, 2)) {
      periods.add(
          IntStream.of(first, first + 1)
              .filter(index -> !call.isNull(index))
              .mapToObj(call::getLong)
              .sorted()
              .toList());
    }
    if (periods.stream().anyMatch(List::isEmpty)) {
      return null;
    }
    periods.sort(Comparator.comparing(List::getFirst));
    long laterStart = periods.getLast().getFirst();
    List<Long> earlier = periods.getFirst();
    boolean areComplete = earlier.size() == 2 && periods.getLast().size() == 2;
    if (laterStart == earlier.getFirst()) {
      return areComplete ? Boolean.TRUE : null;
    } else if (laterStart < earlier.getLast()) {
      return true;
    }
    return areComplete ? Boolean.FALSE : null;
  }

  private static long createDate(Arguments call) {
    int year = call.getInt(0);
    int month = call.getInt(1);
    int day = call.getInt(2);
    try {
      if (year == 0) {
        throw new DateTimeException("there is no year 0");
      }
      return DateTimes.checkDate(
          DateTimes.encodeDate(LocalDate.of(year < 0 ? year + 1 : year, month, day)));
    } catch (DateTimeException _) {
      throw new DatabaseException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "date field value out of range: %d-%02d-%02d".formatted(year, month, day));
    }
  }

  private static long createTimestamp(Arguments call) {
    return DateTimes.createTimestamp(createDate(call), createTime(call, 3));
  }

  private static long createTime(Arguments call, int hourIndex) {
    long hour = call.getLong(hourIndex);
    long minute = call.getLong(hourIndex + 1);
    double second = call.getDouble(hourIndex + 2);
    double time =
        (double) (hour * 60 + minute) * DateTimes.MICROS_PER_MINUTE + Math.rint(second * 1e6);
    if (!(hour >= 0
        && minute >= 0
        && minute < 60
        && second >= 0
        && second <= 60
        && time <= DateTimes.MICROS_PER_DAY)) {
      throw new DatabaseException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "time field value out of range: %d:%02d:%s".formatted(hour, minute, second));
    }
    return (long) time;
  }

  private static Interval createInterval(Arguments call) {
    List<TimeField> units =
        List.of(
            TimeField.YEAR,
            TimeField.MONTH,
            TimeField.WEEK,
            TimeField.DAY,
            TimeField.HOUR,
            TimeField.MINUTE,
            TimeField.SECOND);
    Interval sum = Interval.ZERO;
    for (int index = 0; index < call.getCount(); index++) {
      double quantity =
          units.get(index) == TimeField.SECOND ? call.getDouble(index) : call.getInt(index);
      sum = sum.add(requireNonNull(units.get(index).getLength()).multiply(quantity));
    }
    return sum;
  }

  private static long convertUnixSeconds(double seconds) {
    if (Double.isInfinite(seconds)) {
      return seconds > 0 ? DateTimes.INFINITE_TIMESTAMP : ~DateTimes.INFINITE_TIMESTAMP;
    } else if (Double.isNaN(seconds)) {
      throw DateTimes.createTimestampRangeError();
    }
    return DateTimes.checkTimestamp(
        (long) Math.rint((seconds - (double) DateTimes.EPOCH_SECOND) * 1e6));
  }

  private static LocalDateTime getLocal(Arguments call, int index) {
    return DateTimes.decodeTimestamp(
        DateTimes.convertToLocal(
            DateTimeArithmetic.getFiniteOperand(call, index),
            DateTimeArithmetic.getZone(call, index)));
  }

  /** Subtracts field by field, borrowing days from the month of the earlier time. */
  private static Interval computeAge(LocalDateTime later, LocalDateTime earlier) {
    if (later.isBefore(earlier)) {
      return computeAge(earlier, later).negate();
    }
    long microseconds =
        later.getLong(ChronoField.MICRO_OF_DAY) - earlier.getLong(ChronoField.MICRO_OF_DAY);
    int days = later.getDayOfMonth() - earlier.getDayOfMonth() - (microseconds < 0 ? 1 : 0);
    long months =
        later.getLong(ChronoField.PROLEPTIC_MONTH) - earlier.getLong(ChronoField.PROLEPTIC_MONTH);
    return Interval.create(
        days < 0 ? months - 1 : months,
        days < 0 ? days + earlier.toLocalDate().lengthOfMonth() : days,
        Math.floorMod(microseconds, DateTimes.MICROS_PER_DAY));
  }

  private static long findBinStart(Arguments call) {
    Interval stride = call.getInterval(0);
    long timestamp = call.getLong(1);
    if (!DateTimes.isFiniteTimestamp(timestamp)) {
      return timestamp;
    } else if (stride.months() != 0) {
      throw DatabaseException.createUnsupported(
          "binning into intervals that contain months or years");
    }
    long length = DateTimes.createTimestamp(stride.days(), stride.microseconds());
    if (length <= 0) {
      throw new DatabaseException(
          SqlState.DATETIME_FIELD_OVERFLOW, "stride must be greater than zero");
    }
    long originPhase = Math.floorMod(DateTimes.checkTimestamp(call.getLong(2)), length);
    return DateTimes.checkTimestamp(
        timestamp - Math.floorMod(Math.floorMod(timestamp, length) - originPhase, length));
  }

  private static Interval justifyInterval(Arguments call) {
    Interval value = call.getInterval(0);
    long[] daysAndTime =
        carry(
            (long) value.months() * Interval.DAYS_PER_MONTH + value.days(),
            value.microseconds(),
            DateTimes.MICROS_PER_DAY);
    return Interval.create(
        daysAndTime[0] / Interval.DAYS_PER_MONTH,
        daysAndTime[0] % Interval.DAYS_PER_MONTH,
        daysAndTime[1]);
  }

  private static Interval justifyHours(Interval value) {
    long[] parts = carry(value.days(), value.microseconds(), DateTimes.MICROS_PER_DAY);
    return Interval.create(value.months(), parts[0], parts[1]);
  }

  private static Interval justifyDays(Interval value) {
    long[] parts = carry(value.months(), value.days(), Interval.DAYS_PER_MONTH);
    return Interval.create(parts[0], parts[1], value.microseconds());
  }

  /** Returns two quantities with the same sum, equal signs and less than {@code ratio} minors. */
  private static long[] carry(long major, long minor, long ratio) {
    long quotient = major + minor / ratio;
    long remainder = minor % ratio;
    int borrow = Long.signum(quotient) == -Long.signum(remainder) ? Long.signum(quotient) : 0;
    return new long[] {quotient - borrow, remainder + borrow * ratio};
  }
}
