package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeKind;
import io.lepanto.common.vector.LongVector;
import io.lepanto.operator.regex.RegexSearch;
import io.lepanto.operator.regex.RegularExpression;
import io.lepanto.sql.plan.Expression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The functions whose first two arguments are a text and a regular expression. */
final class RegexFunctions {
  /** A shorter result is built in about the time that reporting it would take. */
  private static final int MAX_UNMETERED_LENGTH = 1024;

  private RegexFunctions() {}

  static void define(Definitions functions) {
    functions.define(
        "substring(text, text) text", call -> findSubstring(call, compilePattern(call, "")));
    functions.define(
        "substring(text, text, text) text",
        call ->
            findSubstring(
                call,
                getCachedPattern(
                    call,
                    call.getText(2),
                    escape ->
                        new RegularExpression(
                            PatternFunctions.convertSimilarPattern(call.getText(1), escape), ""))));
    defineOverloads(
        functions,
        "regexp_like",
        "text",
        "bool",
        call -> matches(call, getSingleMatchFlags(call, 2)));
    defineOverloads(functions, "regexp_match", "text", "text[]", RegexFunctions::listGroups);
    defineOverloads(
        functions, "regexp_split_to_array", "text", "text[]", RegexFunctions::splitText);
    defineOverloads(functions, "regexp_count", "int4 text", "int4", RegexFunctions::countMatches);
    defineOverloads(
        functions,
        "regexp_instr",
        "int4 int4 int4 text int4",
        "int4",
        RegexFunctions::findPosition);
    defineOverloads(
        functions,
        "regexp_substr",
        "int4 int4 text int4",
        "text",
        call -> {
          RegexSearch search =
              startSearch(call, getSingleMatchFlags(call, 4), getParameter(call, 2, "start", 1));
          int group = getGroup(call, 5, search);
          return skipMatches(search, getParameter(call, 3, "n", 1)) ? search.getText(group) : null;
        });
    for (String optional : List.of("", ", text", ", int4", ", int4, int4", ", int4, int4, text")) {
      functions.define(
          "regexp_replace(text, text, text%s) text".formatted(optional),
          RegexFunctions::replaceMatches);
    }
  }

  /** Defines a function with each prefix of {@code optionalTypes} after its two texts. */
  private static void defineOverloads(
      Definitions functions,
      String name,
      String optionalTypes,
      String resultType,
      RowKernel.RowFunction function) {
    List<String> types = List.of(("text text " + optionalTypes).split(" ", -1));
    for (int count = 2; count <= types.size(); count++) {
      functions.define(
          "%s(%s) %s".formatted(name, String.join(", ", types.subList(0, count)), resultType),
          function);
    }
  }

  static boolean matches(Arguments call, String flags) {
    return matches(call, compilePattern(call, flags));
  }

  private static boolean matches(Arguments call, RegularExpression pattern) {
    byte[] literal = pattern.getLiteral();
    if (literal != null) {
      return ByteSearch.findBytes(
              call.readData(0), call.getStart(0), call.getEnd(0), literal, 0, literal.length)
          >= 0;
    }
    return pattern.canScanBytes()
        ? pattern.occursIn(call.readData(0), call.getStart(0), call.getEnd(0))
        : pattern.occursIn(call.getText(0));
  }

  /** Returns the loop of a match operator, which looks up a constant pattern once for a batch. */
  static Kernel createMatchKernel(Expression.Call expression, String flags, boolean isNegated) {
    Arguments call = new Arguments(List.of(DataType.TEXT, DataType.TEXT));
    boolean isPatternInvariant = Arguments.isInvariant(expression.arguments().getLast());
    return (vectors, result, context) -> {
      call.bindVectors(vectors, context);
      long[] outcomes = ((LongVector) result).getValues();
      RegularExpression pattern = null;
      for (int row = 0; row < result.getSize(); row++) {
        call.setRow(row);
        pattern = pattern != null && isPatternInvariant ? pattern : compilePattern(call, flags);
        outcomes[row] = matches(call, pattern) == isNegated ? 0 : 1;
      }
      call.reportWork();
      AllocationMeter.releaseTemporaryBytes();
    };
  }

  private static RegularExpression compilePattern(Arguments call, String flags) {
    return getCachedPattern(call, flags, _ -> new RegularExpression(call.getText(1), flags));
  }

  /** Returns the previous row's expression if it had the same pattern and {@code options}. */
  private static RegularExpression getCachedPattern(
      Arguments call, String options, Function<String, RegularExpression> compiler) {
    Map<String, RegularExpression> cache = call.getParsed(1, _ -> new HashMap<>());
    RegularExpression pattern = cache.get(options);
    if (pattern != null) {
      return pattern;
    }
    cache.clear();
    return cache.computeIfAbsent(options, compiler);
  }

  /** Starts a search at the one-based character {@code position}. */
  private static RegexSearch startSearch(Arguments call, String flags, int position) {
    String text = call.getText(0);
    boolean isBeyondEnd = position - 1 > text.codePointCount(0, text.length());
    return compilePattern(call, flags)
        .startSearch(
            text, isBeyondEnd ? text.length() + 1 : text.offsetByCodePoints(0, position - 1));
  }

  private static String getSingleMatchFlags(Arguments call, int index) {
    String flags = call.getText(index, "");
    if (flags.contains("g")) {
      throw new DatabaseException(
          SqlState.INVALID_PARAMETER_VALUE, "this function does not support the \"global\" option");
    }
    return flags;
  }

  /** Returns an optional integer argument, whose default is its minimum. */
  private static int getParameter(Arguments call, int index, String name, int minimum) {
    boolean isGiven = index < call.getCount() && call.getType(index).kind() == TypeKind.INTEGER;
    int value = isGiven ? call.getInt(index) : minimum;
    checkParameter(value >= minimum, name, value);
    return value;
  }

  private static void checkParameter(boolean isValid, String name, int value) {
    if (!isValid) {
      throw new DatabaseException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value for parameter \"%s\": %d".formatted(name, value));
    }
  }

  /** Returns the requested group. In a pattern without groups, the first is the whole match. */
  private static int getGroup(Arguments call, int index, RegexSearch search) {
    int group = getParameter(call, index, "subexpr", 0);
    return group == 1 ? Math.min(1, search.getGroupCount()) : group;
  }

  private static boolean skipMatches(RegexSearch search, int matchCount) {
    int foundCount = 0;
    while (foundCount < matchCount && search.findNext()) {
      foundCount++;
    }
    return foundCount == matchCount;
  }

  private static @Nullable String findSubstring(Arguments call, RegularExpression pattern) {
    RegexSearch search = pattern.startSearch(call.getText(0), 0);
    return search.findNext() ? search.getText(Math.min(1, search.getGroupCount())) : null;
  }

  private static int findPosition(Arguments call) {
    int endOption = getParameter(call, 4, "endoption", 0);
    checkParameter(endOption <= 1, "endoption", endOption);
    RegexSearch search =
        startSearch(call, getSingleMatchFlags(call, 5), getParameter(call, 2, "start", 1));
    int group = getGroup(call, 6, search);
    if (!skipMatches(search, getParameter(call, 3, "n", 1)) || search.getText(group) == null) {
      return 0;
    }
    return 1
        + call.getText(0)
            .codePointCount(0, endOption == 0 ? search.getStart(group) : search.getEnd(group));
  }

  private static int countMatches(Arguments call) {
    RegexSearch search =
        startSearch(call, getSingleMatchFlags(call, 3), getParameter(call, 2, "start", 1));
    int count = 0;
    while (search.findNext()) {
      count++;
    }
    return count;
  }

  private static @Nullable List<?> listGroups(Arguments call) {
    RegexSearch search = startSearch(call, getSingleMatchFlags(call, 2), 1);
    return search.findNext()
        ? IntStream.rangeClosed(Math.min(1, search.getGroupCount()), search.getGroupCount())
            .mapToObj(search::getText)
            .toList()
        : null;
  }

  /** Splits at each match, except an empty one at either end or right after another match. */
  private static List<String> splitText(Arguments call) {
    String text = call.getText(0);
    RegexSearch search = startSearch(call, getSingleMatchFlags(call, 2), 1);
    List<String> parts = new ArrayList<>();
    int start = 0;
    while (search.findNext()) {
      if (search.getStart(0) < text.length() && search.getEnd(0) > start) {
        StringFunctions.addPart(parts, text.substring(start, search.getStart(0)));
        start = search.getEnd(0);
      }
    }
    parts.add(text.substring(start));
    return parts;
  }

  private static String replaceMatches(Arguments call) {
    String text = call.getText(0);
    String replacement = call.getText(2);
    int lastIndex = call.getCount() - 1;
    String flags =
        lastIndex > 2 && call.getType(lastIndex).kind() != TypeKind.INTEGER
            ? call.getText(lastIndex)
            : "";
    int defaultOccurrence = flags.contains("g") ? 0 : 1;
    int occurrence = call.getCount() > 4 ? getParameter(call, 4, "n", 0) : defaultOccurrence;
    RegexSearch search =
        startSearch(call, flags.replace("g", ""), getParameter(call, 3, "start", 1));
    StringBuilder result = new StringBuilder(text.length());
    int start = 0;
    for (boolean isFound = skipMatches(search, Math.max(1, occurrence));
        isFound;
        isFound = occurrence == 0 && search.findNext()) {
      result.append(text, start, search.getStart(0));
      call.addWork(replacement.length());
      appendReplacement(replacement, search, result);
      start = search.getEnd(0);
    }
    return result.append(text, start, text.length()).toString();
  }

  /** Expands a backslash that precedes a group number, an ampersand or another backslash. */
  private static void appendReplacement(
      String replacement, RegexSearch search, StringBuilder result) {
    for (int index = 0; index < replacement.length(); index++) {
      char next = replacement.charAt(index);
      int group =
          next == '\\' && index + 1 < replacement.length()
              ? "&123456789".indexOf(replacement.charAt(index + 1))
              : -1;
      if (group < 0) {
        result.append(next);
      } else {
        result.append(Objects.requireNonNullElse(search.getText(group), ""));
      }
      if (group >= 0 || replacement.startsWith("\\\\", index)) {
        index++;
      }
      if (result.length() > MAX_UNMETERED_LENGTH) {
        RowKernel.checkLength(result.length());
      }
    }
  }
}
