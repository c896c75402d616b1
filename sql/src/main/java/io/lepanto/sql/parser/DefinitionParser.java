package io.lepanto.sql.parser;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.sql.ast.DefinitionStatement;
import io.lepanto.sql.ast.DefinitionStatement.AddColumn;
import io.lepanto.sql.ast.DefinitionStatement.AddConstraint;
import io.lepanto.sql.ast.DefinitionStatement.AlterDefault;
import io.lepanto.sql.ast.DefinitionStatement.AlterNullability;
import io.lepanto.sql.ast.DefinitionStatement.Alteration;
import io.lepanto.sql.ast.DefinitionStatement.CheckConstraint;
import io.lepanto.sql.ast.DefinitionStatement.ColumnDefinition;
import io.lepanto.sql.ast.DefinitionStatement.Constraint;
import io.lepanto.sql.ast.DefinitionStatement.Distribution;
import io.lepanto.sql.ast.DefinitionStatement.DropColumn;
import io.lepanto.sql.ast.DefinitionStatement.DropConstraint;
import io.lepanto.sql.ast.DefinitionStatement.KeyConstraint;
import io.lepanto.sql.ast.DefinitionStatement.SourceExpression;
import io.lepanto.sql.ast.Identifier;
import io.lepanto.sql.ast.Option;
import io.lepanto.sql.ast.Query;
import io.lepanto.sql.ast.RelationName;
import io.lepanto.sql.ast.TypeName;
import io.lepanto.sql.ast.ValueExpression;
import io.lepanto.sql.catalog.TableProperties.CommitAction;
import io.lepanto.sql.catalog.TemporaryNames;
import io.lepanto.sql.parser.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses CREATE, ALTER, DROP and TRUNCATE. */
final class DefinitionParser {
  private static final Set<String> OTHER_OBJECT_KEYWORDS =
      Identifiers.splitWords(
          """
          access aggregate cast collation constraint conversion database default domain event
          extension foreign function global group index language large local materialized operator
          owned policy procedure publication recursive routine rule schema sequence server
          statistics subscription system tablespace temp temporary text transform trigger type
          unique unlogged view""");
  private static final Set<String> OTHER_TABLE_KEYWORDS =
      Identifiers.splitWords(
          """
          alter attach cluster collate compression constraint deferrable detach disable enable
          exclude force foreign generated include inherit inherits initially like no not nulls of
          on owner partition references rename replica reset set storage tablespace using validate
          with without enforced""");
  private static final Set<String> CONSTRAINT_KEYWORDS =
      Identifiers.splitWords("constraint primary unique check foreign like not");

  private final TokenStream tokens;
  private final QueryParser queries;
  private final ExpressionParser expressions;

  DefinitionParser(TokenStream tokens, QueryParser queries) {
    this.tokens = tokens;
    this.queries = queries;
    expressions = queries.getExpressionParser();
  }

  /** Distinguishes a DISTRIBUTED clause after a query from an alias of that name. */
  static boolean isAtDistribution(TokenStream tokens) {
    return tokens.isAt("distributed", "by")
        || tokens.isAt("distributed", "replicated")
        || tokens.isAt("distributed", "randomly");
  }

  DefinitionStatement parseDefinition() {
    String verb = tokens.expectAny("create", "alter", "drop", "truncate");
    if (verb.equals("truncate")) {
      tokens.acceptTokens("table");
      List<RelationName> names = tokens.parseList(tokens::readTableReference);
      boolean restartsIdentity = tokens.isAt("restart");
      if (tokens.acceptAny("restart", "continue")) {
        tokens.expectTokens("identity");
      }
      return new DefinitionStatement.Truncate(names, restartsIdentity, parseCascade());
    }
    if (verb.equals("alter") && (tokens.isAt("view") || tokens.isAt("index"))) {
      return new RenameParser(tokens).parseAlteration();
    }
    boolean orReplace = verb.equals("create") && tokens.acceptTokens("or", "replace");
    boolean isTemporary = verb.equals("create") && acceptTemporary();
    if (!orReplace && tokens.acceptTokens("sequence")) {
      return parseSequenceStatement(verb, isTemporary);
    }
    tokens.refuseFeature(isTemporary && tokens.isAt("view"), "a temporary view");
    boolean isView = !verb.equals("alter") && tokens.acceptTokens("view");
    if (!isView && (orReplace || !tokens.acceptTokens("table"))) {
      throw createKeywordError(OTHER_OBJECT_KEYWORDS, verb + " %s");
    }
    return switch (verb) {
      case "create" -> isView ? parseCreateView(orReplace) : parseCreateTable(isTemporary);
      case "alter" -> parseAlterTable();
      default -> {
        boolean ifExists = tokens.acceptTokens("if", "exists");
        List<RelationName> names = tokens.parseList(tokens::readRelationName);
        yield new DefinitionStatement.Drop(isView, names, ifExists, parseCascade());
      }
    };
  }

  /** Reads the name of a new relation, and gives a temporary one its schema. */
  static RelationName readNewName(TokenStream tokens, boolean isTemporary) {
    RelationName name = tokens.readRelationName();
    if (isTemporary
        && name.schema() != null
        && !TemporaryNames.SCHEMA_ALIAS.equals(name.schema())) {
      throw new DatabaseException(
          SqlState.INVALID_TABLE_DEFINITION,
          "cannot create temporary relation in non-temporary schema");
    }
    return isTemporary
        ? new RelationName(TemporaryNames.SCHEMA_ALIAS, name.name(), name.position())
        : name;
  }

  private boolean acceptTemporary() {
    if (tokens.peekToken(1).getBareText().matches("temp(orary)?")) {
      tokens.acceptAny("local", "global");
    }
    return tokens.acceptAny("temp", "temporary");
  }

  private DefinitionStatement parseSequenceStatement(String verb, boolean isTemporary) {
    if (verb.equals("drop")) {
      boolean ifExists = tokens.acceptTokens("if", "exists");
      return new DefinitionStatement.DropSequences(
          tokens.parseList(tokens::readRelationName), ifExists, parseCascade());
    }
    SequenceParser sequences = new SequenceParser(tokens);
    return verb.equals("create") ? sequences.parseCreate(isTemporary) : sequences.parseAlter();
  }

  /** Returns 0A000 if the next token is one of {@code keywords}, and otherwise a syntax error. */
  private DatabaseException createKeywordError(Set<String> keywords, String featurePattern) {
    if (!tokens.isAtAny(keywords)) {
      return tokens.createSyntaxError();
    }
    String keyword = tokens.peekToken().value();
    return tokens.createUnsupported(featurePattern.replace("%s", keyword).toUpperCase(Locale.ROOT));
  }

  private void refuseOtherTableClauses() {
    if (tokens.isAtAny(OTHER_TABLE_KEYWORDS)) {
      throw createTableClauseError();
    }
  }

  private DatabaseException createTableClauseError() {
    return createKeywordError(OTHER_TABLE_KEYWORDS, "table ... %s");
  }

  private boolean parseCascade() {
    return !tokens.acceptTokens("restrict") && tokens.acceptTokens("cascade");
  }

  private DefinitionStatement parseCreateView(boolean orReplace) {
    RelationName name = tokens.readRelationName();
    List<Identifier> columns = tokens.readOptionalIdentifierList();
    tokens.refuseFeature(tokens.isAt("with"), "a view option");
    tokens.expectTokens("as");
    Token first = tokens.peekToken();
    Query query = queries.parseQuery();
    tokens.refuseFeature(tokens.isAt("with"), "WITH CHECK OPTION");
    return new DefinitionStatement.CreateView(
        name, orReplace, columns, query, tokens.getSourceSince(first));
  }

  private DefinitionStatement parseCreateTable(boolean isTemporary) {
    boolean ifNotExists = tokens.acceptTokens("if", "not", "exists");
    RelationName name = readNewName(tokens, isTemporary);
    Token afterFirstName = tokens.peekToken(2);
    if (!tokens.isAt("(") || afterFirstName.matchesText(",") || afterFirstName.matchesText(")")) {
      return parseCreateTableAs(name, ifNotExists);
    }
    tokens.expectTokens("(");
    tokens.refuseFeature(tokens.isAt(")"), "a table without columns");
    List<ColumnDefinition> columns = new ArrayList<>();
    List<Constraint> constraints = new ArrayList<>();
    do {
      if (isAtTableConstraint()) {
        constraints.add(parseTableConstraint().constraint());
      } else {
        columns.add(parseColumn(name, constraints));
      }
    } while (tokens.acceptTokens(","));
    tokens.expectTokens(")");
    CommitAction commitAction = parseTableOptions(name);
    return new DefinitionStatement.CreateTable(
        name,
        ifNotExists,
        List.copyOf(columns),
        List.copyOf(constraints),
        parseDistribution(),
        commitAction);
  }

  private DefinitionStatement parseCreateTableAs(RelationName name, boolean ifNotExists) {
    List<Identifier> columns = tokens.readOptionalIdentifierList();
    CommitAction commitAction = parseTableOptions(name);
    tokens.expectTokens("as");
    tokens.refuseKeywords("execute");
    Query query = queries.parseQuery();
    boolean hasData =
        tokens.acceptTokens("with", "data") || !tokens.acceptTokens("with", "no", "data");
    return new DefinitionStatement.CreateTableAs(
        name, ifNotExists, columns, query, hasData, parseDistribution(), commitAction);
  }

  /** Accepts only {@code fillfactor=100}, which describes how segments are always written. */
  private CommitAction parseTableOptions(RelationName table) {
    if (tokens.acceptTokens("with")) {
      for (Option option : OptionParser.parseOptionList(tokens)) {
        if (!option.name().equals("fillfactor") || !option.values().equals(List.of("100"))) {
          throw OptionParser.createUnsupported("storage", option);
        }
      }
    }
    if (!tokens.acceptTokens("on", "commit")) {
      refuseOtherTableClauses();
      return CommitAction.PRESERVE_ROWS;
    } else if (!TemporaryNames.SCHEMA_ALIAS.equals(table.schema())) {
      throw new DatabaseException(
          SqlState.INVALID_TABLE_DEFINITION, "ON COMMIT can only be used on temporary tables");
    }
    return tokens.readConstant(CommitAction.values());
  }

  @Nullable Distribution parseDistribution() {
    int position = tokens.getPosition();
    if (!tokens.acceptTokens("distributed")) {
      return null;
    }
    String method = tokens.expectAny("by", "replicated", "randomly");
    List<Identifier> columns =
        method.equals("by") ? tokens.parseParenthesizedList(tokens::readIdentifier) : List.of();
    return new Distribution(method.equals("replicated"), columns, position);
  }

  private boolean isAtTableConstraint() {
    return tokens.isAtAny(CONSTRAINT_KEYWORDS)
        || tokens.isAt("exclude", "using")
        || tokens.isAt("exclude", "(");
  }

  private AddConstraint parseTableConstraint() {
    int position = tokens.getPosition();
    Constraint constraint = parseConstraint(parseConstraintName(), this::parseKeyColumns, position);
    boolean isNotValid =
        !(constraint instanceof KeyConstraint) && tokens.acceptTokens("not", "valid");
    refuseOtherTableClauses();
    return new AddConstraint(constraint, isNotValid);
  }

  private List<Identifier> parseKeyColumns() {
    tokens.refuseKeywords("using", "index");
    return tokens.parseParenthesizedList(
        () -> {
          Identifier column = tokens.readIdentifier();
          tokens.refuseKeywords("without", "overlaps");
          return column;
        });
  }

  private @Nullable String parseConstraintName() {
    return tokens.acceptTokens("constraint") ? tokens.readIdentifier().name() : null;
  }

  private Constraint parseConstraint(
      @Nullable String name, Supplier<List<Identifier>> keyColumns, int position) {
    if (tokens.acceptTokens("foreign", "key") || tokens.isAt("references")) {
      return new ForeignKeyParser(tokens).parseReferences(name, keyColumns.get());
    } else if (tokens.acceptTokens("check")) {
      return new CheckConstraint(
          name, tokens.parseParenthesized(() -> parseWithSource(expressions::parseExpression)));
    }
    boolean isPrimary = tokens.acceptTokens("primary");
    if (isPrimary) {
      tokens.expectTokens("key");
    } else if (!tokens.acceptTokens("unique") || tokens.isAt("nulls")) {
      throw createTableClauseError();
    }
    return new KeyConstraint(name, isPrimary, keyColumns.get(), position);
  }

  private SourceExpression parseWithSource(Supplier<ValueExpression> expressionParser) {
    Token first = tokens.peekToken();
    return new SourceExpression(expressionParser.get(), tokens.getSourceSince(first));
  }

  /** Parses a column, and adds its key and check constraints to {@code constraints}. */
  private ColumnDefinition parseColumn(RelationName table, List<Constraint> constraints) {
    Identifier column = tokens.readIdentifier();
    TypeName type = new TypeNameParser(tokens).parseTypeName();
    String subject = "column \"%s\" of table \"%s\"".formatted(column.name(), table.name());
    Boolean isNotNull = null;
    SourceExpression defaultValue = null;
    DefinitionStatement.IdentityClause identity = null;
    while (tokens.isAtKind(Kind.WORD)) {
      int position = tokens.getPosition();
      String constraintName = parseConstraintName();
      boolean declaresNotNull = tokens.acceptTokens("not", "null");
      if (declaresNotNull || tokens.acceptTokens("null")) {
        if (isNotNull != null && isNotNull != declaresNotNull) {
          throw TokenStream.createSyntaxError(
              "conflicting NULL/NOT NULL declarations for " + subject, position);
        }
        isNotNull = declaresNotNull;
      } else if (tokens.isAt("default") || tokens.isAt("generated")) {
        if (defaultValue != null || identity != null) {
          throw TokenStream.createSyntaxError(
              "multiple default values specified for " + subject, position);
        }
        if (tokens.acceptTokens("default")) {
          defaultValue = parseWithSource(expressions::parseRestrictedExpression);
        } else {
          identity = new SequenceParser(tokens).parseIdentity();
        }
      } else if (tokens.isAt("collate") && tokens.peekToken(1).value().equals("C")) {
        tokens.expectTokens("collate");
        tokens.readLabel();
      } else {
        constraints.add(parseConstraint(constraintName, () -> List.of(column), position));
      }
    }
    if (identity != null && Boolean.FALSE.equals(isNotNull)) {
      throw TokenStream.createSyntaxError(
          "conflicting NULL/NOT NULL declarations for " + subject, column.position());
    }
    return new ColumnDefinition(
        column, type, identity != null || Boolean.TRUE.equals(isNotNull), defaultValue, identity);
  }

  private DefinitionStatement parseAlterTable() {
    boolean ifExists = tokens.acceptTokens("if", "exists");
    tokens.refuseAnyKeyword("ALTER TABLE", "all");
    RelationName name = tokens.readTableReference();
    if (tokens.isAt("rename")) {
      return new RenameParser(tokens)
          .parseRename(DefinitionStatement.Rename.Command.TABLE, name, ifExists);
    }
    return new DefinitionStatement.AlterTable(
        name, ifExists, tokens.parseList(() -> parseAlteration(name)));
  }

  private Alteration parseColumnAlteration(Identifier column) {
    Alteration identityChange = new SequenceParser(tokens).parseIdentityAlteration(column);
    if (identityChange != null) {
      return identityChange;
    }
    if (tokens.acceptTokens("set", "default")) {
      return new AlterDefault(column, parseWithSource(expressions::parseExpression));
    }
    if (tokens.acceptTokens("drop", "default")) {
      return new AlterDefault(column, null);
    }
    boolean isNullable = tokens.acceptTokens("drop", "not", "null");
    tokens.refuseFeature(
        !isNullable && !tokens.acceptTokens("set", "not", "null"),
        "altering a column other than by DEFAULT or NOT NULL");
    return new AlterNullability(column, isNullable);
  }

  private Alteration parseAlteration(RelationName table) {
    if (tokens.acceptTokens("add")) {
      if (isAtTableConstraint()) {
        return parseTableConstraint();
      }
      tokens.acceptTokens("column");
      boolean ifNotExists = tokens.acceptTokens("if", "not", "exists");
      List<Constraint> constraints = new ArrayList<>();
      ColumnDefinition column = parseColumn(table, constraints);
      return new AddColumn(column, List.copyOf(constraints), ifNotExists);
    }
    if (tokens.acceptTokens("validate", "constraint")) {
      return new DefinitionStatement.ValidateConstraint(tokens.readIdentifier().name());
    }
    if (tokens.acceptTokens("drop", "constraint")) {
      boolean ifExists = tokens.acceptTokens("if", "exists");
      return new DropConstraint(tokens.readIdentifier().name(), ifExists, parseCascade());
    }
    if (tokens.acceptTokens("alter")) {
      tokens.refuseAnyKeyword("ALTER", "constraint");
      tokens.acceptTokens("column");
      return parseColumnAlteration(tokens.readIdentifier());
    }
    if (!tokens.acceptTokens("drop")) {
      throw createKeywordError(OTHER_TABLE_KEYWORDS, "alter table ... %s");
    }
    tokens.acceptTokens("column");
    boolean ifExists = tokens.acceptTokens("if", "exists");
    return new DropColumn(tokens.readIdentifier(), ifExists, parseCascade());
  }
}
