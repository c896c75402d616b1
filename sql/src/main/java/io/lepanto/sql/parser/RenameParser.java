package io.lepanto.sql.parser;

import io.lepanto.sql.ast.DefinitionStatement.Rename;
import io.lepanto.sql.ast.Identifier;
import io.lepanto.sql.ast.RelationName;

/** Parses the RENAME clause of ALTER TABLE, ALTER VIEW and ALTER INDEX. */
record RenameParser(TokenStream tokens) {
  /** Parses what follows ALTER in a statement that can only rename. */
  Rename parseAlteration() {
    boolean isView = tokens.expectAny("view", "index").equals("view");
    Rename.Command command = isView ? Rename.Command.VIEW : Rename.Command.INDEX;
    boolean ifExists = tokens.acceptTokens("if", "exists");
    tokens.refuseAnyKeyword("ALTER " + command, "all");
    RelationName relation = tokens.readRelationName();
    tokens.refuseFeature(!tokens.isAt("rename"), "ALTER " + command + " other than RENAME");
    return parseRename(command, relation, ifExists);
  }

  Rename parseRename(Rename.Command command, RelationName relation, boolean ifExists) {
    tokens.expectTokens("rename");
    Identifier column = null;
    String constraint = null;
    if (command == Rename.Command.TABLE && tokens.acceptTokens("constraint")) {
      constraint = tokens.readIdentifier().name();
    } else if (command != Rename.Command.INDEX && !tokens.isAt("to")) {
      tokens.acceptTokens("column");
      column = tokens.readIdentifier();
    }
    tokens.expectTokens("to");
    return new Rename(
        command, relation, ifExists, column, constraint, tokens.readIdentifier().name());
  }
}
