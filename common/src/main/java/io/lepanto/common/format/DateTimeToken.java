package io.lepanto.common.format;

import io.lepanto.common.type.DateTimes;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A token of the text of a date, timestamp or interval, in lower case and without spaces. */
record DateTimeToken(Kind kind, String text) {
  /** The shapes of tokens, in the order in which they are tried. */
  enum Kind {
    /** Numbers with colons. */
    TIME("\\d+:[\\d:.]*"),
    /** Parts with delimiters: a date, years and months, or the name of a zone. */
    COMPOUND(
        "\\d+(?<delimiter>[-/.])(?:\\d+\\k<delimiter>(?:\\d|\\k<delimiter>)*"
            + "|(?!\\d)(?:[a-z\\d]|\\k<delimiter>)*)|\\d+[-/]\\d+"
            + "|(?:[a-z]+[-/.]|(?=[a-z]+[+\\d])(?!(?:"
            + DateTimeWord.joinSpellings()
            + ")[+\\d]))[-+/_.:a-z\\d]*"),
    NUMBER("\\d+(?:\\.\\d+)?|\\.\\d*"),
    WORD("(?:[+-]\\s*)?[a-z]+"),
    /** A zone's offset, or any numeric field of an interval, after a sign. */
    SIGNED("[+-]\\s*\\d[-\\d:.]*");

    private final Pattern syntax;

    Kind(String syntax) {
      this.syntax = Pattern.compile(syntax);
    }
  }

  static final int MAX_TEXT_LENGTH = 256;
  private static final List<Kind> KINDS = List.of(Kind.values());
  private static final String IGNORED_PUNCTUATION = "!\"#$%&'()*,/:;<=>?@[\\]^_`{|}~";
  private static final Pattern TIME_FIELDS = Pattern.compile("(\\d+):(\\d*)(?::(\\d*))?(\\.\\d*)?");

  static List<DateTimeToken> splitText(String input) {
    String text = input.trim().toLowerCase(Locale.ROOT);
    DateTimeSyntaxException.checkSyntax(text.length() <= MAX_TEXT_LENGTH);
    List<DateTimeToken> tokens = new ArrayList<>();
    int index = 0;
    while (index < text.length()) {
      char next = text.charAt(index);
      boolean isIgnored = Formats.isSpace(next) || IGNORED_PUNCTUATION.indexOf(next) >= 0;
      index = isIgnored ? index + 1 : readToken(text, index, tokens);
    }
    return tokens;
  }

  /** Adds the token at {@code index} to {@code tokens}, and returns the index after it. */
  private static int readToken(String text, int index, List<DateTimeToken> tokens) {
    for (Kind kind : KINDS) {
      Matcher token = kind.syntax.matcher(text).region(index, text.length());
      if (token.lookingAt()) {
        tokens.add(new DateTimeToken(kind, text.charAt(index) + token.group().substring(1).trim()));
        return token.end();
      }
    }
    throw new DateTimeSyntaxException();
  }

  /**
   * Returns the microseconds of {@code h:m}, {@code h:m:s[.f]} or {@code m:s.f}.
   *
   * @throws ArithmeticException if a field is out of range
   */
  static long parseTime(String text) {
    Matcher time = TIME_FIELDS.matcher(text);
    DateTimeSyntaxException.checkSyntax(time.matches());
    boolean lacksHours = time.group(3) == null && time.group(4) != null;
    long hours = lacksHours ? 0 : parseDigits(time.group(1));
    long minutes = parseDigits(time.group(lacksHours ? 1 : 2));
    long seconds = parseDigits(time.group(lacksHours ? 2 : 3));
    if (minutes > 59 || seconds > 60) {
      throw new ArithmeticException("minutes or seconds are out of range: time=" + text);
    }
    return Math.addExact(
        Math.multiplyExact(hours, DateTimes.MICROS_PER_HOUR),
        (minutes * 60 + seconds) * DateTimes.MICROS_PER_SECOND + parseMicroseconds(time.group(4)));
  }

  /**
   * Returns the value of {@code digits}, or 0 if there are none.
   *
   * @throws ArithmeticException if it exceeds a long
   */
  static long parseDigits(@Nullable String digits) {
    return digits == null || digits.isEmpty() ? 0 : new BigInteger(digits).longValueExact();
  }

  /** Returns the value of a decimal point and its digits, or 0 for null. */
  static double parseFraction(@Nullable String fraction) {
    return fraction == null ? 0 : Double.parseDouble("0" + fraction);
  }

  static long parseMicroseconds(@Nullable String fraction) {
    return (long) Math.rint(parseFraction(fraction) * 1e6);
  }
}
