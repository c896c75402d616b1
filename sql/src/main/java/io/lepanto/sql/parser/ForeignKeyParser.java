package io.lepanto.sql.parser;

import io.lepanto.sql.ast.DefinitionStatement;
import io.lepanto.sql.ast.Identifier;
import io.lepanto.sql.ast.RelationName;
import io.lepanto.sql.catalog.ForeignKey.Action;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Parses the REFERENCES clause of a constraint. */
record ForeignKeyParser(TokenStream tokens) {
  DefinitionStatement.Constraint parseReferences(@Nullable String name, List<Identifier> columns) {
    tokens.expectTokens("references");
    RelationName parent = tokens.readRelationName();
    List<Identifier> parentColumns = tokens.readOptionalIdentifierList();
    tokens.refuseKeywords("match", "partial");
    tokens.refuseFeature(
        columns.size() > 1 && tokens.isAt("match", "full"), "MATCH FULL on several columns");
    if (tokens.acceptTokens("match")) {
      tokens.expectAny("simple", "full");
    }
    Map<String, Action> actionsByEvent = new HashMap<>();
    while (!actionsByEvent.containsKey(tokens.peekToken(1).getBareText())
        && tokens.acceptTokens("on")) {
      actionsByEvent.put(tokens.expectAny("update", "delete"), parseAction());
    }
    // Some tools spell out these defaults.
    tokens.acceptTokens("not", "deferrable");
    tokens.acceptTokens("initially", "immediate");
    return new DefinitionStatement.ForeignKeyConstraint(
        name,
        columns,
        parent,
        parentColumns,
        actionsByEvent.getOrDefault("update", Action.NO_ACTION),
        actionsByEvent.getOrDefault("delete", Action.NO_ACTION));
  }

  private Action parseAction() {
    Action action = tokens.readConstant(Action.values());
    tokens.refuseFeature(tokens.isAt("("), "a column list in a referential action");
    return action;
  }
}
