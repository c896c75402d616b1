package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;

/** Writes one number by a template. Each digit and the point of the template is a position. */
final class NumberTemplateWriter {
  private final NumberTemplate template;
  private final String digits;
  private final boolean isNegative;
  private final boolean isFillMode;
  private final String padding;
  private final StringBuilder result = new StringBuilder();

  /** The position of the first character of {@code digits}. */
  private final int firstPosition;

  private final int lastPosition;

  /** The index in {@code digits} after which fill mode drops zeros. */
  private final int lastShownIndex;

  private final boolean hasBrackets;
  private final boolean hasTrailingSign;
  private boolean isSignPending;
  private boolean followsDigit;
  private int position;

  /** Takes the magnitude as {@code digits}, which fit the template and have {@code scale}. */
  NumberTemplateWriter(NumberTemplate template, String digits, boolean isNegative, int scale) {
    this.template = template;
    this.digits = digits;
    this.isNegative = isNegative;
    isFillMode = template.hasKeyword("FM");
    padding = isFillMode ? "" : " ";
    firstPosition = template.integerCount - (digits + ".").indexOf('.');
    lastPosition = template.integerCount + scale - (template.hasKeyword(".") ? 0 : 1);
    hasBrackets = template.hasKeyword("PR") && (isNegative || !isFillMode);
    hasTrailingSign = template.hasKeyword("S") && template.signPosition == template.integerCount;
    isSignPending = !hasTrailingSign && !template.hasKeyword("MI") && !template.hasKeyword("SG");
    lastShownIndex = findLastShownIndex();
  }

  String formatTokens() {
    for (NumberTemplate.Token token : template.tokens) {
      switch (token.keyword()) {
        case "0", "9", "." -> {
          // As in PostgreSQL, the output ends at a position for which the number has no character.
          boolean showsZero = token.keyword().equals("0");
          if (position - firstPosition >= digits.length()
              && (showsZero || lastShownIndex >= digits.length())) {
            return result.toString();
          }
          writePosition(showsZero);
        }
        case ",", "G" -> result.append(followsDigit ? "," : padding);
        case "MI" -> result.append(isNegative ? "-" : padding);
        case "PL" -> result.append(isNegative ? padding : "+");
        case "SG" -> result.append(getSign());
        case "L" -> result.append(' ');
        case "TH" -> writeOrdinalSuffix(token.text());
        case "" -> result.append(token.text());
        default -> {}
      }
    }
    return result.toString();
  }

  private int findLastShownIndex() {
    if (!isFillMode || !template.hasKeyword(".") || !digits.contains(".")) {
      return Integer.MAX_VALUE;
    }
    int index = digits.length() - 1;
    while (digits.charAt(index) == '0' && index > template.zeroEndCount - firstPosition) {
      index--;
    }
    return index;
  }

  private String getSign() {
    return isNegative ? "-" : "+";
  }

  private void writeOrdinalSuffix(String spelling) {
    if (!isNegative && !template.hasKeyword(".") && !digits.startsWith("#")) {
      if (!Character.isDigit(digits.charAt(0))) {
        throw new DatabaseException(
            SqlState.INVALID_TEXT_REPRESENTATION, "\"" + digits + "\" has no ordinal suffix");
      }
      result.append(DateTimeTemplate.getOrdinalSuffix(digits, spelling));
    }
  }

  private void writePosition(boolean showsZero) {
    int index = position - firstPosition;
    boolean hasEmptyFraction = lastShownIndex == digits.indexOf('.');
    // The zero of 0.5 is blank unless the template has a 0 before the point.
    boolean isBlankZero =
        index == 0 && digits.startsWith("0.") && template.firstZeroPosition > position;
    if (isSignPending
        && (index >= 0 || position == template.firstZeroPosition)
        && (!isBlankZero || hasEmptyFraction)) {
      isSignPending = false;
      String negativeSign = hasBrackets ? "<" : "-";
      result.append(template.hasKeyword("S") ? getSign() : isNegative ? negativeSign : padding);
    }
    String text;
    if (index < 0) {
      text = position >= template.firstZeroPosition ? "0" : padding;
    } else if (isBlankZero) {
      text = hasEmptyFraction ? "0" : padding;
    } else {
      text = index > lastShownIndex && !showsZero ? "" : digits.substring(index, index + 1);
    }
    result.append(text);
    followsDigit = !text.isBlank() && !text.equals(".") && !isBlankZero;
    boolean precedesLastShown = Math.max(0, index + 1) == lastShownIndex;
    if (position++ == lastPosition && !precedesLastShown) {
      result.append(hasTrailingSign ? getSign() : !hasBrackets ? "" : isNegative ? ">" : " ");
    }
  }
}
