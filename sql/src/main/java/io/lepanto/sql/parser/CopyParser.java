package io.lepanto.sql.parser;

import io.lepanto.sql.ast.DataStatement;
import io.lepanto.sql.ast.Identifier;
import io.lepanto.sql.ast.Option;
import io.lepanto.sql.ast.RelationName;
import io.lepanto.sql.ast.Statement;
import io.lepanto.sql.parser.Token.Kind;
import java.util.ArrayList;
import java.util.List;

/** Parses COPY, and translates the unparenthesized option syntax to the parenthesized one. */
final class CopyParser {
  private final TokenStream tokens;
  private final DataStatementParser dataStatements;

  CopyParser(TokenStream tokens, DataStatementParser dataStatements) {
    this.tokens = tokens;
    this.dataStatements = dataStatements;
  }

  Statement.Copy parseCopy() {
    tokens.expectTokens("copy");
    if (tokens.isAt("(")) {
      DataStatement query = tokens.parseParenthesized(dataStatements::parseDataStatement);
      tokens.expectTokens("to");
      return new Statement.Copy(null, List.of(), query, false, parseStreamAndOptions());
    }
    RelationName table = tokens.readRelationName();
    List<Identifier> columns = tokens.readOptionalIdentifierList();
    boolean isFrom = tokens.expectAny("from", "to").equals("from");
    return new Statement.Copy(table, columns, null, isFrom, parseStreamAndOptions());
  }

  private List<Option> parseStreamAndOptions() {
    tokens.refuseFeature(
        tokens.isAtKind(Kind.STRING) || tokens.isAt("program"),
        "COPY with a file or program on the server");
    tokens.expectAny("stdin", "stdout");
    tokens.acceptTokens("with");
    List<Option> options = new ArrayList<>();
    if (tokens.isAt("(")) {
      options.addAll(OptionParser.parseOptionList(tokens));
    } else {
      while (!tokens.isAtStatementEnd() && !tokens.isAt("where")) {
        options.add(parseLegacyOption());
      }
    }
    tokens.refuseFeature(tokens.isAt("where"), "COPY with WHERE");
    return List.copyOf(options);
  }

  private Option parseLegacyOption() {
    int position = tokens.getPosition();
    if (tokens.isAt("binary") || tokens.isAt("csv")) {
      return new Option("format", List.of(tokens.readLabel()), position);
    }
    if (tokens.isAt("header") || tokens.isAt("freeze")) {
      return new Option(tokens.readLabel(), List.of(), position);
    }
    if (tokens.acceptTokens("force")) {
      String name =
          tokens.acceptTokens("not", "null") ? "not_null" : tokens.expectAny("quote", "null");
      List<String> columns =
          tokens.acceptTokens("*")
              ? List.of("*")
              : tokens.parseList(() -> tokens.readIdentifier().name());
      return new Option("force_" + name, columns, position);
    }
    String name = tokens.expectAny("delimiter", "null", "quote", "escape", "encoding");
    tokens.acceptTokens("as");
    return new Option(name, List.of(tokens.expectKind(Kind.STRING)), position);
  }
}
