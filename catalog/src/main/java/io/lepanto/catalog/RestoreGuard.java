package io.lepanto.catalog;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import io.lepanto.sql.analyzer.result.AnalyzedDefinition;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.security.Principal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps a partly restored database from being used. A restore creates its progress table together
 * with the schema and drops it after the last row, and meanwhile no other relation can be named.
 */
public final class RestoreGuard {
  public static final String PROGRESS_TABLE_NAME = "lepanto_restore_progress";

  private RestoreGuard() {}

  /** Fails with 55000 if {@code relationsByName} belongs to an unfinished restore. */
  static void checkAccess(Map<String, Relation> relationsByName, String name) {
    if (relationsByName.containsKey(PROGRESS_TABLE_NAME) && !name.equals(PROGRESS_TABLE_NAME)) {
      throw new DatabaseException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "relation \"%s\" is unavailable, because a restore has not finished".formatted(name))
          .withField(ErrorField.HINT, "If the restore command has ended, run it again to resume.");
    }
  }

  /** Fails with 42501 if {@code definition} would let an ordinary role block every relation. */
  public static void checkDefinition(AnalyzedDefinition definition, Principal principal) {
    if (definition.changes().stream()
        .anyMatch(
            change ->
                change.name().equals(PROGRESS_TABLE_NAME)
                    || (change.after() instanceof TableDescriptor table
                        && table.listIndexNames().contains(PROGRESS_TABLE_NAME)))) {
      principal.checkSuperuser("define the relation " + PROGRESS_TABLE_NAME);
    }
  }

  /** Fails with 55000 if a backup of {@code catalog} would contain the progress table. */
  public static void checkBackup(CatalogSnapshot catalog) {
    if (catalog.findRelation(Catalog.USER_SCHEMA, PROGRESS_TABLE_NAME) != null) {
      throw new DatabaseException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "a restore has not finished: the relation \"%s\" exists".formatted(PROGRESS_TABLE_NAME));
    }
  }

  /**
   * Returns the view of {@code catalog} through which a restore loads rows. It has no CHECK
   * constraints: the rows met them when they were written, and one that depends on the time or on a
   * setting could refuse them now. It has no foreign keys, since files are loaded in any order.
   */
  public static CatalogSnapshot removeGuard(CatalogSnapshot catalog) {
    Map<String, Relation> relationsByName = new LinkedHashMap<>();
    catalog
        .listUserRelations()
        .forEach(
            relation ->
                relationsByName.put(
                    relation.name(),
                    relation instanceof TableDescriptor table
                        ? table.withChecks(List.of()).withForeignKeys(List.of())
                        : relation));
    relationsByName.remove(PROGRESS_TABLE_NAME);
    return new CatalogSnapshot(relationsByName, catalog.getPolicy());
  }
}
