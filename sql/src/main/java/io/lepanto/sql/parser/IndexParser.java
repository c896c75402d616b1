package io.lepanto.sql.parser;

import io.lepanto.sql.ast.DefinitionStatement;
import io.lepanto.sql.ast.Identifier;
import io.lepanto.sql.ast.RelationName;
import java.util.List;

/** Parses CREATE INDEX, DROP INDEX and REINDEX. */
record IndexParser(TokenStream tokens) {
  static boolean isAtIndexStatement(TokenStream tokens) {
    return tokens.isAt("create", "index")
        || tokens.isAt("create", "unique")
        || tokens.isAt("drop", "index")
        || tokens.isAt("reindex");
  }

  DefinitionStatement parseStatement() {
    return switch (tokens.expectAny("create", "drop", "reindex")) {
      case "create" -> parseCreate();
      case "drop" -> parseDrop();
      default -> parseReindex();
    };
  }

  private DefinitionStatement parseCreate() {
    boolean isUnique = tokens.acceptTokens("unique");
    tokens.expectTokens("index");
    boolean isConcurrent = tokens.acceptTokens("concurrently");
    boolean ifNotExists = tokens.acceptTokens("if", "not", "exists");
    String name = tokens.isAt("on") && !ifNotExists ? null : tokens.readIdentifier().name();
    tokens.expectTokens("on");
    RelationName table = tokens.readTableReference();
    if (tokens.acceptTokens("using") && !tokens.acceptTokens("btree")) {
      throw tokens.isAtIdentifier()
          ? tokens.createUnsupported("an index method other than btree")
          : tokens.createSyntaxError();
    }
    List<Identifier> columns = tokens.parseParenthesizedList(this::parseColumn);
    List<Identifier> includedColumns =
        tokens.acceptTokens("include")
            ? tokens.parseParenthesizedList(tokens::readIdentifier)
            : List.of();
    tokens.acceptTokens("nulls", "distinct");
    tokens.refuseKeywords("nulls", "not", "distinct");
    tokens.refuseAnyKeyword("CREATE INDEX ...", "with", "tablespace", "where");
    return new DefinitionStatement.CreateIndex(
        name, ifNotExists, table, isUnique, columns, includedColumns, isConcurrent);
  }

  /** Ignores the column's sort order, because no plan takes its order from an index. */
  private Identifier parseColumn() {
    tokens.refuseFeature(
        tokens.isAt("(")
            || tokens.peekToken(1).matchesText("(")
            || tokens.peekToken(1).matchesText("."),
        "an index on an expression");
    Identifier column = tokens.readIdentifier();
    tokens.refuseFeature(
        tokens.isAt("collate") || (tokens.isAtIdentifier() && !tokens.isAt("nulls")),
        "a collation or an operator class in an index");
    tokens.acceptAny("asc", "desc");
    if (tokens.acceptTokens("nulls")) {
      tokens.expectAny("first", "last");
    }
    return column;
  }

  private DefinitionStatement parseDrop() {
    tokens.expectTokens("index");
    tokens.acceptTokens("concurrently");
    boolean ifExists = tokens.acceptTokens("if", "exists");
    List<RelationName> names = tokens.parseList(tokens::readRelationName);
    return new DefinitionStatement.DropIndex(
        names, ifExists, !tokens.acceptTokens("restrict") && tokens.acceptTokens("cascade"));
  }

  private DefinitionStatement parseReindex() {
    tokens.refuseFeature(tokens.isAt("("), "an option of REINDEX");
    tokens.refuseAnyKeyword("REINDEX", "schema", "database", "system");
    boolean isTable = tokens.expectAny("table", "index").equals("table");
    boolean isConcurrent = tokens.acceptTokens("concurrently");
    return new DefinitionStatement.Reindex(isTable, tokens.readRelationName(), isConcurrent);
  }
}
