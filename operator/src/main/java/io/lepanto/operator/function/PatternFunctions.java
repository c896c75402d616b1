package io.lepanto.operator.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.Utf8;
import io.lepanto.operator.regex.SimilarPatterns;
import java.util.List;

/** The operators of LIKE, SIMILAR TO and regular expressions. */
final class PatternFunctions {
  private PatternFunctions() {}

  static void define(Definitions functions) {

    for (boolean isNegated : new boolean[] {false, true}) {
      String prefix = isNegated ? "!" : "";
      functions.defineCostlyKernel(
          prefix + "~~(text, text) bool", call -> new LikeKernel(call, isNegated));
      functions.defineLong(
          prefix + "~~*(text, text) bool", call -> matchesIgnoringCase(call) == isNegated ? 0 : 1);
      functions.defineCostlyKernel(
          prefix + "~(text, text) bool",
          call -> RegexFunctions.createMatchKernel(call, "", isNegated));
      functions.defineCostlyKernel(
          prefix + "~*(text, text) bool",
          call -> RegexFunctions.createMatchKernel(call, "i", isNegated));
    }
    for (String arguments : List.of("(text) text", "(text, text) text")) {
      functions.define(
          "similar_to_escape" + arguments,
          call -> convertSimilarPattern(call.getText(0), call.getText(1, "\\")));
    }
    functions.define(
        "like_escape(text, text) text",
        call -> replaceEscape(call.getText(0), checkEscape(call.getText(1))));
  }

  static String convertSimilarPattern(String pattern, String escape) {
    return SimilarPatterns.convertPattern(pattern, checkEscape(escape));
  }

  private static boolean matchesIgnoringCase(Arguments call) {
    byte[] text = call.getBytes(0);
    if (Utf8.isAscii(text, 0, text.length)) {
      Utf8.invertAsciiCase(text, 0, text.length, 'A');
    } else {
      text = StringFunctions.convertToLowerCase(call.getText(0)).getBytes(UTF_8);
    }
    return call.getParsed(
            1, pattern -> new LikePattern(StringFunctions.convertToLowerCase(pattern)))
        .matches(text, 0, text.length);
  }

  private static String checkEscape(String escape) {
    if (escape.codePointCount(0, escape.length()) > 1) {
      throw new DatabaseException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid escape string")
          .withField(ErrorField.HINT, "Escape string must be empty or one character.");
    }
    return escape;
  }

  /** Rewrites {@code pattern} so that its escape character is the backslash. */
  private static String replaceEscape(String pattern, String escape) {
    int escapeCharacter = escape.isEmpty() ? -1 : escape.codePointAt(0);
    StringBuilder result = new StringBuilder();
    boolean isEscaped = false;
    for (int character : pattern.codePoints().toArray()) {
      boolean isEscape = !isEscaped && character == escapeCharacter;
      if (isEscape || (!isEscaped && character == '\\')) {
        result.append('\\');
      }
      if (!isEscape) {
        result.appendCodePoint(character);
      }
      isEscaped = isEscape;
    }
    return result.toString();
  }
}
