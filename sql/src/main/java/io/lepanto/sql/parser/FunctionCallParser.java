package io.lepanto.sql.parser;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.sql.ast.SortItem;
import io.lepanto.sql.ast.ValueExpression;
import io.lepanto.sql.ast.ValueExpression.FunctionCall;
import io.lepanto.sql.ast.ValueExpression.NumberLiteral;
import io.lepanto.sql.ast.ValueExpression.StringLiteral;
import io.lepanto.sql.ast.ValueExpression.Wildcard;
import io.lepanto.sql.ast.WindowSpecification;
import io.lepanto.sql.parser.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Parses function calls, including the SQL standard's forms with keywords between arguments. */
final class FunctionCallParser {
  private static final Set<String> FUNCTION_SCHEMAS =
      Set.of("pg_catalog", "information_schema", "public");

  private static final List<String> INTERVAL_PARAMETERS =
      List.of("years", "months", "weeks", "days", "hours", "mins", "secs");

  private final TokenStream tokens;
  private final ExpressionParser expressions;

  FunctionCallParser(TokenStream tokens, ExpressionParser expressions) {
    this.tokens = tokens;
    this.expressions = expressions;
  }

  boolean isAtFunctionCall() {
    int nameLength = tokens.peekToken(1).matchesText(".") ? 3 : 1;
    return tokens.isAtFunctionName() && tokens.peekToken(nameLength).matchesText("(");
  }

  FunctionCall parseFunctionCall() {
    int position = tokens.getPosition();
    String keyword = tokens.peekToken().getBareText();
    tokens.refuseFeature(tokens.isAtAny(Identifiers.UNSUPPORTED_CALL_WORDS), "function " + keyword);
    String name = readFunctionName(position);
    tokens.expectTokens("(");
    FunctionCall call =
        switch (keyword) {
          case "extract" -> new FunctionCall(name, parseExtractArguments(), position);
          case "position" -> new FunctionCall(name, parsePositionArguments(), position);
          case "substring" -> new FunctionCall(name, parseSubstringArguments(), position);
          case "overlay" -> new FunctionCall(name, parseOverlayArguments(), position);
          case "trim" -> parseTrim(position);
          default -> null;
        };
    if (call == null) {
      return parseOrdinaryCall(name, position);
    }
    tokens.expectTokens(")");
    return call;
  }

  private String readFunctionName(int position) {
    String first = tokens.readLabel();
    if (!tokens.acceptTokens(".")) {
      return first;
    }
    if (!FUNCTION_SCHEMAS.contains(first)) {
      throw new DatabaseException(
              SqlState.INVALID_SCHEMA_NAME, "schema \"" + first + "\" does not exist")
          .withPosition(position);
    }
    return tokens.readLabel();
  }

  private FunctionCall parseOrdinaryCall(String name, int position) {
    boolean isDistinct = false;
    List<ValueExpression> arguments = List.of();
    List<SortItem> orderBy = List.of();
    if (tokens.isAt("*")) {
      arguments = List.of(new Wildcard(List.of(), tokens.readToken().position()));
    } else if (name.equals("make_interval") && !tokens.isAt(")")) {
      arguments = parseIntervalArguments();
    } else if (!tokens.isAt(")")) {
      isDistinct = !tokens.acceptTokens("all") && tokens.acceptTokens("distinct");
      arguments = tokens.parseList(this::parseArgument);
      orderBy = expressions.parseOrderBy();
    }
    tokens.expectTokens(")");
    boolean isWithinGroup =
        orderBy.isEmpty() && !isDistinct && tokens.acceptTokens("within", "group");
    if (isWithinGroup) {
      tokens.expectTokens("(", "order", "by");
      orderBy = tokens.parseList(expressions::parseSortItem);
      tokens.expectTokens(")");
    }
    ValueExpression filter = null;
    if (tokens.acceptTokens("filter")) {
      tokens.expectTokens("(", "where");
      filter = expressions.parseExpression();
      tokens.expectTokens(")");
    }
    WindowSpecification window =
        tokens.acceptTokens("over") ? new WindowParser(tokens, expressions).parseOver() : null;
    return new FunctionCall(
        name, arguments, isDistinct, orderBy, isWithinGroup, filter, window, position);
  }

  private ValueExpression parseArgument() {
    tokens.refuseKeywords("variadic");
    tokens.refuseFeature(
        tokens.peekToken(1).matchesText(":") && tokens.peekToken(2).matchesText("="),
        "named argument notation");
    return expressions.parseExpression();
  }

  /** The parameters of make_interval default to zero, and are usually given by name. */
  private List<ValueExpression> parseIntervalArguments() {
    NavigableMap<Integer, ValueExpression> argumentsByIndex = new TreeMap<>();
    boolean hasName = false;
    int position;
    do {
      position = tokens.getPosition();
      boolean isNamed =
          tokens.peekToken(1).matchesText("=>") || tokens.peekToken(1).matchesText(":");
      int index = argumentsByIndex.size();
      if (isNamed) {
        index = INTERVAL_PARAMETERS.indexOf(tokens.readLabel());
        if (!tokens.acceptTokens("=>")) {
          tokens.expectTokens(":", "=");
        }
      }
      if (index < 0
          || (hasName && !isNamed)
          || argumentsByIndex.put(index, parseArgument()) != null) {
        throw new DatabaseException(
                index < 0 ? SqlState.UNDEFINED_FUNCTION : SqlState.SYNTAX_ERROR,
                "make_interval takes positional arguments, and then at most once each of "
                    + INTERVAL_PARAMETERS)
            .withPosition(position);
      }
      hasName |= isNamed;
    } while (tokens.acceptTokens(","));
    ValueExpression zero = new NumberLiteral("0", position);
    return IntStream.rangeClosed(0, argumentsByIndex.lastKey())
        .mapToObj(index -> argumentsByIndex.getOrDefault(index, zero))
        .toList();
  }

  private List<ValueExpression> parseExtractArguments() {
    int position = tokens.getPosition();
    String field = tokens.isAtKind(Kind.STRING) ? tokens.readToken().value() : tokens.readLabel();
    tokens.expectTokens("from");
    return List.of(new StringLiteral(field, position), expressions.parseExpression());
  }

  private List<ValueExpression> parsePositionArguments() {
    ValueExpression substring = expressions.parseRestrictedExpression();
    tokens.expectTokens("in");
    return List.of(expressions.parseRestrictedExpression(), substring);
  }

  private List<ValueExpression> parseSubstringArguments() {
    List<ValueExpression> arguments = new ArrayList<>(expressions.parseExpressionList());
    if (arguments.size() == 1 && tokens.acceptTokens("for")) {
      ValueExpression length = expressions.parseExpression();
      arguments.add(
          tokens.acceptTokens("from")
              ? expressions.parseExpression()
              : new NumberLiteral("1", length.position()));
      arguments.add(length);
    } else if (arguments.size() == 1 && tokens.acceptTokens("similar")) {
      arguments.add(expressions.parseExpression());
      tokens.expectTokens("escape");
      arguments.add(expressions.parseExpression());
    } else if (arguments.size() == 1) {
      addStartAndLength(arguments);
    }
    return List.copyOf(arguments);
  }

  private List<ValueExpression> parseOverlayArguments() {
    List<ValueExpression> arguments = new ArrayList<>(expressions.parseExpressionList());
    if (arguments.size() == 1) {
      tokens.expectTokens("placing");
      arguments.add(expressions.parseExpression());
      addStartAndLength(arguments);
    }
    return List.copyOf(arguments);
  }

  private void addStartAndLength(List<ValueExpression> arguments) {
    tokens.expectTokens("from");
    arguments.add(expressions.parseExpression());
    if (tokens.acceptTokens("for")) {
      arguments.add(expressions.parseExpression());
    }
  }

  private FunctionCall parseTrim(int position) {
    String name = tokens.isAt("leading") ? "ltrim" : tokens.isAt("trailing") ? "rtrim" : "btrim";
    tokens.acceptAny("leading", "trailing", "both");
    List<ValueExpression> arguments = new ArrayList<>();
    if (!tokens.isAt("from")) {
      arguments.addAll(expressions.parseExpressionList());
    }
    if (arguments.size() <= 1 && tokens.acceptTokens("from")) {
      arguments.addAll(0, expressions.parseExpressionList());
    }
    return new FunctionCall(name, List.copyOf(arguments), position);
  }
}
