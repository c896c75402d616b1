package io.lepanto.common.format;

import java.math.BigInteger;
import java.util.regex.Pattern;

/** The numbers with a radix prefix or with underscores, such as {@code 0xFF} and {@code 1_000}. */
public final class NumberSyntax {
  /** Matches these and plain decimal numbers, without a sign. */
  public static final Pattern UNSIGNED_NUMBER =
      Pattern.compile(
          "0x(?:_?[\\da-f])++|0o(?:_?[0-7])++|0b(?:_?[01])++|(?:#(?:\\.(?:#)?)?|\\.#)(?:e[+-]?#)?"
              .replace("#", "\\d(?:_?\\d)*+"),
          Pattern.CASE_INSENSITIVE);

  private static final int MAX_TEXT_LENGTH = 1000;

  private NumberSyntax() {}

  /** Returns such a number in plain decimal notation, and any other {@code text} unchanged. */
  public static String convertToDecimal(String text) {
    int signLength = text.startsWith("-") || text.startsWith("+") ? 1 : 0;
    if (text.length() > MAX_TEXT_LENGTH
        || !UNSIGNED_NUMBER.matcher(text.substring(signLength)).matches()) {
      return text;
    }
    String digits = text.substring(signLength).replace("_", "");
    int radix =
        switch (digits.length() > 2 ? Character.toLowerCase(digits.charAt(1)) : ' ') {
          case 'x' -> 16;
          case 'o' -> 8;
          case 'b' -> 2;
          default -> 10;
        };
    return text.substring(0, signLength)
        + (radix == 10 ? digits : new BigInteger(digits.substring(2), radix));
  }
}
