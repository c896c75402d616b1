package io.lepanto.sql.parser;

import io.lepanto.sql.ast.DefinitionStatement;
import io.lepanto.sql.ast.Identifier;
import io.lepanto.sql.ast.RelationName;
import io.lepanto.sql.ast.SessionStatement;
import io.lepanto.sql.ast.Statement;
import io.lepanto.sql.ast.TypeName;
import io.lepanto.sql.parser.Token.Kind;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;

/** Parses COMMENT, LOCK, PREPARE, EXECUTE and UNLISTEN. */
record UtilityParser(TokenStream tokens, QueryParser queries) {
  private static final List<String> LOCK_MODES =
      List.of(
          "access share",
          "row share",
          "row exclusive",
          "share",
          "share row exclusive",
          "exclusive",
          "access exclusive");

  Statement parseStatement() {
    return switch (tokens.readLabel()) {
      case "comment" -> parseComment();
      case "lock" -> parseLock();
      case "prepare" -> parsePrepare();
      case "execute" ->
          new Statement.Execute(
              tokens.readIdentifier().name(),
              parseOptionalList(queries.getExpressionParser()::parseExpression));
      default -> {
        if (!tokens.acceptTokens("*")) {
          tokens.readIdentifier();
        }
        yield new SessionStatement.Unlisten();
      }
    };
  }

  private Statement parseComment() {
    tokens.expectTokens("on");
    String kindName = tokens.readLabel();
    Identifier part = null;
    RelationName relation;
    switch (kindName) {
      case "table", "view", "sequence", "index" -> relation = tokens.readRelationName();
      case "constraint" -> {
        part = tokens.readIdentifier();
        tokens.expectTokens("on");
        relation = tokens.readRelationName();
      }
      case "column" -> {
        int position = tokens.getPosition();
        String schema = tokens.peekToken(3).matchesText(".") ? readQualifier() : null;
        relation = new RelationName(schema, readQualifier(), position);
        part = new Identifier(tokens.readLabel(), position);
      }
      default -> throw tokens.createUnsupported("COMMENT ON " + kindName.toUpperCase(Locale.ROOT));
    }
    tokens.expectTokens("is");
    return new DefinitionStatement.Comment(
        kindName,
        relation,
        part,
        tokens.acceptTokens("null") ? "" : tokens.expectKind(Kind.STRING));
  }

  private String readQualifier() {
    String name = tokens.readLabel();
    tokens.expectTokens(".");
    return name;
  }

  private Statement parseLock() {
    tokens.acceptTokens("table");
    List<RelationName> tables = tokens.parseList(tokens::readTableReference);
    String mode = tokens.acceptTokens("in") ? parseLockMode() : LOCK_MODES.getLast();

    return new Statement.LockTables(
        tables, mode.toUpperCase(Locale.ROOT), !tokens.acceptTokens("nowait"));
  }

  private String parseLockMode() {
    tokens.refuseKeywords("share", "update", "exclusive", "mode");
    for (String mode : LOCK_MODES) {
      if (tokens.acceptTokens((mode + " mode").split(" "))) {
        return mode;
      }
    }
    throw tokens.createSyntaxError();
  }

  private Statement parsePrepare() {
    tokens.refuseFeature(
        tokens.isAt("transaction") && tokens.peekToken(1).kind() == Kind.STRING,
        "a prepared transaction");
    String name = tokens.readIdentifier().name();
    List<TypeName> types = parseOptionalList(new TypeNameParser(tokens)::parseTypeName);
    tokens.expectTokens("as");
    return new Statement.Prepare(
        name, types, new DataStatementParser(tokens, queries).parseDataStatement());
  }

  private <T> List<T> parseOptionalList(Supplier<T> elementParser) {
    return tokens.isAt("(") ? tokens.parseParenthesizedList(elementParser) : List.of();
  }
}
