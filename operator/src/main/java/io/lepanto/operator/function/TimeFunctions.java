package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.DateTimes;
import io.lepanto.common.type.Interval;
import io.lepanto.common.type.TypeKind;

/** The arithmetic and casts of time, which wraps around at midnight. */
final class TimeFunctions {
  private TimeFunctions() {}

  static void define(Definitions functions) {
    functions.defineLong(
        "+(time, interval) time", call -> wrapTime(call.getLong(0) + getTime(call, 1)));
    functions.defineLong(
        "+(interval, time) time", call -> wrapTime(getTime(call, 0) + call.getLong(1)));
    functions.defineLong(
        "-(time, interval) time", call -> wrapTime(call.getLong(0) - getTime(call, 1)));
    functions.define(
        "-(time, time) interval", call -> new Interval(0, 0, call.getLong(0) - call.getLong(1)));
    functions.defineLong(
        "+(date, time) timestamp", call -> addTime(call.getLong(0), call.getLong(1)));
    functions.defineLong(
        "+(time, date) timestamp", call -> addTime(call.getLong(1), call.getLong(0)));
    functions.define(
        "localtime() time stable", call -> wrapTime(SystemFunctions.getLocalTimestamp(call)));
  }

  /** Converts the only argument from or to time. An infinite timestamp has no time. */
  static Object convertValue(Arguments call, DataType target) {
    TypeKind sourceKind = call.getType(0).kind();
    if (target.kind() == TypeKind.INTERVAL) {
      return new Interval(0, 0, call.getLong(0));
    } else if (sourceKind != TypeKind.INTERVAL && !DateTimes.isFiniteTimestamp(call.getLong(0))) {
      throw DatabaseException.createUnsupported("the time of an infinite timestamp");
    }
    return DateTimes.applyPrecision(getTime(call, 0), target);
  }

  private static long getTime(Arguments call, int index) {
    return switch (call.getType(index).kind()) {
      case TIME -> call.getLong(index);
      case INTERVAL -> wrapTime(call.getInterval(index).microseconds());
      default ->
          wrapTime(
              DateTimes.convertToLocal(
                  call.getLong(index), DateTimeArithmetic.getZone(call, index)));
    };
  }

  private static long wrapTime(long microseconds) {
    return Math.floorMod(microseconds, DateTimes.MICROS_PER_DAY);
  }

  private static long addTime(long date, long time) {
    return DateTimes.isFiniteDate(date)
        ? DateTimes.createTimestamp(date, time)
        : DateTimes.convertDateToTimestamp(date);
  }
}
