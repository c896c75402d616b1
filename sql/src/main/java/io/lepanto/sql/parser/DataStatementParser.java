package io.lepanto.sql.parser;

import io.lepanto.sql.ast.DataStatement;
import io.lepanto.sql.ast.DataStatement.Assignment;
import io.lepanto.sql.ast.DataStatement.OnConflict;
import io.lepanto.sql.ast.FromItem;
import io.lepanto.sql.ast.Identifier;
import io.lepanto.sql.ast.Query;
import io.lepanto.sql.ast.Query.CommonTable;
import io.lepanto.sql.ast.RelationName;
import io.lepanto.sql.ast.SelectItem;
import io.lepanto.sql.ast.ValueExpression;
import io.lepanto.sql.ast.ValueExpression.RowConstructor;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Parses INSERT, UPDATE and DELETE, and delegates queries. */
final class DataStatementParser {
  private final TokenStream tokens;
  private final QueryParser queries;

  DataStatementParser(TokenStream tokens, QueryParser queries) {
    this.tokens = tokens;
    this.queries = queries;
  }

  DataStatement parseDataStatement() {
    List<CommonTable> with = queries.parseWith();
    tokens.refuseKeywords("merge");
    if (tokens.acceptTokens("insert")) {
      return parseInsert(with);
    }
    if (tokens.acceptTokens("update")) {
      return new DataStatement.Update(
          with,
          parseTarget(),
          parseAssignments(),
          queries.parseFromList("from"),
          parseWhere(),
          parseReturning());
    }
    if (tokens.acceptTokens("delete")) {
      tokens.expectTokens("from");
      return new DataStatement.Delete(
          with, parseTarget(), queries.parseFromList("using"), parseWhere(), parseReturning());
    }
    return queries.parseQueryAfterWith(with);
  }

  private DataStatement parseInsert(List<CommonTable> with) {
    tokens.expectTokens("into");
    RelationName name = tokens.readRelationName();
    FromItem.Table target =
        new FromItem.Table(name, tokens.acceptTokens("as") ? readAlias() : null);
    List<Identifier> columns =
        tokens.isAt("(") && !tokens.isAtParenthesizedQuery()
            ? tokens.parseParenthesizedList(this::readTargetColumn)
            : List.of();
    DataStatement.Overriding overriding = DataStatement.Overriding.NONE;
    if (tokens.acceptTokens("overriding")) {
      overriding =
          DataStatement.Overriding.valueOf(
              tokens.expectAny("system", "user").toUpperCase(Locale.ROOT));
      tokens.expectTokens("value");
    }
    Query source =
        columns.isEmpty() && tokens.acceptTokens("default", "values") ? null : queries.parseQuery();
    OnConflict onConflict = tokens.isAt("on") ? parseOnConflict() : null;
    return new DataStatement.Insert(
        with, target, columns, overriding, source, onConflict, parseReturning());
  }

  private OnConflict parseOnConflict() {
    int position = tokens.getPosition();
    tokens.expectTokens("on", "conflict");
    Identifier constraint =
        tokens.acceptTokens("on", "constraint") ? tokens.readIdentifier() : null;
    List<Identifier> columns =
        constraint == null && tokens.isAt("(")
            ? tokens.parseParenthesizedList(this::readConflictColumn)
            : List.of();
    tokens.refuseFeature(tokens.isAt("where"), "an index predicate in ON CONFLICT");
    tokens.expectTokens("do");
    if (tokens.expectAny("nothing", "update").equals("nothing")) {
      return new OnConflict(columns, constraint, List.of(), null, position);
    }
    return new OnConflict(columns, constraint, parseAssignments(), parseWhere(), position);
  }

  private Identifier readTargetColumn() {
    Identifier column = tokens.readIdentifier();
    tokens.refuseFeature(tokens.isAt("[") || tokens.isAt("."), "assignment to a part of a column");
    return column;
  }

  private Identifier readConflictColumn() {
    Token next = tokens.peekToken(1);
    tokens.refuseFeature(
        !tokens.isAt(")") && !next.matchesText(",") && !next.matchesText(")"),
        "an index expression in ON CONFLICT");
    return tokens.readIdentifier();
  }

  private FromItem.Table parseTarget() {
    RelationName name = tokens.readTableReference();
    boolean hasAlias =
        tokens.acceptTokens("as") || (tokens.isAtIdentifier() && !tokens.isAt("set"));
    return new FromItem.Table(name, hasAlias ? readAlias() : null);
  }

  private FromItem.Alias readAlias() {
    return new FromItem.Alias(tokens.readIdentifier().name(), List.of());
  }

  private List<Assignment> parseAssignments() {
    tokens.expectTokens("set");
    List<Assignment> assignments = new ArrayList<>();
    do {
      if (tokens.isAt("(")) {
        assignments.addAll(parseRowAssignment());
      } else {
        Identifier column = readTargetColumn();
        tokens.expectTokens("=");
        assignments.add(new Assignment(column, queries.getExpressionParser().parseExpression()));
      }
    } while (tokens.acceptTokens(","));
    return List.copyOf(assignments);
  }

  private List<Assignment> parseRowAssignment() {
    List<Identifier> columns = tokens.parseParenthesizedList(this::readTargetColumn);
    tokens.expectTokens("=");
    tokens.refuseFeature(tokens.isAtParenthesizedQuery(), "a subquery that assigns a column list");
    ValueExpression source = queries.getExpressionParser().parseExpression();
    tokens.refuseFeature(
        source.getFields().stream().anyMatch(ValueExpression.Wildcard.class::isInstance),
        "expansion of a composite value");
    if (!(source instanceof RowConstructor row) || row.fields().size() != columns.size()) {
      throw TokenStream.createSyntaxError(
          "number of columns does not match number of values", source.position());
    }
    return IntStream.range(0, columns.size())
        .mapToObj(index -> new Assignment(columns.get(index), row.fields().get(index)))
        .toList();
  }

  private @Nullable ValueExpression parseWhere() {
    tokens.refuseKeywords("where", "current", "of");
    return queries.parseCondition("where");
  }

  private List<SelectItem> parseReturning() {
    tokens.refuseKeywords("returning", "with");
    return tokens.acceptTokens("returning") ? queries.parseSelectItems() : List.of();
  }
}
