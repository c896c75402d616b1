package io.lepanto.sql.parser;

import io.lepanto.sql.ast.FromItem;
import io.lepanto.sql.ast.FromItem.Alias;
import io.lepanto.sql.ast.FromItem.Join;
import io.lepanto.sql.ast.FromItem.JoinKind;
import io.lepanto.sql.ast.Identifier;
import io.lepanto.sql.ast.ValueExpression.FunctionCall;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses the tables, subqueries, functions and joins of a {@code FROM} clause. */
final class FromClauseParser {
  private static final Set<String> JOIN_KEYWORDS =
      Identifiers.splitWords("join inner left right full cross natural");
  private static final Set<String> OUTER_JOIN_KEYWORDS = Set.of("left", "right", "full");

  private final TokenStream tokens;
  private final ExpressionParser expressions;
  private final QueryParser queries;
  private final FunctionCallParser functions;

  FromClauseParser(TokenStream tokens, ExpressionParser expressions, QueryParser queries) {
    this.tokens = tokens;
    this.expressions = expressions;
    this.queries = queries;
    functions = new FunctionCallParser(tokens, expressions);
  }

  List<FromItem> parseFromList() {
    return tokens.parseList(
        () -> {
          tokens.addLeftNesting(); // Each element adds one level of cross join to the plan.
          return parseJoins();
        });
  }

  private FromItem parseJoins() {
    return tokens.parseNested(
        () -> {
          FromItem left = parseOperand();
          while (tokens.isAtAny(JOIN_KEYWORDS)) {
            tokens.addLeftNesting();
            left = parseJoin(left);
          }
          return left;
        });
  }

  private FromItem parseJoin(FromItem left) {
    if (tokens.acceptTokens("cross")) {
      tokens.expectTokens("join");
      return new Join(JoinKind.INNER, left, parseOperand(), false, List.of(), null);
    }
    boolean isNatural = tokens.acceptTokens("natural");
    JoinKind kind = JoinKind.INNER;
    if (tokens.isAtAny(OUTER_JOIN_KEYWORDS)) {
      kind = JoinKind.valueOf(tokens.readLabel().toUpperCase(Locale.ROOT));
      tokens.acceptTokens("outer");
    } else {
      tokens.acceptTokens("inner");
    }
    tokens.expectTokens("join");
    if (isNatural) {
      return new Join(kind, left, parseOperand(), true, List.of(), null);
    }
    // Joins that precede this join's condition belong to its right input.
    FromItem right = parseJoins();
    if (tokens.acceptTokens("using")) {
      List<Identifier> using = tokens.parseParenthesizedList(tokens::readIdentifier);
      tokens.refuseFeature(tokens.isAt("as"), "an alias for a USING list");
      return new Join(kind, left, right, false, using, null);
    }
    tokens.expectTokens("on");
    return new Join(kind, left, right, false, List.of(), expressions.parseExpression());
  }

  private FromItem parseOperand() {
    boolean isLateral = tokens.acceptTokens("lateral");
    tokens.refuseKeywords("rows", "from");
    if (functions.isAtFunctionCall()) {
      FunctionCall call = functions.parseFunctionCall();
      boolean hasOrdinality = tokens.acceptTokens("with", "ordinality");
      tokens.refuseFeature(isAtColumnDefinitions(), "a column definition list");
      return new FromItem.TableFunction(call, hasOrdinality, parseAlias(tokens));
    }
    if (isLateral || tokens.isAtParenthesizedQuery()) {
      return new FromItem.Subquery(
          queries.parseParenthesizedQuery(), isLateral, parseAlias(tokens));
    }
    if (tokens.acceptTokens("(")) {
      FromItem join = parseJoins();
      if (!(join instanceof Join)) {
        throw tokens.createSyntaxError();
      }
      tokens.expectTokens(")");
      Alias alias = parseAlias(tokens);
      return alias == null ? join : new FromItem.AliasedJoin(join, alias);
    }
    FromItem table = new FromItem.Table(tokens.readTableReference(), parseAlias(tokens));
    tokens.refuseKeywords("tablesample");
    return table;
  }

  /** Returns whether {@code [AS] [alias] (name type} is next. */
  private boolean isAtColumnDefinitions() {
    int distance = tokens.isAt("as") && !tokens.isAt("as", "(") ? 2 : 1;
    return (tokens.isAt("as") || tokens.isAtIdentifier())
        && tokens.peekToken(distance).matchesText("(")
        && tokens.peekToken(distance + 2).kind() == Token.Kind.WORD;
  }

  static @Nullable Alias parseAlias(TokenStream tokens) {
    boolean hasAlias =
        tokens.acceptTokens("as")
            || (tokens.isAtIdentifier() && !DefinitionParser.isAtDistribution(tokens));
    return hasAlias
        ? new Alias(tokens.readIdentifier().name(), tokens.readOptionalIdentifierList())
        : null;
  }
}
