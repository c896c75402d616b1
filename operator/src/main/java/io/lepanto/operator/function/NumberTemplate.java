package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A template of {@code to_char} for numbers, in the C locale. */
final class NumberTemplate {
  /** A keyword in upper case with its spelling, or an empty keyword with literal text. */
  record Token(String keyword, String text) {}

  private static final String KEYWORDS = "EEEE|FM|MI|PL|PR|RN|SG|SP|TH|[09,.BCDGLSV]";
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?<keyword>%s|%s)|%s"
              .formatted(KEYWORDS, KEYWORDS.toLowerCase(Locale.ROOT), DateTimeTemplate.LITERAL),
          Pattern.DOTALL);

  final List<Token> tokens = new ArrayList<>();
  int integerCount;
  int fractionCount;

  /** The position of the first 0 before the point, from which on leading zeros are shown. */
  int firstZeroPosition = Integer.MAX_VALUE;

  /** The number of digit positions up to the last 0, within which trailing zeros are shown. */
  int zeroEndCount;

  /** The number of digit positions before S. */
  int signPosition;

  private final Set<String> keywords = new HashSet<>();

  NumberTemplate(String template) {
    Matcher match = TOKEN.matcher(template);
    while (match.find()) {
      String spelling = match.group("keyword");
      if (spelling == null) {
        tokens.add(new Token("", DateTimeTemplate.Literal.readMatch(match).text()));
      } else {
        String keyword = spelling.equalsIgnoreCase("D") ? "." : spelling.toUpperCase(Locale.ROOT);
        addKeyword(keyword);
        tokens.add(new Token(keyword, spelling));
      }
    }
  }

  boolean hasKeyword(String keyword) {
    return keywords.contains(keyword);
  }

  String formatDecimal(BigDecimal value) {
    BigDecimal rounded = value.setScale(fractionCount, RoundingMode.HALF_UP);
    return formatDigits(rounded.abs().toPlainString(), rounded.signum() < 0, fractionCount);
  }

  /** Rounds the exact binary value, and omits fractional digits beyond the type's precision. */
  String formatFloat(double value, int significantDigits) {
    boolean isFinite = Double.isFinite(value);
    BigDecimal magnitude = new BigDecimal(isFinite ? Math.abs(value) : 0);
    String integerText =
        isFinite
            ? magnitude.setScale(0, RoundingMode.HALF_EVEN).toPlainString()
            : Double.toString(Math.abs(value));
    int scale = Math.clamp(significantDigits - (long) integerText.length(), 0, fractionCount);
    return formatDigits(
        isFinite ? magnitude.setScale(scale, RoundingMode.HALF_EVEN).toPlainString() : integerText,
        value < 0,
        scale);
  }

  private String formatDigits(String digits, boolean isNegative, int scale) {
    int integerLength = (digits + ".").indexOf('.');
    String shownDigits =
        integerLength > integerCount ? "#".repeat(integerCount) + "." + "#".repeat(scale) : digits;
    return new NumberTemplateWriter(this, shownDigits, isNegative, scale).formatTokens();
  }

  private void addKeyword(String keyword) {
    List<String> conflicts =
        switch (keyword) {
          case "0", "9" -> List.of("PR");
          case "." -> List.of(".");
          case "S" -> List.of("S", "MI", "PL", "SG", "PR");
          case "PR" -> List.of("S", "MI", "PL", "SG");
          case "MI", "PL", "SG" -> List.of("S");
          case "EEEE", "RN", "V" ->
              throw DatabaseException.createUnsupported("the template pattern \"" + keyword + "\"");
          default -> List.of();
        };
    for (String conflict : conflicts) {
      if (hasKeyword(conflict)) {
        throw new DatabaseException(
            SqlState.SYNTAX_ERROR,
            "cannot use \"%s\" after \"%s\" in a number template".formatted(keyword, conflict));
      }
    }
    if (hasKeyword("PR") && List.of("MI", "PL", "SG").contains(keyword)) {
      throw DatabaseException.createUnsupported(
          "the template pattern \"" + keyword + "\" after PR");
    }
    keywords.add(keyword);
    if (keyword.equals("S")) {
      signPosition = integerCount;
    } else if (Character.isDigit(keyword.charAt(0))) {
      addDigitPosition(keyword.equals("0"));
    }
  }

  private void addDigitPosition(boolean showsZero) {
    if (hasKeyword(".")) {
      fractionCount++;
    } else {
      firstZeroPosition = showsZero ? Math.min(firstZeroPosition, integerCount) : firstZeroPosition;
      integerCount++;
    }
    zeroEndCount = showsZero ? integerCount + fractionCount : zeroEndCount;
  }
}
