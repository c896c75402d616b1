package io.lepanto.common.type;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The units of interval input and {@code date_trunc}, and the fields of {@code extract}. */
public enum TimeField {
  MICROSECOND("us usec usecs usecond useconds microsecond microseconds"),
  MILLISECOND("ms msec msecs msecond mseconds millisecond milliseconds"),
  SECOND("s sec secs second seconds"),
  MINUTE("m min mins minute minutes"),
  HOUR("h hr hrs hour hours"),
  DAY("d day days"),
  WEEK("w week weeks"),
  MONTH("mon mons month months"),
  QUARTER("qtr quarter"),
  YEAR("y yr yrs year years"),
  DECADE("dec decs decade decades"),
  CENTURY("c cent century centuries"),
  MILLENNIUM("mil mils millennium millennia millenniums"),
  DAY_OF_WEEK("dow"),
  ISO_DAY_OF_WEEK("isodow"),
  DAY_OF_YEAR("doy"),
  ISO_YEAR("isoyear"),
  EPOCH("epoch"),
  JULIAN("j jd julian"),
  TIME_ZONE("timezone"),
  TIME_ZONE_HOUR("timezone_hour"),
  TIME_ZONE_MINUTE("timezone_minute");

  private static final Map<String, TimeField> FIELDS_BY_NAME = new HashMap<>();

  static {
    for (TimeField field : values()) {
      for (String name : field.names.split(" ", -1)) {
        FIELDS_BY_NAME.put(truncateName(name), field);
      }
    }
  }

  private final String names;

  TimeField(String names) {
    this.names = names;
  }

  /** Returns the field that has {@code name} in any letter case, or null. */
  public static @Nullable TimeField findByName(String name) {
    return FIELDS_BY_NAME.get(truncateName(name).toLowerCase(Locale.ROOT));
  }

  /** PostgreSQL compares only the first ten characters of a unit. */
  private static String truncateName(String name) {
    return name.substring(0, Math.min(name.length(), 10));
  }

  /** Returns the length of one unit, or null if this field is not a unit. */
  public @Nullable Interval getLength() {
    return switch (this) {
      case MICROSECOND -> new Interval(0, 0, 1);
      case MILLISECOND -> new Interval(0, 0, 1000);
      case SECOND -> new Interval(0, 0, DateTimes.MICROS_PER_SECOND);
      case MINUTE -> new Interval(0, 0, DateTimes.MICROS_PER_MINUTE);
      case HOUR -> new Interval(0, 0, DateTimes.MICROS_PER_HOUR);
      case DAY -> new Interval(0, 1, 0);
      case WEEK -> new Interval(0, 7, 0);
      case MONTH -> new Interval(1, 0, 0);
      case QUARTER -> new Interval(3, 0, 0);
      case YEAR -> new Interval(12, 0, 0);
      case DECADE -> new Interval(120, 0, 0);
      case CENTURY -> new Interval(1200, 0, 0);
      case MILLENNIUM -> new Interval(12_000, 0, 0);
      default -> null;
    };
  }
}
