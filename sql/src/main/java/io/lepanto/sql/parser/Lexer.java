package io.lepanto.sql.parser;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.format.NumberSyntax;
import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.sql.parser.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;

/** Splits SQL text into tokens by PostgreSQL's rules, with standard_conforming_strings on. */
final class Lexer {
  private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";
  private static final String NON_STANDARD_OPERATOR_CHARACTERS = "~!@#%^&|`?";
  private static final int MAX_QUOTED_SOURCE_LENGTH = 200;

  /** What a text needs as tokens and a syntax tree, and later as that tree and a plan. */
  private static final long BYTES_PER_TOKEN = 128;

  private static final long BYTES_PER_CHARACTER = 4;

  private final String text;
  private final List<Token> tokens = new ArrayList<>();
  private int index;
  private int tokenStartIndex;
  private int tokenPosition = 1;

  private Lexer(String text) {
    this.text = text;
  }

  /** Returns the tokens of {@code text}. The last one has the kind {@link Kind#END}. */
  static List<Token> readTokens(String text) {
    if (text.length() > SyntaxLimits.MAX_TEXT_LENGTH) {
      throw new DatabaseException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "SQL text is too long: length=%d, maxLength=%d"
              .formatted(text.length(), SyntaxLimits.MAX_TEXT_LENGTH));
    }
    AllocationMeter.reserveBytes(text, BYTES_PER_CHARACTER * text.length());
    Lexer lexer = new Lexer(text);
    for (lexer.skipToToken(); lexer.index < text.length(); lexer.skipToToken()) {
      lexer.readToken();
    }
    lexer.addToken(Kind.END, "");
    return lexer.tokens;
  }

  /** Returns a syntax error that quotes the source between the two indexes. */
  static DatabaseException createError(
      String message, String text, int startIndex, int endIndex, int position) {
    String source =
        text.substring(startIndex, Math.min(endIndex, startIndex + MAX_QUOTED_SOURCE_LENGTH));
    String location = source.isEmpty() ? " at end of input" : " at or near \"" + source + "\"";
    return new DatabaseException(SqlState.SYNTAX_ERROR, message + location).withPosition(position);
  }

  private DatabaseException createError(String message) {
    return createError(
        message, text, tokenStartIndex, Math.min(index, text.length()), tokenPosition);
  }

  private char peekCharacter(int distance) {
    return index + distance < text.length() ? text.charAt(index + distance) : '\0';
  }

  private void markTokenStart() {
    tokenPosition += text.codePointCount(tokenStartIndex, index);
    tokenStartIndex = index;
  }

  private void addToken(Kind kind, String value) {
    AllocationMeter.reserveBytes(text, BYTES_PER_TOKEN);
    WorkMeter.addWork(WorkMeter.TREE_NODE_UNITS);
    if (tokens.size() > SyntaxLimits.MAX_TOKEN_COUNT) {
      throw new DatabaseException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "SQL text has too many tokens: maxTokenCount=" + SyntaxLimits.MAX_TOKEN_COUNT);
    }
    tokens.add(new Token(kind, value, tokenStartIndex, index, tokenPosition));
  }

  private void skipToToken() {
    skipWhitespace();
    while (text.startsWith("/*", index)) {
      skipBlockComment();
      skipWhitespace();
    }
    markTokenStart();
  }

  /** Skips whitespace and line comments, and returns whether they contained a line break. */
  private boolean skipWhitespace() {
    boolean hasLineBreak = false;
    boolean isInComment = false;
    for (; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == '\n' || character == '\r') {
        hasLineBreak = true;
        isInComment = false;
      } else if (character == '-' && peekCharacter(1) == '-') {
        isInComment = true;
      } else if (!isInComment && character != ' ' && character != '\t' && character != '\f') {
        break;
      }
    }
    return hasLineBreak;
  }

  private void skipBlockComment() {
    markTokenStart();
    int depth = 0;
    do {
      if (index >= text.length()) {
        throw createError("unterminated /* comment");
      } else if (text.startsWith("/*", index)) {
        depth++;
        index += 2;
      } else if (text.startsWith("*/", index)) {
        depth--;
        index += 2;
      } else {
        index++;
      }
    } while (depth > 0);
  }

  private void readToken() {
    char first = peekCharacter(0);
    if (first == '\'') {
      addToken(Kind.STRING, readString(false));
    } else if (first == '"') {
      readQuotedIdentifier();
    } else if (isDigit(first) || (first == '.' && isDigit(peekCharacter(1)))) {
      readNumber();
    } else if (first == '$') {
      readDollarToken();
    } else if (isWordStart(first)) {
      readWord();
    } else if (OPERATOR_CHARACTERS.indexOf(first) >= 0) {
      readOperator();
    } else {
      index += text.startsWith("::", index) ? 2 : 1;
      addToken(Kind.PUNCTUATION, text.substring(tokenStartIndex, index));
    }
  }

  private void readWord() {
    StringBuilder folded = new StringBuilder();
    for (char next = peekCharacter(0);
        isWordStart(next) || isDigit(next) || next == '$';
        next = peekCharacter(0)) {
      // PostgreSQL folds only ASCII letters in a multibyte encoding.
      folded.append(next >= 'A' && next <= 'Z' ? Character.toLowerCase(next) : next);
      index++;
    }
    String word = folded.toString();
    boolean precedesString = peekCharacter(0) == '\'';
    if (precedesString && word.equals("e")) {
      addToken(Kind.STRING, StringEscapes.decodeEscapes(readString(true), tokenPosition));
    } else if (precedesString && (word.equals("b") || word.equals("x"))) {
      throw DatabaseException.createUnsupported("type bit").withPosition(tokenPosition);
    } else if (word.equals("u")
        && (text.startsWith("&'", index) || text.startsWith("&\"", index))) {
      throw DatabaseException.createUnsupported("U& quoting").withPosition(tokenPosition);
    } else {
      addToken(Kind.WORD, Identifiers.truncateIdentifier(word, SyntaxLimits.MAX_IDENTIFIER_BYTES));
    }
  }

  /** Reads a string and its continuations on later lines. Backslash escapes remain encoded. */
  private String readString(boolean hasEscapes) {
    StringBuilder content = new StringBuilder();
    int endIndex;
    do {
      readQuoted(content, '\'', hasEscapes, "unterminated quoted string");
      endIndex = index;
    } while (skipWhitespace() && peekCharacter(0) == '\'');
    index = endIndex;
    return content.toString();
  }

  private void readQuotedIdentifier() {
    StringBuilder name = new StringBuilder();
    readQuoted(name, '"', false, "unterminated quoted identifier");
    if (name.isEmpty()) {
      throw createError("zero-length delimited identifier");
    }
    addToken(
        Kind.QUOTED_IDENTIFIER,
        Identifiers.truncateIdentifier(name.toString(), SyntaxLimits.MAX_IDENTIFIER_BYTES));
  }

  private void readQuoted(
      StringBuilder content, char quote, boolean hasEscapes, String unterminatedMessage) {
    index++;
    while (index < text.length()) {
      char character = text.charAt(index++);
      if (character == quote) {
        if (peekCharacter(0) != quote) {
          return;
        }
        index++;
      }
      content.append(character);
      if (hasEscapes && character == '\\') {
        content.append(peekCharacter(0));
        index++;
      }
    }
    throw createError(unterminatedMessage);
  }

  private void readNumber() {
    skipDigits();
    if (peekCharacter(0) == '.' && peekCharacter(1) != '.') {
      index++;
      skipDigits();
    }
    if (peekCharacter(0) == 'e' || peekCharacter(0) == 'E') {
      int signLength = peekCharacter(1) == '+' || peekCharacter(1) == '-' ? 1 : 0;
      if (isDigit(peekCharacter(1 + signLength))) {
        index += 1 + signLength;
        skipDigits();
      }
    }
    boolean isPlain = !isWordStart(peekCharacter(0));
    if (!isPlain) {
      Matcher number =
          NumberSyntax.UNSIGNED_NUMBER.matcher(text).region(tokenStartIndex, text.length());
      index = number.lookingAt() ? number.end() : index;
    }
    rejectTrailingWord("numeric literal");
    String literal = text.substring(tokenStartIndex, index);
    addToken(Kind.NUMBER, isPlain ? literal : NumberSyntax.convertToDecimal(literal));
  }

  private void skipDigits() {
    while (isDigit(peekCharacter(0))) {
      index++;
    }
  }

  private void skipAlphanumerics() {
    while (isWordStart(peekCharacter(0)) || isDigit(peekCharacter(0))) {
      index++;
    }
  }

  private void rejectTrailingWord(String tokenDescription) {
    if (isWordStart(peekCharacter(0))) {
      skipAlphanumerics();
      throw createError("trailing junk after " + tokenDescription);
    }
  }

  private void readDollarToken() {
    index++;
    if (isDigit(peekCharacter(0))) {
      skipDigits();
      rejectTrailingWord("parameter");
      addToken(Kind.PARAMETER, text.substring(tokenStartIndex + 1, index));
      return;
    }
    skipAlphanumerics();
    if (peekCharacter(0) != '$') {
      index = tokenStartIndex + 1;
      throw createError("syntax error");
    }
    int contentIndex = index + 1;
    String delimiter = text.substring(tokenStartIndex, contentIndex);
    int closingIndex = text.indexOf(delimiter, contentIndex);
    if (closingIndex < 0) {
      index = text.length();
      throw createError("unterminated dollar-quoted string");
    }
    index = closingIndex + delimiter.length();
    addToken(Kind.STRING, text.substring(contentIndex, closingIndex));
  }

  private void readOperator() {
    boolean isStandard = true;
    do {
      isStandard &= NON_STANDARD_OPERATOR_CHARACTERS.indexOf(peekCharacter(0)) < 0;
      index++;
      if (index - tokenStartIndex > SyntaxLimits.MAX_IDENTIFIER_BYTES) {
        throw createError("operator too long");
      }
    } while (OPERATOR_CHARACTERS.indexOf(peekCharacter(0)) >= 0
        && !text.startsWith("--", index)
        && !text.startsWith("/*", index));
    // A standard operator cannot end in a sign, so that "a<-1" is "a < -1".
    while (isStandard && index - tokenStartIndex > 1 && "+-".indexOf(peekCharacter(-1)) >= 0) {
      index--;
    }
    String symbol = text.substring(tokenStartIndex, index);
    addToken(Kind.OPERATOR, symbol.equals("!=") ? "<>" : symbol);
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isWordStart(char character) {
    return character >= 0x80 || character == '_' || Character.isLetter(character);
  }
}
