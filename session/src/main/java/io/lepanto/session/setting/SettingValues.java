package io.lepanto.session.setting;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.format.TypeCodec;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.Interval;
import io.lepanto.common.type.TimeZones;
import io.lepanto.sql.parser.SyntaxLimits;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The syntax of setting values. An invalid value fails with 22023, and one that PostgreSQL accepts
 * but Lepanto would not honour fails with 0A000.
 */
final class SettingValues {
  /** Counts milliseconds. */
  static final Quantity DURATION =
      new Quantity(
          List.of("ms", "s", "min", "h", "d"),
          List.of(1L, 1000L, 60_000L, 3_600_000L, 86_400_000L));

  /** Counts kibibytes. */
  static final Quantity MEMORY =
      new Quantity(List.of("kB", "MB", "GB", "TB"), List.of(1L, 1L << 10, 1L << 20, 1L << 30));

  private static final int MAX_SEARCH_PATH_LENGTH = 1024;
  private static final Pattern ZONE_INTERVAL = Pattern.compile("(?i)interval\\s*'([^']*)'");
  private static final Pattern ZONE_HOURS =
      Pattern.compile("\\s*[+-]?(\\d++\\.?\\d*+|\\.\\d+)([eE][+-]?\\d+)?");

  private SettingValues() {}

  /** Validates the {@code value} of the setting {@code name}, and returns its usual spelling. */
  @FunctionalInterface
  interface Normalizer {
    String normalizeValue(String name, String value);
  }

  /** A number with an optional unit. The units ascend, and the first is the default. */
  record Quantity(List<String> unitNames, List<Long> unitSizes) {
    private static final Pattern SYNTAX =
        Pattern.compile("\\s*(\\d{1,10}(?:\\.\\d{1,9})?)\\s*([a-zA-Z]*)\\s*");

    long parseValue(String name, String value) {
      Matcher matcher = SYNTAX.matcher(value);
      if (matcher.matches()) {
        int unitIndex = matcher.group(2).isEmpty() ? 0 : unitNames.indexOf(matcher.group(2));
        if (unitIndex >= 0) {
          double count = new BigDecimal(matcher.group(1)).doubleValue() * unitSizes.get(unitIndex);
          if (count <= Integer.MAX_VALUE) {
            return Math.round(count);
          }
        }
      }
      throw createInvalidValue(name, value);
    }

    String normalizeValue(String name, String value) {
      long count = parseValue(name, value);
      int unitIndex = unitSizes.size() - 1;
      while (count % unitSizes.get(unitIndex) != 0) {
        unitIndex--;
      }
      return count == 0 ? "0" : count / unitSizes.get(unitIndex) + unitNames.get(unitIndex);
    }
  }

  static Normalizer acceptBoolean() {
    return (name, value) ->
        switch (foldCase(value)) {
          case "on", "true", "yes", "1" -> "on";
          case "off", "false", "no", "0" -> "off";
          default -> throw createInvalidValue(name, value);
        };
  }

  static Normalizer acceptBooleanOr(String choice) {
    return (name, value) ->
        choice.equals(foldCase(value)) ? choice : acceptBoolean().normalizeValue(name, value);
  }

  static Normalizer acceptChoice(String... choices) {
    return (name, value) -> {
      if (!List.of(choices).contains(foldCase(value))) {
        throw createInvalidValue(name, value);
      }
      return foldCase(value);
    };
  }

  /** Accepts the subset of PostgreSQL's values that Lepanto implements. */
  static Normalizer acceptOnly(String... supportedValues) {
    return (name, value) -> {
      checkSupported(List.of(supportedValues).contains(foldCase(value)), name, value);
      return foldCase(value);
    };
  }

  static String normalizeLabel(String name, String value) {
    int length = Math.min(value.length(), SyntaxLimits.MAX_IDENTIFIER_BYTES);
    return value.substring(0, length).replaceAll("[^ -~]", "?");
  }

  /** SQL_ASCII asks for no conversion, so it receives UTF-8 too. */
  static String normalizeEncoding(String name, String value) {
    String encoding = foldCase(value).replaceAll("[^a-z0-9]", "");
    checkSupported(Set.of("utf8", "unicode", "sqlascii").contains(encoding), name, value);
    return encoding.equals("sqlascii") ? "SQL_ASCII" : "UTF8";
  }

  static String normalizeDateStyle(String name, String value) {
    checkSupported(Set.of("iso", "mdy", "us").containsAll(splitList(value)), name, value);
    return "ISO, MDY";
  }

  static String normalizeIsolation(String name, String value) {
    acceptChoice("serializable", "repeatable read", "read committed", "read uncommitted")
        .normalizeValue(name, value);
    return "serializable";
  }

  static String normalizeSearchPath(String name, String value) {
    checkSupported(value.length() <= MAX_SEARCH_PATH_LENGTH, name, value);
    // Temporary relations are always found first.
    checkSupported(!value.matches("(?is).*\\bpublic\\b.*\\bpg_temp\\b.*"), name, value);
    return value;
  }

  /** A number of hours or an interval counts east of Greenwich, unlike a POSIX specification. */
  static String normalizeTimeZone(String name, String value) {
    String zoneName = value;
    Matcher interval = ZONE_INTERVAL.matcher(value);
    if (interval.matches()) {
      Object offset = TypeCodec.of(DataType.INTERVAL, ZoneOffset.UTC).parseText(interval.group(1));
      zoneName =
          TimeZones.formatPosixName(
              TimeZones.convertToSeconds(Interval.decode((ByteString) offset)));
    } else if (ZONE_HOURS.matcher(value).matches()) {
      zoneName = TimeZones.formatPosixName((int) (Double.parseDouble(value) * 3600));
    }
    if (TimeZones.findZone(zoneName) == null) {
      throw createInvalidValue(name, value);
    }
    return TimeZones.normalizeName(zoneName);
  }

  private static List<String> splitList(String value) {
    return Arrays.stream(value.split(",", -1)).map(SettingValues::foldCase).toList();
  }

  private static String foldCase(String value) {
    return value.strip().toLowerCase(Locale.ROOT);
  }

  private static void checkSupported(boolean isSupported, String name, String value) {
    if (!isSupported) {
      throw DatabaseException.createUnsupported(
          "value \"%s\" for parameter \"%s\"".formatted(value, name));
    }
  }

  private static DatabaseException createInvalidValue(String name, String value) {
    return new DatabaseException(
        SqlState.INVALID_PARAMETER_VALUE,
        "invalid value for parameter \"%s\": \"%s\"".formatted(name, value));
  }
}
