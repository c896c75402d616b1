package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.jspecify.annotations.Nullable;

/**
 * A POSIX regular expression, translated for {@link Pattern}. That engine backtracks, so the work
 * for one text is limited, and of several alternatives it takes the first match, not the longest.
 */
final class RegularExpression {
  /** Computes a function's result from a matcher. */
  @FunctionalInterface
  interface Search {
    @Nullable Object apply(Matcher match);
  }

  private static final int BASE_STEP_LIMIT = 1_000_000;
  private static final int STEP_LIMIT_PER_CHARACTER = 100;

  private static final Pattern CHARACTER_CLASS =
      Pattern.compile(
          "\\[:(alnum|alpha|blank|cntrl|digit|graph|lower|print|punct|space|upper|xdigit):]");

  private final String source;
  private final Map<String, Pattern> patternsByFlags = new HashMap<>();

  RegularExpression(String source) {
    this.source = source;
  }

  /** Translates a SIMILAR TO pattern, whose {@code escape} is one character or empty. */
  static String convertSimilarPattern(String pattern, String escape) {
    StringBuilder result = new StringBuilder("^(?:");
    boolean isInBrackets = false;
    for (int index = 0; index < pattern.length(); index++) {
      char next = pattern.charAt(index);
      if (!escape.isEmpty() && next == escape.charAt(0)) {
        result.append(++index < pattern.length() ? "\\" + pattern.charAt(index) : "");
        continue;
      }
      isInBrackets = next == '[' || (isInBrackets && next != ']');
      result.append(
          switch (isInBrackets && next != '\\' ? '[' : next) {
            case '%' -> ".*";
            case '_' -> ".";
            case '(' -> "(?:";
            case '\\', '.', '^', '$' -> "\\" + next;
            default -> String.valueOf(next);
          });
    }
    return result.append(")$").toString();
  }

  /** Applies {@code search} to a matcher on {@code text}, with PostgreSQL's {@code flags}. */
  @Nullable Object search(String text, String flags, Search search) {
    try {
      return search.apply(
          patternsByFlags.computeIfAbsent(flags, this::compile).matcher(new MeteredText(text)));
    } catch (StackOverflowError _) {
      throw createComplexityError();
    }
  }

  private Pattern compile(String flags) {
    boolean ignoresCase = false;
    boolean isMultiline = false;
    for (int index = 0; index < flags.length(); index++) {
      char flag = flags.charAt(index);
      switch (flag) {
        case 'i', 'c' -> ignoresCase = flag == 'i';
        case 'n', 'm', 's' -> isMultiline = flag != 's';
        case 'g' -> {}
        default ->
            throw DatabaseException.createUnsupported("regular expression option \"" + flag + "\"");
      }
    }
    try {
      return Pattern.compile(
          translate(isMultiline),
          Pattern.UNICODE_CHARACTER_CLASS
              | Pattern.UNIX_LINES
              | (isMultiline ? Pattern.MULTILINE : Pattern.DOTALL)
              | (ignoresCase ? Pattern.CASE_INSENSITIVE : 0));
    } catch (PatternSyntaxException failure) {
      throw new DatabaseException(
          SqlState.INVALID_REGULAR_EXPRESSION,
          "invalid regular expression: " + failure.getDescription());
    }
  }

  private String translate(boolean isMultiline) {
    StringBuilder result = new StringBuilder();
    Matcher characterClass = CHARACTER_CLASS.matcher(source);
    int firstMemberIndex = -1;
    for (int index = 0; index < source.length(); index++) {
      char next = source.charAt(index);
      if (next == '\\' && index + 1 < source.length()) {
        result.append(translateEscape(source.charAt(++index)));
      } else if (firstMemberIndex < 0) {
        if (next == '[') {
          firstMemberIndex = index + (source.startsWith("[^", index) ? 2 : 1);
        }
        boolean isLiteralBrace =
            next == '{'
                && !(index + 1 < source.length() && Character.isDigit(source.charAt(index + 1)));
        result.append(next == '$' && !isMultiline ? "\\z" : isLiteralBrace ? "\\{" : next);
      } else if (characterClass.region(index, source.length()).lookingAt()) {
        result.append("\\p{Is").append(characterClass.group(1)).append('}');
        index = characterClass.end() - 1;
      } else if (next == ']' && index > firstMemberIndex) {
        result.append(next);
        firstMemberIndex = -1;
      } else if (source.startsWith("[:", index) || source.startsWith("[=", index)) {
        throw new PatternSyntaxException("invalid character class", source, index);
      } else {
        result.append("[]&".indexOf(next) >= 0 ? "\\" : "").append(next);
      }
    }
    return result.toString();
  }

  private static String translateEscape(char escaped) {
    return switch (escaped) {
      case 'm' -> "\\b(?=\\w)";
      case 'M' -> "\\b(?<=\\w)";
      case 'y' -> "\\b";
      case 'Y' -> "\\B";
      case 'b' -> "\\x08";
      case 'B' -> "\\\\";
      case 'Z' -> "\\z";
      case 'v' -> "\\x0b";
      case 'd' -> "[0-9]";
      default -> "\\" + escaped;
    };
  }

  private static DatabaseException createComplexityError() {
    return new DatabaseException(
        SqlState.PROGRAM_LIMIT_EXCEEDED, "regular expression is too complex for this text");
  }

  /** A text that fails once the engine has read too many characters. */
  private static final class MeteredText implements CharSequence {
    private final String text;
    private long remainingSteps;

    MeteredText(String text) {
      this.text = text;
      remainingSteps = BASE_STEP_LIMIT + (long) STEP_LIMIT_PER_CHARACTER * text.length();
    }

    @Override
    public char charAt(int index) {
      if (--remainingSteps < 0) {
        throw createComplexityError();
      }
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.substring(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }
}
