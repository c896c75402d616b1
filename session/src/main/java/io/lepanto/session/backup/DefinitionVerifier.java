package io.lepanto.session.backup;

import io.lepanto.catalog.system.SystemTables;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.sql.analyzer.Analyzer;
import io.lepanto.sql.ast.DefinitionStatement;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import io.lepanto.sql.catalog.ViewDescriptor;
import io.lepanto.sql.parser.Parser;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Replays the schema statements of a backup on an empty catalog in memory, so that definitions that
 * cannot be restored fail the backup, and not its restore.
 */
final class DefinitionVerifier implements Catalog {
  private final Map<String, Relation> relationsByName = new HashMap<>();
  private long lastId;

  private DefinitionVerifier() {}

  /** Fails with 55000 unless {@code statements} recreate the relations of {@code expected}. */
  static void verifyDefinitions(List<String> statements, Catalog expected, Analyzer analyzer) {
    DefinitionVerifier restored = new DefinitionVerifier();
    statements.forEach(sql -> restored.applyStatement(sql, analyzer));
    for (Relation relation : expected.listUserRelations()) {
      Relation copy = restored.relationsByName.get(relation.name());
      if (copy == null || !listVisibleColumns(copy).equals(listVisibleColumns(relation))) {
        throw createError("relation \"%s\" would get other columns".formatted(relation.name()));
      }
    }
  }

  @Override
  public @Nullable Relation findRelation(String schema, String name) {
    return schema.equals(USER_SCHEMA)
        ? relationsByName.get(name)
        : SystemTables.findTable(schema, name);
  }

  @Override
  public Collection<Relation> listUserRelations() {
    return relationsByName.values();
  }

  private void applyStatement(String sql, Analyzer analyzer) {
    try {
      DefinitionStatement statement = (DefinitionStatement) Parser.parseStatements(sql).getFirst();
      analyzer
          .analyzeDefinition(statement, this, () -> ++lastId)
          .changes()
          .forEach(change -> relationsByName.compute(change.name(), (_, _) -> change.after()));
    } catch (DatabaseException error) {
      throw createError("%s, in %s".formatted(error.getMessage(), sql));
    }
  }

  /** Omits the types of a view, which come from its query and can differ between versions. */
  private static List<?> listVisibleColumns(Relation relation) {
    return relation instanceof ViewDescriptor
        ? relation.columns().stream().map(ColumnDescriptor::name).toList()
        : relation.columns().stream().filter(column -> !column.isHidden()).toList();
  }

  private static DatabaseException createError(String reason) {
    return new DatabaseException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "a backup could not be restored: " + reason);
  }
}
