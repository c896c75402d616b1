package io.lepanto.sql.parser;

import static io.lepanto.sql.parser.Identifiers.quoteIdentifier;

import io.lepanto.sql.catalog.ForeignKey;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.TemporaryNames;
import io.lepanto.sql.catalog.Validity;
import java.util.List;
import java.util.stream.Collectors;

/** Formats parts of the catalog as SQL. */
public final class CatalogSql {
  private CatalogSql() {}

  /** Returns SQL that names the relation in its session, even if another one shadows it. */
  public static String formatQualifiedName(String relationName) {
    return TemporaryNames.getSchema(relationName)
        + "."
        + quoteIdentifier(TemporaryNames.removeSchema(relationName));
  }

  /** Returns the text of {@code pg_get_constraintdef}, in which the parent is {@code parentSql}. */
  public static String formatForeignKey(
      ForeignKey key, Relation child, Relation parent, String parentSql) {
    return "FOREIGN KEY (%s) REFERENCES %s(%s)%s%s%s"
        .formatted(
            formatColumns(child, key.columns()),
            parentSql,
            formatColumns(parent, key.parentColumns()),
            key.onUpdate() == ForeignKey.Action.NO_ACTION
                ? ""
                : " ON UPDATE " + key.onUpdate().formatSql(),
            key.onDelete() == ForeignKey.Action.NO_ACTION
                ? ""
                : " ON DELETE " + key.onDelete().formatSql(),
            key.validity() == Validity.VALID ? "" : " NOT VALID");
  }

  private static String formatColumns(Relation table, List<Integer> columnIndexes) {
    return columnIndexes.stream()
        .map(index -> quoteIdentifier(table.columns().get(index).name()))
        .collect(Collectors.joining(", "));
  }
}
