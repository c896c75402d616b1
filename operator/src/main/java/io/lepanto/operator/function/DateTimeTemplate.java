package io.lepanto.operator.function;

import java.time.DayOfWeek;
import java.time.Month;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A template of {@code to_char}, {@code to_date} and {@code to_timestamp}. */
record DateTimeTemplate(List<Token> tokens) {
  static final List<String> MONTH_NAMES = Stream.of(Month.values()).map(Month::name).toList();
  static final List<String> ROMAN_MONTHS =
      List.of("I II III IV V VI VII VIII IX X XI XII".split(" ", -1));

  /** Starts with Sunday. */
  static final List<String> DAY_NAMES =
      Stream.of(DayOfWeek.values()).map(day -> day.minus(1).name()).toList();

  /** A quoted text, an escaped quote or any one character. */
  static final String LITERAL =
      "\"(?<quoted>(?:[^\"\\\\]++|\\\\.?)*+)\"?|(?:\\\\(?=\"))?(?<character>.)";

  private static final String FIELDS =
      "A\\.[DM]\\.|B\\.C\\.|P\\.M\\.|AD|BC|AM|PM|CC|DAY|DY|D{1,3}|FF[1-6]|FX|HH24|HH12|HH|IDDD|ID|IW"
          + "|IY{0,3}|J|MI|MM|MONTH|MON|MS|OF|Q|RM|SSSSS?|SS|TZ[HM]?|US|WW?|Y,YYY|Y{1,4}";

  private static final Pattern TOKEN =
      Pattern.compile(
          "(?<prefix>FM|fm|TM|tm)?+(?:(?<field>Month|Mon|Day|Dy|%s|%s)(?<suffix>TH|th|SP)?|%s|$)"
              .formatted(FIELDS, FIELDS.toLowerCase(Locale.ROOT), LITERAL),
          Pattern.DOTALL);

  /** One part of a template. */
  sealed interface Token {}

  record Literal(String text, boolean isQuoted) implements Token {
    /** Returns the text that {@link #LITERAL} has matched. */
    static Literal readMatch(Matcher match) {
      String quoted = match.group("quoted");
      return quoted == null
          ? new Literal(Objects.requireNonNullElse(match.group("character"), ""), false)
          : new Literal(quoted.replaceAll("(?s)\\\\(.)", "$1"), true);
    }
  }

  /**
   * A field with its modifiers.
   *
   * @param name the field in upper case
   * @param spelling the field as it was written
   * @param prefix {@code FM}, {@code TM} or empty
   * @param ordinalSuffix {@code TH}, {@code th} or empty
   */
  record Field(String name, String spelling, String prefix, String ordinalSuffix) implements Token {
    boolean isFillMode() {
      return prefix.equals("FM");
    }

    boolean isFraction() {
      return name.equals("MS") || name.equals("US") || name.startsWith("FF");
    }

    boolean isNumeric() {
      return switch (name) {
        case "A.D.", "B.C.", "AD", "BC", "A.M.", "P.M.", "AM", "PM" -> false;
        case "DAY", "DY", "MONTH", "MON", "RM", "FX", "OF", "TZ", "TZH" -> false;
        default -> true;
      };
    }

    /** Returns the usual number of digits of a numeric field. */
    int getWidth() {
      return switch (name) {
        case "ID" -> 1;
        case "HH24", "HH12", "TZH", "TZM" -> 2;
        case "MS", "IDDD" -> 3;
        case "US" -> 6;
        default -> name.startsWith("FF") ? name.charAt(2) - '0' : name.length();
      };
    }
  }

  static DateTimeTemplate parseTemplate(String template) {
    List<Token> tokens = new ArrayList<>();
    Matcher token = TOKEN.matcher(template);
    while (token.find() && token.start() < template.length()) {
      String field = token.group("field");
      tokens.add(
          field == null
              ? Literal.readMatch(token)
              : new Field(
                  field.toUpperCase(Locale.ROOT),
                  field,
                  Objects.requireNonNullElse(token.group("prefix"), "").toUpperCase(Locale.ROOT),
                  Objects.requireNonNullElse(token.group("suffix"), "").replace("SP", "")));
    }
    return new DateTimeTemplate(tokens);
  }

  /** Returns the English suffix of {@code digits}, in the letter case of TH or th. */
  static String getOrdinalSuffix(String digits, String spelling) {
    boolean isTeen = digits.length() > 1 && digits.charAt(digits.length() - 2) == '1';
    int lastDigit = digits.charAt(digits.length() - 1) - '0';
    String suffix = List.of("th", "st", "nd", "rd").get(isTeen || lastDigit > 3 ? 0 : lastDigit);
    return spelling.equals("TH") ? suffix.toUpperCase(Locale.ROOT) : suffix;
  }
}
