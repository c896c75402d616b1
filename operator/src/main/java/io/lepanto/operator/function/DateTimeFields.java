package io.lepanto.operator.function;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DateTimes;
import io.lepanto.common.type.Interval;
import io.lepanto.common.type.Numerics;
import io.lepanto.common.type.TimeField;
import io.lepanto.common.type.TypeKind;
import io.lepanto.common.type.Values;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.IsoFields;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** {@code extract}, {@code date_part} and {@code date_trunc}. */
final class DateTimeFields {
  /** The seconds in 365.25 days. */
  private static final long SECONDS_PER_YEAR = 31_557_600;

  private DateTimeFields() {}

  static void define(Definitions functions) {
    for (String type : List.of("date", "timestamp", "timestamptz", "interval")) {
      String volatility = type.equals("timestamptz") ? " stable" : "";
      defineWithUnit(
          functions,
          "extract(text, %s) numeric%s".formatted(type, volatility),
          call -> extract(call, type.equals("date")),
          (unit, _) -> resolveWholeField(unit));
      defineWithUnit(
          functions,
          "date_part(text, %s) float8%s".formatted(type, volatility),
          call -> {
            BigDecimal value = extract(call, false);
            return value == null ? null : value.doubleValue();
          },
          (unit, _) -> convertToDoubles(resolveWholeField(unit)));
    }
    defineWithUnit(
        functions,
        "date_trunc(text, timestamp) timestamp",
        call -> truncateTimestamp(call, ZoneOffset.UTC),
        DateTimeFields::resolveTruncation);
    defineWithUnit(
        functions,
        "date_trunc(text, timestamptz) timestamptz stable",
        call -> truncateTimestamp(call, call.getTimeZone()),
        DateTimeFields::resolveTruncation);
    functions.define(
        "date_trunc(text, timestamptz, text) timestamptz stable",
        call -> truncateTimestamp(call, call.getZone(2).zone()));
    functions.define("extract(text, time) numeric", DateTimeFields::extractFromTimeArgument);
    functions.define(
        "date_part(text, time) float8", call -> extractFromTimeArgument(call).doubleValue());
    functions.define("date_trunc(text, interval) interval", DateTimeFields::truncateInterval);
  }

  private static void defineWithUnit(
      Definitions functions,
      String declaration,
      RowKernel.RowFunction rowFunction,
      TimeUnitKernel.Resolver resolver) {
    functions.defineCostlyKernel(
        declaration, call -> TimeUnitKernel.create(call, rowFunction, resolver));
  }

  /** Returns the function of a field of the local time that has no fraction, or null. */
  private static TimeUnitKernel.@Nullable UnitFunction resolveWholeField(TimeField field) {
    return switch (field) {
      case MICROSECOND,
          MILLISECOND,
          SECOND,
          EPOCH,
          JULIAN,
          TIME_ZONE,
          TIME_ZONE_HOUR,
          TIME_ZONE_MINUTE ->
          null;
      case MINUTE ->
          (_, locals, results, count) -> {
            for (int row = 0; row < count; row++) {
              results[row] =
                  Math.floorMod(locals[row], DateTimes.MICROS_PER_HOUR)
                      / DateTimes.MICROS_PER_MINUTE;
            }
          };
      case HOUR ->
          (_, locals, results, count) -> {
            for (int row = 0; row < count; row++) {
              results[row] =
                  Math.floorMod(locals[row], DateTimes.MICROS_PER_DAY) / DateTimes.MICROS_PER_HOUR;
            }
          };
      default -> cacheByDay(date -> extractFromDate(field, DateTimes.decodeDate(date)));
    };
  }

  private static TimeUnitKernel.@Nullable UnitFunction convertToDoubles(
      TimeUnitKernel.@Nullable UnitFunction function) {
    return function == null
        ? null
        : (timestamps, locals, results, count) -> {
          function.computeValues(timestamps, locals, results, count);
          for (int row = 0; row < count; row++) {
            results[row] = Values.encodeDouble((double) results[row]);
          }
        };
  }

  private static TimeUnitKernel.@Nullable UnitFunction resolveTruncation(
      TimeField field, ZoneId zone) {
    Interval unit = field.getLength();
    if (unit == null) {
      return null;
    }
    return unit.microseconds() != 0
        ? (timestamps, locals, results, count) -> {
          long unitMicros = unit.microseconds();
          for (int row = 0; row < count; row++) {
            results[row] = timestamps[row] - Math.floorMod(locals[row], unitMicros);
          }
        }
        : cacheByDay(date -> truncateDate(date, field, unit, zone));
  }

  private static TimeUnitKernel.UnitFunction cacheByDay(LongUnaryOperator function) {
    DayCache cache = new DayCache(function);
    return (_, locals, results, count) -> {
      for (int row = 0; row < count; row++) {
        results[row] = cache.getResult(Math.floorDiv(locals[row], DateTimes.MICROS_PER_DAY));
      }
    };
  }

  private static TimeField getField(Arguments call) {
    return call.getParsed(
        0,
        name -> {
          TimeField field = TimeField.findByName(name);
          if (field == null) {
            throw createUnitError(call, SqlState.INVALID_PARAMETER_VALUE, "not recognized");
          }
          return field;
        });
  }

  private static DatabaseException createUnsupportedUnit(Arguments call) {
    return createUnitError(call, SqlState.FEATURE_NOT_SUPPORTED, "not supported");
  }

  private static DatabaseException createUnitError(
      Arguments call, SqlState sqlState, String problem) {
    return new DatabaseException(
        sqlState,
        "unit \"%s\" %s for type %s".formatted(call.getText(0), problem, call.getType(1)));
  }

  private static @Nullable BigDecimal extract(Arguments call, boolean lacksTime) {
    TimeField field = getField(call);
    if (call.getType(1).kind() == TypeKind.INTERVAL) {
      return extractFromInterval(call, field, call.getInterval(1));
    }
    if (lacksTime) {
      return extractFromDateArgument(call, field);
    }
    long timestamp = DateTimeArithmetic.getTimestamp(call, 1);
    if (!DateTimes.isFiniteTimestamp(timestamp)) {
      return extractFromInfinity(field);
    }
    ZoneId zone = DateTimeArithmetic.getZone(call, 1);
    long local = DateTimes.convertToLocal(timestamp, zone);
    return switch (field) {
      case MICROSECOND, MILLISECOND, SECOND, MINUTE, HOUR ->
          extractFromTime(field, Math.floorMod(local, DateTimes.MICROS_PER_DAY));
      case TIME_ZONE, TIME_ZONE_HOUR, TIME_ZONE_MINUTE -> {
        if (call.getType(1).kind() != TypeKind.TIMESTAMPTZ) {
          throw createUnsupportedUnit(call);
        }
        int seconds = DateTimes.getOffsetSeconds(timestamp, zone);
        yield BigDecimal.valueOf(
            field == TimeField.TIME_ZONE
                ? seconds
                : field == TimeField.TIME_ZONE_HOUR ? seconds / 3600 : seconds / 60 % 60);
      }
      case EPOCH ->
          BigDecimal.valueOf(timestamp, 6).add(BigDecimal.valueOf(DateTimes.EPOCH_SECOND));
      case JULIAN ->
          Numerics.divide(
                  BigDecimal.valueOf(Math.floorMod(local, DateTimes.MICROS_PER_DAY)),
                  BigDecimal.valueOf(DateTimes.MICROS_PER_DAY))
              .add(
                  BigDecimal.valueOf(
                      DateTimes.convertTimestampToDate(local) + DateTimes.JULIAN_DAY_OF_EPOCH));
      default ->
          BigDecimal.valueOf(
              extractFromDate(
                  field, DateTimes.decodeDate(DateTimes.convertTimestampToDate(local))));
    };
  }

  private static @Nullable BigDecimal extractFromDateArgument(Arguments call, TimeField field) {
    long date = call.getLong(1);
    if (field.compareTo(TimeField.HOUR) <= 0 || field.compareTo(TimeField.TIME_ZONE) >= 0) {
      throw createUnsupportedUnit(call);
    } else if (!DateTimes.isFiniteDate(date)) {
      return extractFromInfinity(field);
    }
    return BigDecimal.valueOf(
        switch (field) {
          case EPOCH -> date * DateTimes.SECONDS_PER_DAY + DateTimes.EPOCH_SECOND;
          case JULIAN -> date + DateTimes.JULIAN_DAY_OF_EPOCH;
          default -> extractFromDate(field, DateTimes.decodeDate(date));
        });
  }

  private static BigDecimal extractFromTimeArgument(Arguments call) {
    TimeField field = getField(call);
    if (field == TimeField.EPOCH) {
      return BigDecimal.valueOf(call.getLong(1), 6);
    } else if (field.compareTo(TimeField.HOUR) > 0) {
      throw createUnsupportedUnit(call);
    }
    return extractFromTime(field, call.getLong(1));
  }

  private static @Nullable BigDecimal extractFromInfinity(TimeField field) {
    return switch (field) {
      case YEAR, DECADE, CENTURY, MILLENNIUM, ISO_YEAR, EPOCH, JULIAN ->
          throw DatabaseException.createUnsupported("an infinite result of extract");
      default -> null;
    };
  }

  private static BigDecimal extractFromTime(TimeField field, long microseconds) {
    long withinMinute = microseconds % DateTimes.MICROS_PER_MINUTE;
    return switch (field) {
      case MICROSECOND -> BigDecimal.valueOf(withinMinute);
      case MILLISECOND -> BigDecimal.valueOf(withinMinute, 3);
      case SECOND -> BigDecimal.valueOf(withinMinute, 6);
      case MINUTE -> BigDecimal.valueOf(microseconds / DateTimes.MICROS_PER_MINUTE % 60);
      default -> BigDecimal.valueOf(microseconds / DateTimes.MICROS_PER_HOUR);
    };
  }

  /** Returns a calendar field. Years, centuries and millennia have no number 0. */
  static int extractFromDate(TimeField field, LocalDate date) {
    return switch (field) {
      case DAY -> date.getDayOfMonth();
      case WEEK -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case MONTH -> date.getMonthValue();
      case QUARTER -> date.get(IsoFields.QUARTER_OF_YEAR);
      case YEAR -> skipZero(date.getYear());
      case DECADE -> Math.floorDiv(date.getYear(), 10);
      case CENTURY -> skipZero(Math.ceilDiv(date.getYear(), 100));
      case MILLENNIUM -> skipZero(Math.ceilDiv(date.getYear(), 1000));
      case DAY_OF_WEEK -> date.getDayOfWeek().getValue() % 7;
      case ISO_DAY_OF_WEEK -> date.getDayOfWeek().getValue();
      case DAY_OF_YEAR -> date.getDayOfYear();
      case ISO_YEAR -> skipZero(date.get(IsoFields.WEEK_BASED_YEAR));
      default -> throw new IllegalArgumentException("not a calendar field: " + field);
    };
  }

  private static int skipZero(int number) {
    return number > 0 ? number : number - 1;
  }

  private static BigDecimal extractFromInterval(
      Arguments call, TimeField field, Interval interval) {
    int monthOfYear = interval.months() % Interval.MONTHS_PER_YEAR;
    return switch (field) {
      case MICROSECOND, MILLISECOND, SECOND, MINUTE, HOUR ->
          extractFromTime(field, interval.microseconds());
      case DAY -> BigDecimal.valueOf(interval.days());
      case MONTH -> BigDecimal.valueOf(monthOfYear);
      case WEEK -> BigDecimal.valueOf(interval.days() / 7);
      case QUARTER -> BigDecimal.valueOf(monthOfYear / 3 + (interval.months() < 0 ? -1L : 1L));
      case YEAR, DECADE, CENTURY, MILLENNIUM ->
          BigDecimal.valueOf(interval.months() / requireNonNull(field.getLength()).months());
      case EPOCH -> {
        long days = (long) monthOfYear * Interval.DAYS_PER_MONTH + interval.days();
        long seconds =
            interval.months() / Interval.MONTHS_PER_YEAR * SECONDS_PER_YEAR
                + days * DateTimes.SECONDS_PER_DAY;
        yield BigDecimal.valueOf(interval.microseconds(), 6).add(BigDecimal.valueOf(seconds));
      }
      default -> throw createUnsupportedUnit(call);
    };
  }

  private static Interval getUnitLength(Arguments call) {
    Interval length = getField(call).getLength();
    if (length == null) {
      throw createUnitError(call, SqlState.INVALID_PARAMETER_VALUE, "not recognized");
    }
    return length;
  }

  private static long truncateTimestamp(Arguments call, ZoneId zone) {
    Interval unit = getUnitLength(call);
    long timestamp = call.getLong(1);
    if (!DateTimes.isFiniteTimestamp(timestamp)) {
      return timestamp;
    }
    long local = DateTimes.convertToLocal(timestamp, zone);
    if (unit.microseconds() != 0) {
      return timestamp - Math.floorMod(local, unit.microseconds());
    }
    return truncateDate(DateTimes.convertTimestampToDate(local), getField(call), unit, zone);
  }

  private static long truncateDate(long localDate, TimeField field, Interval unit, ZoneId zone) {
    LocalDate date = DateTimes.decodeDate(localDate);
    int year = date.getYear();
    int yearCount = unit.months() / Interval.MONTHS_PER_YEAR;
    LocalDate start =
        switch (field) {
          case DAY -> date;
          case WEEK -> date.with(DayOfWeek.MONDAY);
          case MONTH -> date.withDayOfMonth(1);
          case QUARTER -> date.with(IsoFields.DAY_OF_QUARTER, 1);
          case YEAR, DECADE -> LocalDate.of(year - Math.floorMod(year, yearCount), 1, 1);
          default -> LocalDate.of(year - Math.floorMod(year - 1, yearCount), 1, 1);
        };
    return DateTimes.convertToInstant(DateTimes.encodeTimestamp(start.atStartOfDay()), zone);
  }

  private static Interval truncateInterval(Arguments call) {
    Interval unit = getUnitLength(call);
    Interval value = call.getInterval(1);
    if (unit.days() > 1) {
      throw createUnsupportedUnit(call);
    } else if (unit.months() != 0) {
      return new Interval(value.months() - value.months() % unit.months(), 0, 0);
    }
    long remainder =
        unit.days() == 1 ? value.microseconds() : value.microseconds() % unit.microseconds();
    return new Interval(value.months(), value.days(), value.microseconds() - remainder);
  }
}
