package io.lepanto.sql.parser;

import io.lepanto.sql.parser.Token.Kind;
import java.util.List;
import java.util.Locale;

/**
 * The text of one statement, fit for a log. It has no comments, which could push the statement
 * beyond the length limit, and long constants are abbreviated.
 *
 * @param redactedText the text without its strings
 * @param isSecret whether a keyword or name mentions a password. The text then has no string.
 */
public record StatementSummary(String text, String redactedText, boolean isSecret) {
  public static final StatementSummary EMPTY = new StatementSummary("", "", false);
  public static final String REDACTED = "<redacted>";
  public static final int MAX_VALUE_LENGTH = 256;
  private static final int MAX_TEXT_LENGTH = 8192;

  static StatementSummary summarizeTokens(String source, List<Token> tokens) {
    boolean isSecret = tokens.stream().anyMatch(StatementSummary::mentionsPassword);
    String text = formatTokens(source, tokens, isSecret);
    boolean hasStrings =
        !isSecret && tokens.stream().anyMatch(token -> token.kind() == Kind.STRING);
    return new StatementSummary(
        text, hasStrings ? formatTokens(source, tokens, true) : text, isSecret);
  }

  /** Returns whether a keyword or a column's name stands for a password. */
  public static boolean isPasswordName(String name) {
    return name.toLowerCase(Locale.ROOT).contains("passw");
  }

  private static String formatTokens(String source, List<Token> tokens, boolean isSecret) {
    StringBuilder text = new StringBuilder();
    int previousEnd = tokens.getFirst().startIndex();
    for (Token token : tokens) {
      if (text.length() >= MAX_TEXT_LENGTH) {
        text.append(" ...");
        break;
      }
      text.append(token.startIndex() > previousEnd ? " " : "");
      previousEnd = token.endIndex();
      int end = Math.min(token.endIndex(), token.startIndex() + MAX_VALUE_LENGTH);
      if (isSecret && token.kind() == Kind.STRING) {
        text.append(REDACTED);
      } else {
        text.append(source, token.startIndex(), end).append(end < token.endIndex() ? "..." : "");
      }
    }
    return text.toString();
  }

  private static boolean mentionsPassword(Token token) {
    return token.kind() != Kind.STRING && isPasswordName(token.value());
  }
}
