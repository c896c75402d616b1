package io.lepanto.operator.regex;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.WorkMeter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Reads the options, characters, escapes and bracket expressions of a pattern. */
final class PatternScanner {
  static final int END = -1;

  boolean ignoresCase;
  boolean isLiteral;
  boolean anchorsAtNewline;
  int index;

  private final String pattern;
  private boolean isExpanded;
  private boolean stopsAtNewline;

  /** Applies {@code flags}, and then the options at the start of {@code pattern}. */
  PatternScanner(String pattern, String flags) {
    this.pattern = pattern;
    flags.codePoints().forEach(flag -> applyOption(flag, SqlState.INVALID_PARAMETER_VALUE));
    if (isLiteral || acceptText("***=")) {
      isLiteral = true;
      return;
    }
    acceptText("***:");
    if (pattern.startsWith("(?", index) && Character.isLetter(peekCharacter(2))) {
      for (index += 2; !acceptText(")"); ) {
        applyOption(readCharacter("invalid embedded option"), SqlState.INVALID_REGULAR_EXPRESSION);
      }
    }
  }

  static DatabaseException createError(String problem) {
    return new DatabaseException(
        SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + problem);
  }

  private void applyOption(int option, SqlState invalidState) {
    switch (option) {
      case 'i', 'c' -> ignoresCase = option == 'i';
      case 'x', 't' -> isExpanded = option == 'x';
      case 'q' -> isLiteral = true;
      case 'm', 'n', 'p', 'w', 's' -> {
        stopsAtNewline = option != 's' && option != 'w';
        anchorsAtNewline = option != 's' && option != 'p';
      }
      case 'b', 'e' ->
          throw DatabaseException.createUnsupported(
              "regular expression option \"%c\"".formatted(option));
      default ->
          throw new DatabaseException(
              invalidState, "invalid regular expression option: \"%c\"".formatted(option));
    }
  }

  int peekCharacter(int distance) {
    return index + distance < pattern.length() ? pattern.codePointAt(index + distance) : END;
  }

  /** Returns the next character, or at the end fails with {@code problem}. */
  int readCharacter(String problem) {
    int character = peekCharacter(0);
    if (character == END) {
      throw createError(problem);
    }
    index += Character.charCount(character);
    return character;
  }

  boolean acceptText(String text) {
    boolean isNext = pattern.startsWith(text, index);
    index += isNext ? text.length() : 0;
    return isNext;
  }

  /** Skips comments, and white space in expanded syntax. Returns the character after them. */
  int peekToken() {
    while (true) {
      if (acceptText("(?#")) {
        skipPast(')');
      } else if (isExpanded && acceptText("#")) {
        skipPast('\n');
      } else if (isExpanded && CharacterClasses.isSpace(peekCharacter(0))) {
        index++;
      } else {
        return peekCharacter(0);
      }
    }
  }

  private void skipPast(char terminator) {
    int terminatorIndex = pattern.indexOf(terminator, index);
    index = terminatorIndex < 0 ? pattern.length() : terminatorIndex + 1;
  }

  int readNumber(int radix, int minDigitCount, int maxDigitCount) {
    int start = index;
    long value = 0;
    while (index - start < maxDigitCount
        && peekCharacter(0) < 0x80
        && Character.digit(peekCharacter(0), radix) >= 0) {
      value =
          Math.min(
              Integer.MAX_VALUE, value * radix + Character.digit(pattern.charAt(index++), radix));
    }
    if (index - start < minDigitCount || value == Integer.MAX_VALUE) {
      throw createError("invalid number at index " + start);
    }
    return (int) value;
  }

  /** Reads the rest of an escape that denotes one character. */
  int readCharacterEscape() {
    if (CharacterClasses.isDigit(peekCharacter(0))) {
      return readNumber(8, 1, peekCharacter(0) < '4' ? 3 : 2);
    }
    String problem = "invalid escape \\ sequence";
    int letter = readCharacter(problem);
    return switch (letter) {
      case 'a', 'b', 't', 'n', 'v', 'f', 'r' -> 7 + "abtnvfr".indexOf(letter);
      case 'B' -> '\\';
      case 'c' -> readCharacter(problem) & 0x1f;
      case 'e' -> 0x1b;
      case 'u' -> readNumber(16, 4, 4);
      case 'U' -> readNumber(16, 8, 8);
      case 'x' -> readNumber(16, 1, Integer.MAX_VALUE);
      default -> {
        if (letter < 0x80 && Character.isLetter(letter)) {
          throw createError(problem);
        }
        yield letter;
      }
    };
  }

  IntPredicate createRange(int first, int last) {
    IntPredicate members = character -> character >= first && character <= last;
    if (!ignoresCase) {
      return members;
    } else if (first == last) {
      return character ->
          character == Character.toLowerCase(first) || character == Character.toUpperCase(first);
    }
    return members.or(
        character ->
            members.test(Character.toLowerCase(character))
                || members.test(Character.toUpperCase(character)));
  }

  IntPredicate createComplement(IntPredicate members) {
    return character -> !members.test(character) && !(stopsAtNewline && character == '\n');
  }

  /** Reads the rest of a bracket expression. */
  IntPredicate readBrackets() {
    boolean isNegated = acceptText("^");
    List<IntPredicate> items = new ArrayList<>();
    do {
      if (!items.isEmpty() && isAtRangeHyphen()) {
        throw createError("invalid character range");
      }
      items.add(readBracketItem());
    } while (!acceptText("]"));
    IntPredicate members =
        character -> {
          WorkMeter.addWork(items.size());
          return items.stream().anyMatch(item -> item.test(character));
        };
    return isNegated ? createComplement(members) : members;
  }

  private boolean isAtRangeHyphen() {
    return peekCharacter(0) == '-' && peekCharacter(1) != ']';
  }

  private IntPredicate readBracketItem() {
    IntPredicate namedClass = readClass();
    if (namedClass != null) {
      return namedClass;
    }
    int first = readBracketCharacter();
    int last = first;
    if (isAtRangeHyphen()) {
      index++;
      last = readClass() == null ? readBracketCharacter() : END;
    }
    if (last < first) {
      throw createError("invalid character range");
    }
    return createRange(first, last);
  }

  private @Nullable IntPredicate readClass() {
    if (acceptText("[=")) {
      int character = readCollatingElement("=]");
      return createRange(character, character);
    } else if (acceptText("[:")) {
      String name = readUntil(":]");
      IntPredicate members =
          CharacterClasses.findClass(ignoresCase && name.matches("lower|upper") ? "alpha" : name);
      if (members == null) {
        throw createError("invalid character class");
      }
      return members;
    }
    IntPredicate shorthand =
        peekCharacter(0) == '\\' ? CharacterClasses.findShorthand(peekCharacter(1)) : null;
    index += shorthand == null ? 0 : 2;
    return shorthand;
  }

  private int readBracketCharacter() {
    if (acceptText("[.")) {
      return readCollatingElement(".]");
    }
    return acceptText("\\") ? readCharacterEscape() : readCharacter("brackets [] not balanced");
  }

  private int readCollatingElement(String terminator) {
    String name = readUntil(terminator);
    if (name.codePointCount(0, name.length()) != 1) {
      throw DatabaseException.createUnsupported("the collating element \"" + name + "\"");
    }
    return name.codePointAt(0);
  }

  private String readUntil(String terminator) {
    int end = pattern.indexOf(terminator, index);
    if (end < 0) {
      throw createError("brackets [] not balanced");
    }
    String text = pattern.substring(index, end);
    index = end + terminator.length();
    return text;
  }
}
