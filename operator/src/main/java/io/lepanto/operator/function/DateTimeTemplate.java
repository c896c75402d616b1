package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DateTimes;
import io.lepanto.common.type.Numerics;
import io.lepanto.common.type.TimeField;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A template of {@code to_char}, {@code to_date} and {@code to_timestamp}. */
final class DateTimeTemplate {
  /** A field with its fill-mode prefix and ordinal suffix, a quoted text, or any one character. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "(FM|fm)?(Month|Mon|Day|Dy|#)(TH|th)?|(FX|fx|TM|tm|Y,YYY|y,yyy)|\"([^\"]*)\"?|(.)"
              .replace(
                  "#",
                  addLowerCase(
                      "MONTH|MON|DAY|DY|HH24|HH12|HH|MI|MM|MS|US|FF[1-6]|SSSSS?|SS|AM|PM|AD|BC|Y{1,4}(?!,YYY)|IYYY|IYY|IY|IW|IDDD|ID|I|DDD|DD|D|WW|W|Q|CC|J|RM|TZH|TZM|TZ|OF|[AP]\\.M\\.")),
          Pattern.DOTALL);

  private static final Pattern NUMBER = Pattern.compile("[+-]?\\d{1,9}");
  private static final long JULIAN_DAY_OF_2000 = 2_451_545;

  /**
   * One part of a template.
   *
   * @param field the upper-case name of a field, or empty for literal text
   * @param text the literal text, or the field as it was written
   * @param ordinalSuffix {@code TH}, {@code th} or null
   */
  private record Token(
      String field, String text, boolean isPadded, @Nullable String ordinalSuffix) {}

  private final List<Token> tokens = new ArrayList<>();

  DateTimeTemplate(String template) {
    Matcher token = TOKEN.matcher(template);
    while (token.find()) {
      String field = token.group(2);
      if (token.group(4) != null) {
        throw createUnsupported(token.group(4));
      }
      tokens.add(
          field == null
              ? new Token("", token.group(token.group(5) == null ? 6 : 5), false, null)
              : new Token(
                  field.toUpperCase(Locale.ROOT), field, token.group(1) == null, token.group(3)));
    }
  }

  private static String addLowerCase(String alternatives) {
    return alternatives + "|" + alternatives.toLowerCase(Locale.ROOT);
  }

  private static DatabaseException createUnsupported(String field) {
    return DatabaseException.createUnsupported("the template pattern \"" + field + "\"");
  }

  String format(long instant, ZoneId zone) {
    LocalDateTime time = DateTimes.decodeTimestamp(DateTimes.convertToLocal(instant, zone));
    int offsetMinutes = DateTimes.getOffsetSeconds(instant, zone) / 60;
    StringBuilder result = new StringBuilder();
    for (Token token : tokens) {
      String offsetHours =
          "%s%02d".formatted(offsetMinutes < 0 ? "-" : "+", Math.abs(offsetMinutes) / 60);
      String minutesOfOffset = "%02d".formatted(Math.abs(offsetMinutes) % 60);
      result.append(
          switch (token.field()) {
            case "" -> token.text();
            case "MONTH", "MON" -> formatName(token, time.getMonth().name());
            case "DAY", "DY" -> formatName(token, time.getDayOfWeek().name());
            case "AM", "PM" -> matchCase(token, time.getHour() < 12 ? "AM" : "PM");
            case "A.M.", "P.M." -> matchCase(token, time.getHour() < 12 ? "A.M." : "P.M.");
            case "AD", "BC" -> matchCase(token, time.getYear() > 0 ? "AD" : "BC");
            case "TZH" -> offsetHours;
            case "TZM" -> minutesOfOffset;
            case "OF" ->
                offsetMinutes % 60 == 0 ? offsetHours : offsetHours + ":" + minutesOfOffset;
            default -> formatNumber(token, computeNumber(token.field(), time));
          });
    }
    return result.toString();
  }

  private static String formatName(Token token, String name) {
    if (token.field().equals("MON") || token.field().equals("DY")) {
      return matchCase(token, name.substring(0, 3));
    }
    return matchCase(token, token.isPadded() ? "%-9s".formatted(name) : name);
  }

  private static String matchCase(Token token, String upperCaseText) {
    if (token.text().equals(token.field())) {
      return upperCaseText;
    }
    int keptLength = Character.isUpperCase(token.text().charAt(0)) ? 1 : 0;
    return upperCaseText.substring(0, keptLength)
        + upperCaseText.substring(keptLength).toLowerCase(Locale.ROOT);
  }

  private static long computeNumber(String field, LocalDateTime time) {
    LocalDate date = time.toLocalDate();
    return switch (field) {
      case "HH24" -> time.getHour();
      case "HH12", "HH" -> time.get(ChronoField.CLOCK_HOUR_OF_AMPM);
      case "MI" -> time.getMinute();
      case "SS" -> time.getSecond();
      case "SSSS", "SSSSS" -> time.get(ChronoField.SECOND_OF_DAY);
      case "MS", "US", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" ->
          time.getNano() / Numerics.getPowerOfTen(9 - getWidth(field));
      case "YYYY" -> date.get(ChronoField.YEAR_OF_ERA);
      case "YYY", "YY", "Y" -> computeNumber("YYYY", time) % Numerics.getPowerOfTen(field.length());
      case "IYYY" -> Math.abs(DateTimeFields.extractFromDate(TimeField.ISO_YEAR, date));
      case "IYY", "IY", "I" -> computeNumber("IYYY", time) % Numerics.getPowerOfTen(field.length());
      case "MM" -> date.getMonthValue();
      case "DDD" -> date.getDayOfYear();
      case "DD" -> date.getDayOfMonth();
      case "D" -> DateTimeFields.extractFromDate(TimeField.DAY_OF_WEEK, date) + 1;
      case "ID" -> date.getDayOfWeek().getValue();
      case "IW" -> DateTimeFields.extractFromDate(TimeField.WEEK, date);
      case "IDDD" -> (computeNumber("IW", time) - 1) * 7 + date.getDayOfWeek().getValue();
      case "WW" -> date.get(ChronoField.ALIGNED_WEEK_OF_YEAR);
      case "W" -> date.get(ChronoField.ALIGNED_WEEK_OF_MONTH);
      case "Q" -> DateTimeFields.extractFromDate(TimeField.QUARTER, date);
      case "CC" -> DateTimeFields.extractFromDate(TimeField.CENTURY, date);
      case "J" -> DateTimes.encodeDate(date) + JULIAN_DAY_OF_2000;
      default -> throw createUnsupported(field);
    };
  }

  /** Returns the number of digits to which a numeric field is padded. */
  private static int getWidth(String field) {
    return switch (field) {
      case "HH24", "HH12" -> 2;
      case "SSSS", "SSSSS", "ID" -> 1;
      case "MS", "IDDD" -> 3;
      case "US" -> 6;
      default -> field.startsWith("FF") ? field.charAt(2) - '0' : field.length();
    };
  }

  private static boolean isFraction(String field) {
    return field.equals("MS") || field.equals("US") || field.startsWith("FF");
  }

  private static String formatNumber(Token token, long number) {
    int width = token.isPadded() || isFraction(token.field()) ? getWidth(token.field()) : 1;
    String digits = Long.toString(Math.abs(number));
    String text =
        (number < 0 ? "-" : "") + "0".repeat(Math.max(0, width - digits.length())) + digits;
    if (token.ordinalSuffix() == null) {
      return text;
    }
    int lastDigit = number / 10 % 10 == 1 ? 0 : (int) Math.abs(number % 10);
    String suffix = List.of("th", "st", "nd", "rd").get(lastDigit > 3 ? 0 : lastDigit);
    return text + (token.ordinalSuffix().equals("TH") ? suffix.toUpperCase(Locale.ROOT) : suffix);
  }

  /** Returns the timestamptz that {@code text} denotes in {@code zone}. */
  long parse(String text, ZoneId zone) {
    Map<String, Long> values = new HashMap<>();
    int index = 0;
    for (int tokenIndex = 0; tokenIndex < tokens.size() && index < text.length(); tokenIndex++) {
      Token token = tokens.get(tokenIndex);
      if (token.field().isEmpty()) {
        // A separator may be missing from the text, and any other literal skips what stands there.
        boolean isSeparator =
            token.text().length() == 1 && !Character.isLetterOrDigit(token.text().charAt(0));
        index +=
            isSeparator && Character.isLetterOrDigit(text.charAt(index))
                ? 0
                : token.text().length();
      } else {
        index = text.length() - text.substring(index).stripLeading().length();
        boolean isLastOfRun =
            tokenIndex + 1 == tokens.size() || tokens.get(tokenIndex + 1).field().isEmpty();
        index += parseField(token, text.substring(index), isLastOfRun, values);
      }
    }
    long hour = values.getOrDefault("HH24", 0L);
    if (values.containsKey("HH") || values.containsKey("PM")) {
      long clockHour = values.getOrDefault("HH", hour);
      if (clockHour < 1 || clockHour > 12) {
        throw new DatabaseException(
            SqlState.INVALID_DATETIME_FORMAT,
            "hour \"" + clockHour + "\" is invalid for the 12-hour clock");
      }
      hour = clockHour % 12 + 12 * values.getOrDefault("PM", 0L);
    }
    try {
      int year = values.getOrDefault("YYYY", 0L).intValue();
      LocalDate date =
          values.containsKey("DDD")
              ? LocalDate.ofYearDay(year, values.get("DDD").intValue())
              : LocalDate.of(
                  year,
                  values.getOrDefault("MM", 1L).intValue(),
                  values.getOrDefault("DD", 1L).intValue());
      LocalDateTime time =
          date.atTime(
              (int) hour,
              values.getOrDefault("MI", 0L).intValue(),
              values.getOrDefault("SS", 0L).intValue());
      return DateTimes.convertToInstant(
          DateTimes.encodeTimestamp(time) + values.getOrDefault("US", 0L), zone);
    } catch (DateTimeException _) {
      throw new DatabaseException(
          SqlState.DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"" + text + "\"");
    }
  }

  /** Reads one field from the start of {@code text} into {@code values}, and returns its length. */
  private static int parseField(
      Token token, String text, boolean isLastOfRun, Map<String, Long> values) {
    String field = token.field();
    List<String> names =
        switch (field) {
          case "MONTH", "MON" -> Stream.of(Month.values()).map(Month::name).toList();
          case "DAY", "DY" -> Stream.of(DayOfWeek.values()).map(DayOfWeek::name).toList();
          case "AM", "PM" -> List.of("AM", "PM");
          default -> List.of();
        };
    for (int index = 0; index < names.size(); index++) {
      int length = field.equals("MON") || field.equals("DY") ? 3 : names.get(index).length();
      if (text.regionMatches(true, 0, names.get(index), 0, length)) {
        boolean isMonth = field.startsWith("MON");
        values.put(
            isMonth ? "MM" : field.equals("AM") ? "PM" : field, isMonth ? index + 1L : index);
        return length;
      }
    }
    Matcher number =
        NUMBER
            .matcher(text)
            .region(0, isLastOfRun ? text.length() : Math.min(text.length(), getWidth(field)));
    if (!names.isEmpty() || !number.lookingAt()) {
      throw new DatabaseException(
          SqlState.INVALID_DATETIME_FORMAT,
          "invalid value \"%s\" for \"%s\"".formatted(text, token.text()));
    }
    long value = Long.parseLong(number.group());
    switch (field) {
      case "YYYY", "MM", "DD", "DDD", "HH24", "MI", "SS" -> values.put(field, value);
      case "HH", "HH12" -> values.put("HH", value);
      case "YY" ->
          values.put("YYYY", number.end() > 2 ? value : value + (value < 70 ? 2000 : 1900));
      default -> {
        if (!isFraction(field) || number.end() > getWidth(field)) {
          throw createUnsupported(token.text());
        }
        values.put("US", value * Numerics.getPowerOfTen(6 - number.end()));
      }
    }
    return Math.min(text.length(), number.end() + (token.ordinalSuffix() == null ? 0 : 2));
  }
}
