package io.lepanto.sql.parser;

import io.lepanto.sql.ast.DefinitionStatement;
import io.lepanto.sql.ast.Option;
import io.lepanto.sql.ast.Query;
import io.lepanto.sql.ast.RelationName;
import io.lepanto.sql.ast.Statement;
import io.lepanto.sql.ast.TypeName;
import io.lepanto.sql.ast.ValueExpression;
import io.lepanto.sql.parser.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses PostgreSQL's dialect into a syntax tree, without consulting the catalog.
 *
 * <p>Malformed text fails with 42601, valid PostgreSQL syntax that Lepanto lacks with 0A000, and
 * text beyond {@link SyntaxLimits} with 54000 or 54001.
 */
public final class Parser {
  private static final Set<String> UNSUPPORTED_STATEMENTS =
      Identifiers.splitWords(
          "checkpoint cluster do import listen load merge notify reassign refresh security");

  private final TokenStream tokens;
  private final QueryParser queries;
  private final DataStatementParser dataStatements;

  private Parser(String sql) {
    tokens = new TokenStream(sql);
    queries = new QueryParser(tokens);
    dataStatements = new DataStatementParser(tokens, queries);
  }

  /** Parses statements that semicolons separate. Empty statements are omitted from the result. */
  public static List<Statement> parseStatements(String sql) {
    return parseStatements(sql, new ArrayList<>());
  }

  /** Like the other overload, and adds the summary of each statement to {@code summaries}. */
  public static List<Statement> parseStatements(String sql, List<StatementSummary> summaries) {
    Parser parser = new Parser(sql);
    List<Statement> statements = new ArrayList<>();
    while (!parser.tokens.isAtKind(Kind.END)) {
      if (!parser.tokens.acceptTokens(";")) {
        int firstIndex = parser.tokens.getIndex();
        statements.add(parser.parseStatement());
        summaries.add(parser.tokens.summarizeSince(firstIndex));
        if (!parser.tokens.isAtStatementEnd()) {
          throw parser.tokens.createSyntaxError();
        }
      }
    }
    return List.copyOf(statements);
  }

  /** Parses text that consists of exactly one query. */
  public static Query parseQuery(String sql) {
    Parser parser = new Parser(sql);
    return parser.requireEnd(parser.queries.parseQuery());
  }

  /** Parses text that consists of exactly one expression. */
  public static ValueExpression parseExpression(String sql) {
    Parser parser = new Parser(sql);
    return parser.requireEnd(parser.queries.getExpressionParser().parseExpression());
  }

  /** Parses text that consists of exactly one type name. */
  public static TypeName parseTypeName(String sql) {
    Parser parser = new Parser(sql);
    return parser.requireEnd(new TypeNameParser(parser.tokens).parseTypeName());
  }

  /** Parses text that consists of exactly one DISTRIBUTED clause, or is empty. */
  public static DefinitionStatement.@Nullable Distribution parseDistribution(String sql) {
    Parser parser = new Parser(sql);
    return parser
        .requireEnd(
            Optional.ofNullable(
                new DefinitionParser(parser.tokens, parser.queries).parseDistribution()))
        .orElse(null);
  }

  /** Returns whether an expression needs no parentheses as the DEFAULT of a column definition. */
  public static boolean isRestrictedExpression(String sql) {
    Parser parser = new Parser(sql);
    boolean isNegation = parser.tokens.isAt("not");
    parser.queries.getExpressionParser().parseRestrictedExpression();
    return !isNegation
        && parser.tokens.isAtKind(Kind.END)
        && !Pattern.compile("(?i)\\b(at\\s+time|collate)\\b").matcher(sql).find();
  }

  private <T> T requireEnd(T result) {
    if (!tokens.isAtKind(Kind.END)) {
      throw tokens.createSyntaxError();
    }
    return result;
  }

  private Statement parseStatement() {
    String keyword = tokens.peekToken().getBareText();
    if (UNSUPPORTED_STATEMENTS.contains(keyword)) {
      throw tokens.createUnsupported(keyword.toUpperCase(Locale.ROOT));
    }
    if (AccessParser.isAtAccessStatement(tokens)) {
      return new AccessParser(tokens).parseStatement();
    }
    if (IndexParser.isAtIndexStatement(tokens)) {
      return new IndexParser(tokens).parseStatement();
    }
    if (SessionStatementParser.KEYWORDS.contains(keyword)) {
      return new SessionStatementParser(tokens).parseStatement();
    }
    return switch (keyword) {
      case "create", "alter", "drop", "truncate" ->
          new DefinitionParser(tokens, queries).parseDefinition();
      case "copy" -> new CopyParser(tokens, dataStatements).parseCopy();
      case "declare", "fetch", "move", "close" ->
          new CursorParser(tokens, queries).parseStatement();
      case "comment", "lock", "prepare", "execute", "unlisten" ->
          new UtilityParser(tokens, queries).parseStatement();
      case "explain" -> parseExplain();
      case "call" -> parseCall();
      case "vacuum", "analyze", "analyse" -> parseMaintenance();
      default -> dataStatements.parseDataStatement();
    };
  }

  private Statement parseExplain() {
    tokens.expectTokens("explain");
    boolean isAnalyze = tokens.acceptAny("analyze", "analyse");
    boolean isVerbose = tokens.acceptTokens("verbose");
    if (tokens.isAt("(") && !tokens.isAtParenthesizedQuery() && !tokens.isAt("(", "(")) {
      for (Option option : OptionParser.parseOptionList(tokens)) {
        switch (option.name()) {
          case "analyze", "analyse" -> isAnalyze = OptionParser.getBooleanValue(option);
          case "verbose" -> isVerbose = OptionParser.getBooleanValue(option);
          case "costs" -> OptionParser.getBooleanValue(option); // Plans show no costs either way.
          default -> {
            if (!option.name().equals("format") || !option.values().equals(List.of("text"))) {
              throw OptionParser.createUnsupported("EXPLAIN", option);
            }
          }
        }
      }
    }
    tokens.refuseAnyKeyword("EXPLAIN of", "create", "declare", "execute", "refresh");
    return new Statement.Explain(dataStatements.parseDataStatement(), isAnalyze, isVerbose);
  }

  private Statement parseCall() {
    tokens.expectTokens("call");
    String name = tokens.readIdentifier().name();
    tokens.refuseFeature(!name.startsWith("lepanto_"), "CALL of a user-defined procedure");
    return new Statement.Call(
        name,
        tokens.acceptTokens("(", ")")
            ? List.of()
            : tokens.parseParenthesizedList(this::parseCallArgument));
  }

  private String parseCallArgument() {
    tokens.refuseFeature(
        !tokens.isAtKind(Kind.STRING) && !tokens.isAtKind(Kind.NUMBER),
        "a CALL argument other than a constant");
    return tokens.readToken().value();
  }

  private Statement parseMaintenance() {
    boolean isVacuum = tokens.readToken().matchesText("vacuum");
    if (isVacuum) {
      tokens.acceptAny("analyze", "analyse");
    }
    List<RelationName> tables =
        tokens.isAtIdentifier() ? tokens.parseList(tokens::readRelationName) : List.of();
    tokens.refuseFeature(
        !tokens.isAtStatementEnd(), "an option or column list in VACUUM or ANALYZE");
    return new Statement.Maintenance(isVacuum, tables);
  }
}
