package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The functions whose first two arguments are a text and a regular expression. */
final class RegexFunctions {
  private RegexFunctions() {}

  static void define(Definitions functions) {
    functions.define(
        "substring(text, text) text",
        call ->
            search(
                call,
                "",
                match -> match.find() ? match.group(Math.min(1, match.groupCount())) : null));
    functions.define(
        "regexp_substr(text, text) text",
        call -> search(call, "", match -> match.find() ? match.group() : null));
    functions.define(
        "regexp_count(text, text) int4",
        call -> search(call, "", match -> countMatches(call.getText(0), match)));
    for (String flags : List.of("", ", text")) {
      functions.define(
          "regexp_like(text, text%s) bool".formatted(flags),
          call -> matches(call, getSingleMatchFlags(call)));
      functions.define(
          "regexp_match(text, text%s) text[]".formatted(flags),
          call ->
              search(
                  call,
                  getSingleMatchFlags(call),
                  match -> match.find() ? listGroups(match) : null));
      functions.define(
          "regexp_split_to_array(text, text%s) text[]".formatted(flags),
          call -> search(call, getSingleMatchFlags(call), match -> split(call.getText(0), match)));
      functions.define(
          "regexp_replace(text, text, text%s) text".formatted(flags),
          call -> search(call, call.getText(3, ""), match -> replace(call, match)));
    }
  }

  static boolean matches(Arguments call, String flags) {
    return Boolean.TRUE.equals(search(call, flags, Matcher::find));
  }

  private static @Nullable Object search(
      Arguments call, String flags, RegularExpression.Search search) {
    return call.getParsed(1, RegularExpression::new).search(call.getText(0), flags, search);
  }

  private static String getSingleMatchFlags(Arguments call) {
    String flags = call.getText(2, "");
    if (flags.contains("g")) {
      throw new DatabaseException(
          SqlState.INVALID_PARAMETER_VALUE, "this function does not support the \"global\" option");
    }
    return flags;
  }

  /** Finds the next match, skipping an empty one between the halves of a surrogate pair. */
  private static boolean findNext(String text, Matcher match) {
    while (match.find()) {
      if (match.start() == text.length() || !Character.isLowSurrogate(text.charAt(match.start()))) {
        return true;
      }
    }
    return false;
  }

  private static int countMatches(String text, Matcher match) {
    int count = 0;
    while (findNext(text, match)) {
      count++;
    }
    return count;
  }

  private static List<?> listGroups(Matcher match) {
    return IntStream.rangeClosed(Math.min(1, match.groupCount()), match.groupCount())
        .mapToObj(match::group)
        .toList();
  }

  /** Splits at each match, except an empty one at either end or right after another match. */
  private static List<String> split(String text, Matcher match) {
    List<String> parts = new ArrayList<>();
    int start = 0;
    while (findNext(text, match)) {
      if (match.start() < text.length() && match.end() > start) {
        parts.add(text.substring(start, match.start()));
        start = match.end();
      }
    }
    parts.add(text.substring(start));
    return parts;
  }

  private static String replace(Arguments call, Matcher match) {
    String text = call.getText(0);
    String replacement = call.getText(2);
    boolean isGlobal = call.getText(3, "").contains("g");
    StringBuilder result = new StringBuilder();
    int start = 0;
    for (boolean isFound = match.find(); isFound; isFound = isGlobal && findNext(text, match)) {
      result.append(text, start, match.start());
      appendReplacement(replacement, match, result);
      start = match.end();
    }
    return result.append(text, start, text.length()).toString();
  }

  /** Expands a backslash that precedes a group number, an ampersand or another backslash. */
  private static void appendReplacement(String replacement, Matcher match, StringBuilder result) {
    for (int index = 0; index < replacement.length(); index++) {
      char next = replacement.charAt(index);
      int group =
          next == '\\' && index + 1 < replacement.length()
              ? "&123456789".indexOf(replacement.charAt(index + 1))
              : -1;
      if (group < 0) {
        result.append(next);
      } else if (group <= match.groupCount() && match.group(group) != null) {
        result.append(match.group(group));
      }
      if (group >= 0 || replacement.startsWith("\\\\", index)) {
        index++;
      }
      RowKernel.checkLength(result.length());
    }
  }
}
