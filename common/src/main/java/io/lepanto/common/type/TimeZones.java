package io.lepanto.common.type;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names of time zones: the regions of the IANA database, and POSIX specifications, in which
 * {@code UTC+3} is three hours west of Greenwich. {@link ZoneReference} adds the abbreviations.
 */
public final class TimeZones {
  /** Stands for the session's zone while a statement is analyzed for all sessions. */
  public static final ZoneId UNKNOWN = ZoneId.ofOffset("UT", ZoneOffset.UTC);

  /** The largest hour of a numeric offset in the text of a timestamp. */
  public static final int MAX_OFFSET_HOURS = 15;

  private static final int MAX_NAME_LENGTH = 255;
  private static final int MAX_POSIX_HOURS = 167;

  private static final Pattern POSIX_ZONE =
      Pattern.compile(
          """
          (?:<(?<quoted>[^>]*)>|(?![<:])(?<plain>[^-+,\\d]*))
          (?<sign>[+-]?)(?<hours>\\d{1,9}+)(?::(?<minutes>\\d{1,9}+)(?::(?<seconds>\\d{1,9}+))?+)?+
          (?<daylight>(?:<[^>]+>|[^-+,:\\d][^-+,\\d]*)(?:[+-]?\\d[\\d:]*)?(?:,.+,.+)?)?
          """,
          Pattern.COMMENTS);

  /** Defers loading the time zone database until a region is named. */
  private static final class Regions {
    /** The links of the database that the JDK omits. */
    static final Map<String, String> LINKS =
        Map.of(
            "EST", "America/Panama",
            "MST", "America/Phoenix",
            "HST", "Pacific/Honolulu",
            "ROC", "Asia/Taipei");

    static final Map<String, String> NAMES_BY_UPPER_CASE =
        Stream.concat(ZoneId.getAvailableZoneIds().stream(), LINKS.keySet().stream())
            .filter(name -> !name.startsWith("SystemV/"))
            .distinct()
            .collect(
                Collectors.toUnmodifiableMap(name -> name.toUpperCase(Locale.ROOT), name -> name));
  }

  private TimeZones() {}

  /** Returns the zone that has {@code name} in any letter case, or fails with 22023. */
  public static ZoneId parseZone(String name) {
    ZoneId zone = findZone(name);
    if (zone == null) {
      throw new DatabaseException(
          SqlState.INVALID_PARAMETER_VALUE, "time zone \"" + name + "\" not recognized");
    }
    return zone;
  }

  /** Returns the zone that has {@code name} in any letter case, or null. */
  public static @Nullable ZoneId findZone(String name) {
    if (name.equalsIgnoreCase("UTC")) {
      return ZoneOffset.UTC;
    }
    String region = findRegionName(name);
    if (region != null) {
      return ZoneId.of(region, Regions.LINKS).normalized();
    }
    Matcher posix = POSIX_ZONE.matcher(name);
    if (name.length() > MAX_NAME_LENGTH || !posix.matches()) {
      return null;
    }
    int hours = parseGroup(posix, "hours");
    int minutes = parseGroup(posix, "minutes");
    int seconds = parseGroup(posix, "seconds");
    if (hours > MAX_POSIX_HOURS || minutes > 59 || seconds > 60) {
      return null;
    } else if (posix.group("daylight") != null) {
      throw DatabaseException.createUnsupported(
              "the POSIX time zone with daylight saving time \"" + name + "\"")
          .withField(ErrorField.HINT, "Use the name of a region, such as Europe/Berlin.");
    }
    int westSeconds = (hours * 60 + minutes) * 60 + seconds;
    return createOffset(posix.group("sign").equals("-") ? westSeconds : -westSeconds);
  }

  /** Returns the zone {@code seconds} east of Greenwich, or fails with 0A000 beyond 18 hours. */
  public static ZoneOffset createOffset(long seconds) {
    if (Math.abs(seconds) > ZoneOffset.MAX.getTotalSeconds()) {
      throw DatabaseException.createUnsupported("a time zone offset of more than 18 hours");
    }
    return ZoneOffset.ofTotalSeconds((int) seconds);
  }

  /** Returns the seconds east of Greenwich that {@code offset} denotes, or fails with 22023. */
  public static long convertToSeconds(Interval offset) {
    if (offset.months() != 0 || offset.days() != 0) {
      throw new DatabaseException(
          SqlState.INVALID_PARAMETER_VALUE, "interval time zone must not include months or days");
    }
    return offset.microseconds() / DateTimes.MICROS_PER_SECOND;
  }

  /** Returns the POSIX specification of the zone {@code seconds} east of Greenwich. */
  public static String formatPosixName(long seconds) {
    long magnitude = Math.abs(seconds);
    String digits =
        String.format(
                Locale.ROOT,
                "%02d:%02d:%02d",
                magnitude / 3600,
                magnitude / 60 % 60,
                magnitude % 60)
            .replaceFirst("(:00)+$", "");
    return seconds < 0 ? "<-" + digits + ">+" + digits : "<+" + digits + ">-" + digits;
  }

  /** Returns a valid {@code name} in the letter case that SHOW prints. */
  public static String normalizeName(String name) {
    String region = name.equalsIgnoreCase("UTC") ? null : findRegionName(name);
    return region == null ? name.toUpperCase(Locale.ROOT) : region;
  }

  /** Returns the abbreviation that the zone with a valid {@code name} uses at {@code instant}. */
  public static String getAbbreviation(String name, long instant) {
    String region = findRegionName(name);
    if (region != null) {
      return ZoneAbbreviations.getAbbreviation(ZoneId.of(region, Regions.LINKS), instant);
    }
    return extractPosixAbbreviation(name);
  }

  /** Returns the abbreviation in a valid {@code name} that is a POSIX specification, or null. */
  static @Nullable String findPosixAbbreviation(String name) {
    if (name.equalsIgnoreCase("UTC") || findRegionName(name) != null) {
      return null;
    }
    String abbreviation = extractPosixAbbreviation(name);
    return abbreviation.isEmpty() ? null : abbreviation;
  }

  private static String extractPosixAbbreviation(String name) {
    return POSIX_ZONE.matcher(name).replaceFirst("${quoted}${plain}");
  }

  private static @Nullable String findRegionName(String name) {
    return Regions.NAMES_BY_UPPER_CASE.get(name.toUpperCase(Locale.ROOT));
  }

  private static int parseGroup(Matcher match, String groupName) {
    return Integer.parseInt(Objects.requireNonNullElse(match.group(groupName), "0"));
  }
}
