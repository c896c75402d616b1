package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A template of {@code to_char} for numbers: an optional FM, digit positions with group separators
 * and a decimal point, an optional S at either end or MI at the right, and literal text around
 * them.
 */
final class NumberTemplate {
  private static final String LITERAL = "((?:\"[^\"]*\"|[^09.,a-z\"])*+)";

  private static final Pattern SYNTAX =
      Pattern.compile(
          "(fm)?" + LITERAL + "(s)?([09][09,g]*+|)(?:[.d]([09]*+))?(s|mi)?" + LITERAL,
          Pattern.CASE_INSENSITIVE);

  private final boolean isPadded;
  private final String prefix;
  private final boolean hasLeadingSign;
  private final String integerPositions;
  private final @Nullable String fractionPositions;
  private final String trailingSign;
  private final String suffix;

  NumberTemplate(String template) {
    Matcher parts = SYNTAX.matcher(template);
    if (!parts.matches() || (parts.group(4).isEmpty() && parts.group(5) == null)) {
      throw DatabaseException.createUnsupported("the number template \"" + template + "\"");
    }
    isPadded = parts.group(1) == null;
    prefix = parts.group(2).replace("\"", "");
    hasLeadingSign = parts.group(3) != null;
    integerPositions = parts.group(4).replaceAll("[gG]", ",");
    fractionPositions = parts.group(5);
    trailingSign = Objects.requireNonNullElse(parts.group(6), "").toUpperCase(Locale.ROOT);
    suffix = parts.group(7).replace("\"", "");
  }

  String format(BigDecimal value) {
    int scale = fractionPositions == null ? 0 : fractionPositions.length();
    BigDecimal rounded = value.setScale(scale, RoundingMode.HALF_UP);
    String digits = rounded.abs().unscaledValue().toString();
    digits = "0".repeat(Math.max(0, scale - digits.length())) + digits;
    String integerDigits = digits.substring(0, digits.length() - scale);
    String number = formatInteger(integerDigits);
    if (number == null) {
      number =
          integerPositions.replaceAll("\\d", "#")
              + (fractionPositions == null ? "" : "." + "#".repeat(scale));
    } else if (fractionPositions != null) {
      int length = scale;
      while (!isPadded
          && length > fractionPositions.lastIndexOf('0') + 1
          && digits.charAt(integerDigits.length() + length - 1) == '0') {
        length--;
      }
      number +=
          (number.isBlank() && length == 0 && !isPadded ? "0." : ".")
              + digits.substring(integerDigits.length(), integerDigits.length() + length);
    }
    return prefix + addSign(number, rounded.signum() < 0) + suffix;
  }

  /** Fills the integer positions from the right, or returns null if there are too few. */
  private @Nullable String formatInteger(String digits) {
    char[] result = integerPositions.toCharArray();
    int firstZeroIndex = integerPositions.indexOf('0');
    int digitCount = digits.length();
    for (int index = result.length - 1; index >= 0; index--) {
      if (digitCount == 0 && (firstZeroIndex < 0 || index < firstZeroIndex)) {
        result[index] = ' ';
      } else if (result[index] != ',') {
        result[index] = digitCount > 0 ? digits.charAt(--digitCount) : '0';
      }
    }
    return digitCount > 0 ? null : new String(result);
  }

  private String addSign(String number, boolean isNegative) {
    String text = number.stripLeading();
    boolean isAlwaysShown = hasLeadingSign || trailingSign.equals("S");
    String sign = isNegative ? "-" : isAlwaysShown ? "+" : isPadded ? " " : "";
    String padding = isPadded ? " ".repeat(number.length() - text.length()) : "";
    return padding + (trailingSign.isEmpty() ? sign + text : text + sign);
  }
}
