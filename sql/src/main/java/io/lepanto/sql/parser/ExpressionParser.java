package io.lepanto.sql.parser;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.sql.ast.Query;
import io.lepanto.sql.ast.SortItem;
import io.lepanto.sql.ast.ValueExpression;
import io.lepanto.sql.ast.ValueExpression.BooleanTest;
import io.lepanto.sql.ast.ValueExpression.Collate;
import io.lepanto.sql.ast.ValueExpression.DistinctTest;
import io.lepanto.sql.ast.ValueExpression.FunctionCall;
import io.lepanto.sql.ast.ValueExpression.InList;
import io.lepanto.sql.ast.ValueExpression.Logical;
import io.lepanto.sql.ast.ValueExpression.Not;
import io.lepanto.sql.ast.ValueExpression.NullTest;
import io.lepanto.sql.ast.ValueExpression.NumberLiteral;
import io.lepanto.sql.ast.ValueExpression.OperatorCall;
import io.lepanto.sql.ast.ValueExpression.QuantifiedArray;
import io.lepanto.sql.ast.ValueExpression.QuantifiedSubquery;
import io.lepanto.sql.ast.ValueExpression.TypeCast;
import io.lepanto.sql.parser.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Parses operators by precedence climbing, with PostgreSQL's precedence and associativity. */
final class ExpressionParser {
  /** The precedence levels, from the lowest to the highest. */
  private enum Precedence {
    NONE,
    OR,
    AND,
    NOT,
    IS,
    COMPARISON,
    PATTERN,
    OTHER_OPERATOR,
    ADDITION,
    MULTIPLICATION,
    EXPONENTIATION,
    TIME_ZONE,
    COLLATE,
    SIGN,
    CAST
  }

  private static final Set<String> PATTERN_KEYWORDS =
      Identifiers.splitWords("between in like ilike similar");
  private static final Set<String> QUANTIFIERS = Identifiers.splitWords("any some all");

  private final TokenStream tokens;
  private final QueryParser queries;
  private final TypeNameParser types;
  private final OperandParser operands;

  ExpressionParser(TokenStream tokens, QueryParser queries) {
    this.tokens = tokens;
    this.queries = queries;
    types = new TypeNameParser(tokens);
    operands = new OperandParser(tokens, this, queries);
  }

  ValueExpression parseExpression() {
    return parseAbove(Precedence.NONE);
  }

  List<ValueExpression> parseExpressionList() {
    return tokens.parseList(this::parseExpression);
  }

  /** Parses an expression that a keyword such as IN, NOT or AND may follow with another meaning. */
  ValueExpression parseRestrictedExpression() {
    return parseAbove(Precedence.PATTERN);
  }

  /** Parses an {@code ORDER BY} clause if there is one. */
  List<SortItem> parseOrderBy() {
    if (!tokens.acceptTokens("order")) {
      return List.of();
    }
    tokens.expectTokens("by");
    return tokens.parseList(this::parseSortItem);
  }

  SortItem parseSortItem() {
    ValueExpression expression = parseExpression();
    tokens.refuseFeature(tokens.isAt("using"), "ORDER BY with USING");
    boolean isDescending = !tokens.acceptTokens("asc") && tokens.acceptTokens("desc");
    boolean isNullsFirst =
        tokens.acceptTokens("nulls")
            ? tokens.expectAny("first", "last").equals("first")
            : isDescending;
    return new SortItem(expression, isDescending, isNullsFirst);
  }

  /** Parses an expression whose infix operators all bind more tightly than {@code minimum}. */
  private ValueExpression parseAbove(Precedence minimum) {
    return tokens.parseNested(
        () -> {
          ValueExpression left = parsePrefix();
          for (Precedence next = peekPrecedence();
              next.compareTo(minimum) > 0;
              next = peekPrecedence()) {
            tokens.addLeftNesting();
            left = parseInfix(left, next);
          }
          return left;
        });
  }

  private ValueExpression parsePrefix() {
    int position = tokens.getPosition();
    if (tokens.acceptTokens("not")) {
      return new Not(parseAbove(Precedence.NOT), position);
    }
    if (tokens.isAt("+") || tokens.isAt("-")) {
      String sign = tokens.readToken().value();
      ValueExpression operand = parseAbove(Precedence.SIGN);
      if (sign.equals("-") && operand instanceof NumberLiteral(String text, _)) {
        // The sign belongs to the constant, so that -2147483648 is an integer.
        return new NumberLiteral(text.startsWith("-") ? text.substring(1) : sign + text, position);
      }
      return new OperatorCall(sign, List.of(operand), position);
    }
    if (peekPrecedence() == Precedence.OTHER_OPERATOR) {
      String symbol = readOperator();
      return new OperatorCall(symbol, List.of(parseAbove(Precedence.OTHER_OPERATOR)), position);
    }
    return operands.parseOperand();
  }

  private Precedence peekPrecedence() {
    Token token = tokens.peekToken();
    return switch (token.getBareText()) {
      case "or" -> Precedence.OR;
      case "and" -> Precedence.AND;
      case "is", "isnull", "notnull" -> Precedence.IS;
      case "=", "<>", "<", "<=", ">", ">=" -> Precedence.COMPARISON;
      case "between", "in", "like", "ilike", "overlaps" -> Precedence.PATTERN;
      case "similar" -> tokens.isAt("similar", "to") ? Precedence.PATTERN : Precedence.NONE;
      case "not" ->
          PATTERN_KEYWORDS.contains(tokens.peekToken(1).getBareText())
              ? Precedence.PATTERN
              : Precedence.NONE;
      case "operator" -> tokens.isAt("operator", "(") ? Precedence.OTHER_OPERATOR : Precedence.NONE;
      case "+", "-" -> Precedence.ADDITION;
      case "*", "/", "%" -> Precedence.MULTIPLICATION;
      case "^" -> Precedence.EXPONENTIATION;
      case "at" ->
          tokens.isAt("at", "time") || tokens.isAt("at", "local")
              ? Precedence.TIME_ZONE
              : Precedence.NONE;
      case "collate" -> Precedence.COLLATE;
      case "::" -> Precedence.CAST;
      default -> token.kind() == Kind.OPERATOR ? Precedence.OTHER_OPERATOR : Precedence.NONE;
    };
  }

  private ValueExpression parseInfix(ValueExpression left, Precedence precedence) {
    int position = tokens.getPosition();
    return switch (precedence) {
      case OR, AND -> parseLogical(left, precedence, position);
      case IS -> parseTest(left, position);
      case PATTERN -> parsePattern(left, position);
      case TIME_ZONE -> {
        tokens.refuseKeywords("at", "local");
        tokens.expectTokens("at", "time", "zone");
        yield new FunctionCall("timezone", List.of(parseAbove(precedence), left), position);
      }
      case COLLATE -> {
        tokens.expectTokens("collate");
        tokens.acceptTokens("pg_catalog", ".");
        yield new Collate(left, tokens.readLabel(), position);
      }
      case CAST -> {
        tokens.expectTokens("::");
        yield new TypeCast(left, types.parseTypeName(), position);
      }
      default -> parseRightOperand(readOperator(), left, precedence, position);
    };
  }

  private String readOperator() {
    tokens.refuseFeature(tokens.isAt("=>"), "named argument notation");
    if (!tokens.acceptTokens("operator", "(")) {
      return tokens.readToken().value();
    }
    tokens.acceptTokens("pg_catalog", ".");
    String symbol = tokens.expectKind(Kind.OPERATOR);
    tokens.expectTokens(")");
    return symbol;
  }

  private ValueExpression parseRightOperand(
      String symbol, ValueExpression left, Precedence precedence, int position) {
    if (tokens.isAtAny(QUANTIFIERS)) {
      boolean isAll = tokens.readToken().matchesText("all");
      if (tokens.isAtParenthesizedQuery()) {
        Query query = queries.parseParenthesizedQuery();
        return new QuantifiedSubquery(symbol, isAll, left, query, position);
      }
      ValueExpression array = tokens.parseParenthesized(this::parseExpression);
      return new QuantifiedArray(symbol, isAll, left, array, position);
    }
    ValueExpression right = parseAbove(precedence);
    if (precedence == Precedence.PATTERN && tokens.acceptTokens("escape")) {
      right = new FunctionCall("like_escape", List.of(right, parseAbove(precedence)), position);
    }
    rejectChaining(precedence);
    return new OperatorCall(symbol, List.of(left, right), position);
  }

  /** Rejects a second operator of a level that has no associativity, as in {@code a < b < c}. */
  private void rejectChaining(Precedence precedence) {
    if (precedence.compareTo(Precedence.PATTERN) <= 0 && peekPrecedence() == precedence) {
      throw tokens.createSyntaxError();
    }
  }

  private ValueExpression parseLogical(ValueExpression first, Precedence precedence, int position) {
    boolean isAnd = precedence == Precedence.AND;
    List<ValueExpression> terms = new ArrayList<>(List.of(first));
    while (tokens.acceptTokens(isAnd ? "and" : "or")) {
      terms.add(parseAbove(precedence));
    }
    return new Logical(isAnd, List.copyOf(terms), position);
  }

  private ValueExpression parseTest(ValueExpression operand, int position) {
    Token keyword = tokens.readToken();
    if (!keyword.matchesText("is")) {
      return new NullTest(operand, keyword.matchesText("notnull"), position);
    }
    boolean isNegated = tokens.acceptTokens("not");
    tokens.refuseAnyKeyword("IS", "json", "document", "normalized", "nfc", "nfd", "nfkc", "nfkd");
    String test = tokens.expectAny("null", "true", "false", "unknown", "distinct");
    if (test.equals("null")) {
      return new NullTest(operand, isNegated, position);
    }
    if (test.equals("distinct")) {
      tokens.expectTokens("from");
      ValueExpression right = parseAbove(Precedence.IS);
      rejectChaining(Precedence.IS);
      return negateIf(isNegated, new DistinctTest(operand, right, position));
    }
    Boolean expected = test.equals("unknown") ? null : Boolean.valueOf(test);
    return negateIf(isNegated, new BooleanTest(operand, expected, position));
  }

  private ValueExpression parsePattern(ValueExpression operand, int position) {
    boolean isNegated = tokens.acceptTokens("not");

    if (!isNegated && tokens.acceptTokens("overlaps")) {
      OperatorCall pair =
          (OperatorCall) parseRightOperand("overlaps", operand, Precedence.PATTERN, position);
      if (pair.operands().stream().anyMatch(period -> period.getFields().size() != 2)) {
        throw new DatabaseException(
                SqlState.SYNTAX_ERROR,
                "wrong number of parameters on one side of OVERLAPS expression")
            .withPosition(position);
      }
      return new FunctionCall(
          "overlaps",
          pair.operands().stream().flatMap(period -> period.getFields().stream()).toList(),
          position);
    }
    String prefix = isNegated ? "!" : "";
    return switch (tokens.expectAny("between", "in", "like", "ilike", "similar")) {
      case "similar" -> negateIf(isNegated, parseSimilar(operand, position));
      case "between" -> parseBetween(operand, isNegated, position);
      case "in" -> negateIf(isNegated, parseIn(operand, position));
      case "like" -> parseRightOperand(prefix + "~~", operand, Precedence.PATTERN, position);
      default -> parseRightOperand(prefix + "~~*", operand, Precedence.PATTERN, position);
    };
  }

  private ValueExpression parseSimilar(ValueExpression operand, int position) {
    tokens.expectTokens("to");
    List<ValueExpression> arguments = new ArrayList<>(List.of(parseAbove(Precedence.PATTERN)));
    if (tokens.acceptTokens("escape")) {
      arguments.add(parseAbove(Precedence.PATTERN));
    }
    return new OperatorCall(
        "~",
        List.of(operand, new FunctionCall("similar_to_escape", arguments, position)),
        position);
  }

  private ValueExpression parseIn(ValueExpression operand, int position) {
    if (tokens.isAtParenthesizedQuery()) {
      return new QuantifiedSubquery(
          "=", false, operand, queries.parseParenthesizedQuery(), position);
    }
    return new InList(operand, tokens.parseParenthesized(this::parseExpressionList), position);
  }

  private ValueExpression parseBetween(ValueExpression operand, boolean isNegated, int position) {
    boolean isSymmetric = !tokens.acceptTokens("asymmetric") && tokens.acceptTokens("symmetric");
    ValueExpression low = parseAbove(Precedence.NOT);
    tokens.expectTokens("and");
    ValueExpression high = parseAbove(Precedence.PATTERN);
    rejectChaining(Precedence.PATTERN);
    ValueExpression test = createRangeTest(operand, low, high, isNegated, position);
    if (!isSymmetric) {
      return test;
    }
    return new Logical(
        isNegated,
        List.of(test, createRangeTest(operand, high, low, isNegated, position)),
        position);
  }

  private static ValueExpression createRangeTest(
      ValueExpression operand,
      ValueExpression first,
      ValueExpression last,
      boolean isNegated,
      int position) {
    return new Logical(
        !isNegated,
        List.of(
            new OperatorCall(isNegated ? "<" : ">=", List.of(operand, first), position),
            new OperatorCall(isNegated ? ">" : "<=", List.of(operand, last), position)),
        position);
  }

  private static ValueExpression negateIf(boolean isNegated, ValueExpression predicate) {
    return isNegated ? new Not(predicate, predicate.position()) : predicate;
  }
}
