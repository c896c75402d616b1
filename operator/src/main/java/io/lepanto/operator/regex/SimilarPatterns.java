package io.lepanto.operator.regex;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import java.util.Iterator;
import java.util.List;

/** Translates the patterns of SIMILAR TO into regular expressions. */
public final class SimilarPatterns {
  /** What the two escaped quotes become. The part before them is lazy, and the middle is greedy. */
  private static final List<String> SEPARATORS = List.of("){1,1}?(", "){1,1}(?:");

  private SimilarPatterns() {}

  /** Translates {@code pattern}, whose {@code escape} is one character or empty. */
  public static String convertPattern(String pattern, String escape) {
    StringBuilder result = new StringBuilder("^(?:");
    Iterator<String> separators = SEPARATORS.iterator();
    int[] characters = pattern.codePoints().toArray();
    int bracketDepth = 0;
    int firstMemberIndex = 0;
    for (int index = 0; index < characters.length; index++) {
      String next = Character.toString(characters[index]);
      if (next.equals(escape)) {
        if (++index < characters.length) {
          boolean isSeparator = characters[index] == '"' && bracketDepth == 0;
          result.append(
              isSeparator
                  ? takeSeparator(separators)
                  : "\\" + Character.toString(characters[index]));
        }
        continue;
      }
      result.append(bracketDepth > 0 && !next.equals("\\") ? next : convertCharacter(next));
      if (next.equals("[") && bracketDepth++ == 0) {
        firstMemberIndex =
            index + (index + 1 < characters.length && characters[index + 1] == '^' ? 2 : 1);
      } else if (next.equals("]") && bracketDepth > 0 && index > firstMemberIndex) {
        bracketDepth--;
      }
    }
    return result.append(")$").toString();
  }

  private static String convertCharacter(String character) {
    return switch (character) {
      case "%" -> ".*";
      case "_" -> ".";
      case "(" -> "(?:";
      case "\\", ".", "^", "$" -> "\\" + character;
      default -> character;
    };
  }

  private static String takeSeparator(Iterator<String> separators) {
    if (!separators.hasNext()) {
      throw new DatabaseException(
          SqlState.INVALID_USE_OF_ESCAPE_CHARACTER,
          "a SQL regular expression has more than two escaped double quotes");
    }
    return separators.next();
  }
}
