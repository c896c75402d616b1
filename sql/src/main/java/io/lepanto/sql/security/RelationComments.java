package io.lepanto.sql.security;

import static io.lepanto.sql.parser.Identifiers.quoteIdentifier;

import io.lepanto.sql.catalog.ForeignKey;
import io.lepanto.sql.catalog.IndexDescriptor;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import io.lepanto.sql.catalog.Validity;
import io.lepanto.sql.parser.CatalogSql;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The comments on a relation and on its columns, indexes and constraints. Like an access list they
 * have a catalog row of their own, so changing one neither invalidates plans nor delays writes.
 */
public record RelationComments(String relationName, long version, Map<String, String> textsByPart)
    implements SecurityEntry {
  public static final String RELATION_KEY = "";

  public static String formatKey(String relationName) {
    return KEY_PREFIX + "comments on " + relationName;
  }

  public static String formatColumnKey(int columnIndex) {
    return "column " + columnIndex;
  }

  public static String formatIndexKey(String name) {
    return "index " + name;
  }

  public static String formatConstraintKey(String name) {
    return "constraint " + name;
  }

  /** Returns the key that an index or a constraint has under {@code newName}. */
  public static String renameKey(String key, String newName) {
    return key.substring(0, key.indexOf(' ') + 1) + newName;
  }

  /** Returns what follows COMMENT ON for each part of {@code relation}, by the key of the part. */
  public static Map<String, String> describeParts(Relation relation) {
    String name = CatalogSql.formatQualifiedName(relation.name());
    Map<String, String> parts = new LinkedHashMap<>();
    parts.put(RELATION_KEY, relation.getKindName().toUpperCase(Locale.ROOT) + " " + name);
    for (int index = 0; index < relation.columns().size(); index++) {
      ColumnDescriptor column = relation.columns().get(index);
      if (!column.isHidden()) {
        parts.put(formatColumnKey(index), "COLUMN " + name + "." + quoteIdentifier(column.name()));
      }
    }
    if (relation instanceof TableDescriptor table) {
      List<String> indexNames =
          Stream.concat(
                  Stream.of(table.primaryKeyName()).filter(_ -> table.hasPrimaryKey()),
                  table.listValidIndexes().stream().map(IndexDescriptor::getName))
              .toList();
      indexNames.forEach(
          index ->
              parts.put(formatIndexKey(index), "INDEX " + CatalogSql.formatQualifiedName(index)));
      Stream.of(
              indexNames.stream().filter(index -> !table.listIndexNames().contains(index)),
              table.checks().stream()
                  .filter(check -> check.validity() != Validity.PENDING)
                  .map(TableDescriptor.CheckConstraint::name),
              table.properties().foreignKeys().stream()
                  .filter(key -> key.validity() != Validity.PENDING)
                  .map(ForeignKey::name))
          .flatMap(names -> names)
          .forEach(
              constraint ->
                  parts.put(
                      formatConstraintKey(constraint),
                      "CONSTRAINT " + quoteIdentifier(constraint) + " ON " + name));
    }
    return parts;
  }

  @Override
  public String getKey() {
    return formatKey(relationName);
  }
}
