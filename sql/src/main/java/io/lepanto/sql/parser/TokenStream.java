package io.lepanto.sql.parser;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.WorkMeter;
import io.lepanto.sql.ast.Identifier;
import io.lepanto.sql.ast.RelationName;
import io.lepanto.sql.parser.Token.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The cursor that all parts of the parser share. It never backtracks, so parsing takes linear time,
 * and it enforces {@link SyntaxLimits#MAX_DEPTH}.
 *
 * <p>Methods that take a sequence of texts match keywords, operators and punctuation: {@code isAt}
 * only looks, {@code accept} consumes a match, and {@code expect} fails without one.
 */
final class TokenStream {
  private static final Set<String> QUERY_CONTINUATIONS =
      Identifiers.splitWords(") union intersect except order limit offset fetch for");

  private final String text;
  private final List<Token> tokens;

  /** For each opening parenthesis, the index of its closing one, or 0 if it has none. */
  private final int[] closingIndexes;

  private int index;

  /** The depth in the syntax tree of the node that is being parsed. */
  private int depth;

  /** The depth of the deepest descendant so far of the node that is being parsed. */
  private int deepestDescendant;

  TokenStream(String text) {
    this.text = text;
    tokens = Lexer.readTokens(text);
    closingIndexes = new int[tokens.size()];
    Deque<Integer> openingIndexes = new ArrayDeque<>();
    for (int tokenIndex = 0; tokenIndex < tokens.size(); tokenIndex++) {
      Token token = tokens.get(tokenIndex);
      if (token.matchesText("(")) {
        openingIndexes.push(tokenIndex);
        checkDepth(openingIndexes.size(), SyntaxLimits.MAX_NESTING);
      } else if (token.matchesText(")") && !openingIndexes.isEmpty()) {
        closingIndexes[openingIndexes.pop()] = tokenIndex;
      }
    }
  }

  Token peekToken() {
    return tokens.get(index);
  }

  Token peekToken(int distance) {
    int target = index + distance;
    return target >= 0 && target < tokens.size() ? tokens.get(target) : tokens.getLast();
  }

  Token readToken() {
    if (isAtKind(Kind.END)) {
      throw createSyntaxError();
    }
    return tokens.get(index++);
  }

  int getPosition() {
    return peekToken().position();
  }

  /** Returns the source from the start of {@code first} to the end of the last consumed token. */
  String getSourceSince(Token first) {
    return text.substring(first.startIndex(), tokens.get(index - 1).endIndex());
  }

  int getIndex() {
    return index;
  }

  StatementSummary summarizeSince(int firstIndex) {
    return StatementSummary.summarizeTokens(text, tokens.subList(firstIndex, index));
  }

  boolean isAtKind(Kind kind) {
    return peekToken().kind() == kind;
  }

  boolean isAt(String... texts) {
    for (int distance = 0; distance < texts.length; distance++) {
      if (!peekToken(distance).matchesText(texts[distance])) {
        return false;
      }
    }
    return true;
  }

  boolean isAtAny(Set<String> texts) {
    return texts.contains(peekToken().getBareText());
  }

  boolean isAtStatementEnd() {
    return isAt(";") || isAtKind(Kind.END);
  }

  boolean acceptTokens(String... texts) {
    boolean isMatch = isAt(texts);
    index += isMatch ? texts.length : 0;
    return isMatch;
  }

  /** Consumes one token if it is one of {@code alternatives}. */
  boolean acceptAny(String... alternatives) {
    for (String alternative : alternatives) {
      if (acceptTokens(alternative)) {
        return true;
      }
    }
    return false;
  }

  void expectTokens(String... texts) {
    for (String expected : texts) {
      expectAny(expected);
    }
  }

  /** Consumes and returns one token, which must be one of {@code alternatives}. */
  String expectAny(String... alternatives) {
    String value = peekToken().value();
    if (!acceptAny(alternatives)) {
      throw createSyntaxError();
    }
    return value;
  }

  /** Reads the keywords that form the name of one of {@code constants}. */
  <T extends Enum<T>> T readConstant(T[] constants) {
    for (T constant : constants) {
      if (acceptTokens(constant.name().toLowerCase(Locale.ROOT).split("_", -1))) {
        return constant;
      }
    }
    throw createSyntaxError();
  }

  String expectKind(Kind kind) {
    if (!isAtKind(kind)) {
      throw createSyntaxError();
    }
    return readToken().value();
  }

  /** Fails with 0A000 if the next tokens are {@code keywords}, which also name the feature. */
  void refuseKeywords(String... keywords) {
    refuseFeature(isAt(keywords), String.join(" ", keywords).toUpperCase(Locale.ROOT));
  }

  /** Fails with 0A000 if one of {@code keywords} is next, in the clause {@code context}. */
  void refuseAnyKeyword(String context, String... keywords) {
    for (String keyword : keywords) {
      if (isAt(keyword)) {
        throw createUnsupported(context + " " + keyword.toUpperCase(Locale.ROOT));
      }
    }
  }

  /** Fails with 0A000 at the next token if {@code isUsed}. */
  void refuseFeature(boolean isUsed, String feature) {
    if (isUsed) {
      throw createUnsupported(feature);
    }
  }

  DatabaseException createUnsupported(String feature) {
    return DatabaseException.createUnsupported(feature).withPosition(getPosition());
  }

  DatabaseException createSyntaxError() {
    Token token = peekToken();
    return Lexer.createError(
        "syntax error", text, token.startIndex(), token.endIndex(), token.position());
  }

  static DatabaseException createSyntaxError(String message, int position) {
    return new DatabaseException(SqlState.SYNTAX_ERROR, message).withPosition(position);
  }

  /** Returns whether the next token can be the name of a table or a column. */
  boolean isAtIdentifier() {
    return isAtKind(Kind.QUOTED_IDENTIFIER)
        || (isAtKind(Kind.WORD) && Identifiers.isColumnName(peekToken().value()));
  }

  /** Returns whether the next token can be the name of a function or a type. */
  boolean isAtFunctionName() {
    return isAtKind(Kind.QUOTED_IDENTIFIER)
        || (isAtKind(Kind.WORD) && Identifiers.isFunctionName(peekToken().value()));
  }

  Identifier readIdentifier() {
    if (!isAtIdentifier()) {
      throw createSyntaxError();
    }
    Token token = readToken();
    return new Identifier(token.value(), token.position());
  }

  /** Reads a name in a context that also permits reserved words. */
  String readLabel() {
    return expectKind(isAtKind(Kind.WORD) ? Kind.WORD : Kind.QUOTED_IDENTIFIER);
  }

  RelationName readRelationName() {
    Identifier first = readIdentifier();
    if (!acceptTokens(".")) {
      return new RelationName(null, first.name(), first.position());
    }
    RelationName name = new RelationName(first.name(), readLabel(), first.position());
    refuseFeature(isAt("."), "a database name in a table name");
    return name;
  }

  /** Reads a table name with ONLY or an asterisk, which have no effect without inheritance. */
  RelationName readTableReference() {
    RelationName name =
        acceptTokens("only") && isAt("(")
            ? parseParenthesized(this::readRelationName)
            : readRelationName();
    acceptTokens("*");
    return name;
  }

  int readInteger() {
    String sign = acceptTokens("-") ? "-" : "";
    if (!isAtKind(Kind.NUMBER) || !peekToken().value().matches("\\d{1,9}")) {
      throw createSyntaxError();
    }
    return Integer.parseInt(sign + readToken().value());
  }

  /** Reads a parenthesized list of names if there is one, and otherwise returns an empty list. */
  List<Identifier> readOptionalIdentifierList() {
    return isAt("(") ? parseParenthesizedList(this::readIdentifier) : List.of();
  }

  /** Parses one or more elements that are separated by commas. */
  <T> List<T> parseList(Supplier<T> elementParser) {
    List<T> elements = new ArrayList<>();
    do {
      elements.add(elementParser.get());
    } while (acceptTokens(","));
    return List.copyOf(elements);
  }

  <T> List<T> parseParenthesizedList(Supplier<T> elementParser) {
    return parseParenthesized(() -> parseList(elementParser));
  }

  <T> T parseParenthesized(Supplier<T> contentParser) {
    expectTokens("(");
    T content = contentParser.get();
    expectTokens(")");
    return content;
  }

  /**
   * Returns whether the next token opens parentheses whose whole content is a query, as in {@code
   * ((SELECT 1) UNION SELECT 2)} but not in {@code ((SELECT 1) + 2)}.
   */
  boolean isAtParenthesizedQuery() {
    if (!isAt("(")) {
      return false;
    }
    int distance = 1;
    for (; peekToken(distance).matchesText("("); distance++) {
      int closingIndex = closingIndexes[index + distance];
      if (closingIndex > 0
          && !QUERY_CONTINUATIONS.contains(tokens.get(closingIndex + 1).getBareText())) {
        return false;
      }
    }
    return switch (peekToken(distance).getBareText()) {
      case "select", "with", "table" -> true;
      case "values" -> peekToken(distance + 1).matchesText("(");
      default -> false;
    };
  }

  /** Parses a child of the current node. Every recursive rule passes through this method. */
  <T> T parseNested(Supplier<T> nodeParser) {
    WorkMeter.addWork(WorkMeter.TREE_NODE_UNITS);
    int deepestSibling = deepestDescendant;
    checkDepth(++depth, SyntaxLimits.MAX_NESTING);
    deepestDescendant = depth;
    T node = nodeParser.get();
    depth--;
    deepestDescendant = Math.max(deepestDescendant, deepestSibling);
    return node;
  }

  /** Records that what the current node has parsed so far becomes the left child of a new node. */
  void addLeftNesting() {
    checkDepth(++deepestDescendant, SyntaxLimits.MAX_DEPTH);
  }

  private static void checkDepth(int actualDepth, int maxDepth) {
    if (actualDepth > maxDepth) {
      throw SyntaxLimits.createDepthError();
    }
  }
}
