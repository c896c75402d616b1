package io.lepanto.sql.parser;

import io.lepanto.sql.ast.FromItem;
import io.lepanto.sql.ast.GroupingElement;
import io.lepanto.sql.ast.Identifier;
import io.lepanto.sql.ast.Query;
import io.lepanto.sql.ast.Query.CommonTable;
import io.lepanto.sql.ast.Query.Locking;
import io.lepanto.sql.ast.Query.NamedWindow;
import io.lepanto.sql.ast.Query.Select;
import io.lepanto.sql.ast.Query.SetOperation;
import io.lepanto.sql.ast.Query.SetOperator;
import io.lepanto.sql.ast.RelationName;
import io.lepanto.sql.ast.SelectItem;
import io.lepanto.sql.ast.SortItem;
import io.lepanto.sql.ast.ValueExpression;
import io.lepanto.sql.ast.ValueExpression.NullLiteral;
import io.lepanto.sql.ast.ValueExpression.NumberLiteral;
import io.lepanto.sql.ast.ValueExpression.Wildcard;
import io.lepanto.sql.parser.Token.Kind;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses queries: WITH, SELECT, VALUES, set operations, ORDER BY, LIMIT and locking clauses. */
final class QueryParser {
  private static final Set<String> SELECT_LIST_TERMINATORS =
      Identifiers.splitWords(
          ") from where group having window union intersect except order limit offset fetch for into returning on");
  private static final Set<String> WRITE_KEYWORDS = Set.of("insert", "update", "delete", "merge");

  private final TokenStream tokens;
  private final ExpressionParser expressions;
  private final FromClauseParser fromClauses;

  QueryParser(TokenStream tokens) {
    this.tokens = tokens;
    expressions = new ExpressionParser(tokens, this);
    fromClauses = new FromClauseParser(tokens, expressions, this);
  }

  ExpressionParser getExpressionParser() {
    return expressions;
  }

  Query parseQuery() {
    return tokens.parseNested(() -> parseQueryAfterWith(parseWith()));
  }

  Query parseParenthesizedQuery() {
    return tokens.parseParenthesized(this::parseQuery);
  }

  /** Parses a {@code WITH} clause if there is one. */
  List<CommonTable> parseWith() {
    if (!tokens.acceptTokens("with")) {
      return List.of();
    }
    boolean isRecursive =
        !tokens.isAt("recursive", "as")
            && !tokens.isAt("recursive", "(")
            && tokens.acceptTokens("recursive");
    return tokens.parseList(() -> parseCommonTable(isRecursive));
  }

  private CommonTable parseCommonTable(boolean isRecursive) {
    Identifier name = tokens.readIdentifier();
    List<Identifier> columns = tokens.readOptionalIdentifierList();
    tokens.expectTokens("as");
    boolean isMaterialized =
        !tokens.acceptTokens("not", "materialized") && tokens.acceptTokens("materialized");
    tokens.refuseFeature(
        WRITE_KEYWORDS.contains(tokens.peekToken(1).getBareText()),
        "a data-modifying statement in WITH");
    Query query = parseParenthesizedQuery();
    tokens.refuseAnyKeyword("WITH ...", "search", "cycle");
    return new CommonTable(name, columns, isMaterialized, isRecursive, query);
  }

  /** Parses the rest of a query. Its clauses merge with those of a parenthesized operand. */
  Query parseQueryAfterWith(List<CommonTable> with) {
    Query inner = parseSetOperations(Set.of("union", "except"), this::parseIntersections);
    rejectDuplicate(!with.isEmpty() && !inner.with().isEmpty(), "WITH");
    rejectDuplicate(tokens.isAt("order") && !inner.orderBy().isEmpty(), "ORDER BY");
    List<SortItem> orderBy = tokens.isAt("order") ? expressions.parseOrderBy() : inner.orderBy();
    ValueExpression limit = inner.limit();
    ValueExpression offset = inner.offset();
    Locking locking = inner.locking();
    while (true) {
      if (tokens.isAt("limit") || tokens.isAt("fetch")) {
        rejectDuplicate(limit != null, "LIMIT");
        limit = tokens.isAt("limit") ? parseLimit() : parseFetch();
      } else if (tokens.acceptTokens("offset")) {
        rejectDuplicate(offset != null, "OFFSET");
        offset = expressions.parseExpression();
        tokens.acceptAny("row", "rows");
      } else if (tokens.isAt("for")) {
        tokens.refuseFeature(locking != null, "a second locking clause");
        locking = parseLocking();
      } else {
        return new Query(
            with.isEmpty() ? inner.with() : with, inner.body(), orderBy, limit, offset, locking);
      }
    }
  }

  private void rejectDuplicate(boolean isDuplicate, String clause) {
    if (isDuplicate) {
      throw TokenStream.createSyntaxError(
          "multiple " + clause + " clauses not allowed", tokens.getPosition());
    }
  }

  private ValueExpression parseLimit() {
    tokens.expectTokens("limit");
    int position = tokens.getPosition();
    return tokens.acceptTokens("all") ? new NullLiteral(position) : expressions.parseExpression();
  }

  private ValueExpression parseFetch() {
    tokens.expectTokens("fetch");
    tokens.expectAny("first", "next");
    ValueExpression count =
        tokens.isAt("row") || tokens.isAt("rows")
            ? new NumberLiteral("1", tokens.getPosition())
            : expressions.parseRestrictedExpression();
    tokens.expectAny("row", "rows");
    tokens.refuseKeywords("with", "ties");
    tokens.expectTokens("only");
    return count;
  }

  private Locking parseLocking() {
    tokens.refuseKeywords("for", "read", "only");
    Token first = tokens.readToken();
    if (!tokens.acceptTokens("no", "key", "update") && !tokens.acceptTokens("key", "share")) {
      tokens.expectAny("update", "share");
    }
    String clause = tokens.getSourceSince(first).toUpperCase(Locale.ROOT);
    List<Identifier> tables =
        tokens.acceptTokens("of") ? tokens.parseList(tokens::readIdentifier) : List.of();
    tokens.refuseKeywords("nowait");
    tokens.refuseKeywords("skip", "locked");
    return new Locking(clause, tables);
  }

  private Query parseIntersections() {
    return parseSetOperations(Set.of("intersect"), this::parseSetOperand);
  }

  private Query parseSetOperations(Set<String> keywords, Supplier<Query> operandParser) {
    Query left = operandParser.get();
    while (tokens.isAtAny(keywords)) {
      tokens.addLeftNesting();
      SetOperator operator = SetOperator.valueOf(tokens.readLabel().toUpperCase(Locale.ROOT));
      boolean isAll = !tokens.acceptTokens("distinct") && tokens.acceptTokens("all");
      left = new Query(new SetOperation(operator, isAll, left, tokens.parseNested(operandParser)));
    }
    return left;
  }

  private Query parseSetOperand() {
    if (tokens.isAt("(")) {
      return parseParenthesizedQuery();
    }
    return new Query(
        switch (tokens.expectAny("select", "values", "table")) {
          case "select" -> parseSelect();
          case "values" ->
              new Query.Values(
                  tokens.parseList(
                      () -> tokens.parseParenthesized(expressions::parseExpressionList)));
          default -> createSelectAll(tokens.readTableReference());
        });
  }

  private static Select createSelectAll(RelationName table) {
    SelectItem wildcard = new SelectItem(new Wildcard(List.of(), table.position()), null);
    return Select.createTableQuery(List.of(wildcard), table);
  }

  private Select parseSelect() {
    boolean isDistinct = !tokens.acceptTokens("all") && tokens.acceptTokens("distinct");
    List<ValueExpression> distinctOn =
        isDistinct && tokens.acceptTokens("on")
            ? tokens.parseParenthesized(expressions::parseExpressionList)
            : List.of();
    boolean hasItems =
        isDistinct || !(tokens.isAtStatementEnd() || tokens.isAtAny(SELECT_LIST_TERMINATORS));
    List<SelectItem> items = hasItems ? parseSelectItems() : List.of();
    tokens.refuseFeature(tokens.isAt("into"), "SELECT INTO");
    List<FromItem> from = parseFromList("from");
    ValueExpression where = parseCondition("where");
    List<GroupingElement> groupBy = List.of();
    if (tokens.acceptTokens("group")) {
      tokens.expectTokens("by");
      tokens.refuseFeature(tokens.isAt("distinct"), "GROUP BY DISTINCT");
      tokens.acceptTokens("all");
      groupBy = tokens.parseList(this::parseGroupingElement);
    }
    ValueExpression having = parseCondition("having");
    List<NamedWindow> windows =
        tokens.acceptTokens("window") ? tokens.parseList(this::parseNamedWindow) : List.of();
    return new Select(isDistinct, distinctOn, items, from, where, groupBy, having, windows);
  }

  /** Parses the FROM items that {@code keyword} introduces, if it is the next token. */
  List<FromItem> parseFromList(String keyword) {
    return tokens.acceptTokens(keyword) ? fromClauses.parseFromList() : List.of();
  }

  /** Parses the expression that {@code keyword} introduces, if it is the next token. */
  @Nullable ValueExpression parseCondition(String keyword) {
    return tokens.acceptTokens(keyword) ? expressions.parseExpression() : null;
  }

  List<SelectItem> parseSelectItems() {
    return tokens.parseList(this::parseSelectItem);
  }

  private SelectItem parseSelectItem() {
    if (tokens.isAt("*")) {
      return new SelectItem(new Wildcard(List.of(), tokens.readToken().position()), null);
    }
    ValueExpression expression = expressions.parseExpression();
    boolean hasAlias =
        tokens.acceptTokens("as")
            || tokens.isAtKind(Kind.QUOTED_IDENTIFIER)
            || (tokens.isAtKind(Kind.WORD)
                && Identifiers.isBareLabel(tokens.peekToken().value())
                && !DefinitionParser.isAtDistribution(tokens));
    return new SelectItem(expression, hasAlias ? tokens.readLabel() : null);
  }

  private GroupingElement parseGroupingElement() {
    if (tokens.acceptTokens("grouping", "sets")) {
      return new GroupingElement.Sets(
          tokens.parseNested(() -> tokens.parseParenthesizedList(this::parseGroupingElement)));
    }
    if (tokens.isAt("rollup", "(") || tokens.isAt("cube", "(")) {
      boolean isCube = tokens.readToken().matchesText("cube");
      List<GroupingElement.Keys> elements = tokens.parseParenthesizedList(this::parseGroupingKeys);
      return isCube ? new GroupingElement.Cube(elements) : new GroupingElement.Rollup(elements);
    }
    return tokens.acceptTokens("(", ")")
        ? new GroupingElement.Keys(List.of())
        : parseGroupingKeys();
  }

  private GroupingElement.Keys parseGroupingKeys() {
    return new GroupingElement.Keys(expressions.parseExpression().getFields());
  }

  private NamedWindow parseNamedWindow() {
    Identifier name = tokens.readIdentifier();
    tokens.expectTokens("as");
    return new NamedWindow(name, new WindowParser(tokens, expressions).parseSpecification());
  }
}
