package io.lepanto.sql.catalog;

import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.DataType;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table as the catalog knows it. Expressions are kept as SQL text, so stored descriptors do not
 * depend on the planner's classes.
 *
 * @param version a new, never reused id at every change of the definition
 * @param columns one for each column of {@code schema}, at the same index
 * @param isIndex whether this is the hidden table of a {@link IndexDescriptor}
 */
public record TableDescriptor(
    String name,
    long version,
    TableSchema schema,
    List<ColumnDescriptor> columns,
    String primaryKeyName,
    List<CheckConstraint> checks,
    List<IndexDescriptor> indexes,
    boolean isIndex,
    TableProperties properties)
    implements Relation {

  /** Catalog formats 1 and 2 have no properties. */
  public TableDescriptor {
    properties = Objects.requireNonNullElse(properties, TableProperties.NONE);
  }

  public TableDescriptor withProperties(TableProperties newProperties) {
    return new TableDescriptor(
        name, version, schema, columns, primaryKeyName, checks, indexes, isIndex, newProperties);
  }

  public TableDescriptor withForeignKeys(List<ForeignKey> newKeys) {
    return withProperties(properties.withForeignKeys(newKeys));
  }

  public TableDescriptor withVersion(long newVersion) {
    return new TableDescriptor(
        name, newVersion, schema, columns, primaryKeyName, checks, indexes, isIndex, properties);
  }

  public TableDescriptor withIndexes(List<IndexDescriptor> newIndexes, long newVersion) {
    return new TableDescriptor(
        name,
        newVersion,
        schema,
        columns,
        primaryKeyName,
        checks,
        List.copyOf(newIndexes),
        isIndex,
        properties);
  }

  public List<IndexDescriptor> listValidIndexes() {
    return indexes.stream().filter(IndexDescriptor::isValid).toList();
  }

  public TableDescriptor withChecks(List<CheckConstraint> newChecks) {
    return new TableDescriptor(
        name,
        version,
        schema,
        columns,
        primaryKeyName,
        List.copyOf(newChecks),
        indexes,
        isIndex,
        properties);
  }

  public TableDescriptor withNames(
      String newName, List<ColumnDescriptor> newColumns, String newPrimaryKeyName) {
    return new TableDescriptor(
        newName,
        version,
        schema,
        newColumns,
        newPrimaryKeyName,
        checks,
        indexes,
        isIndex,
        properties);
  }

  /** Returns this table without the invalid indexes and pending constraints of {@code staged}. */
  public TableDescriptor withoutPendingParts(TableDescriptor staged) {
    return withChecks(
            checks.stream()
                .filter(
                    check -> check.validity() != Validity.PENDING || !staged.checks.contains(check))
                .toList())
        .withForeignKeys(
            properties.foreignKeys().stream()
                .filter(
                    key ->
                        key.validity() != Validity.PENDING
                            || !staged.properties.foreignKeys().contains(key))
                .toList())
        .withIndexes(
            indexes.stream()
                .filter(index -> index.isValid() || !staged.indexes.contains(index))
                .toList(),
            version);
  }

  /** Returns whether the key was declared, and is not completed by a hidden row id. */
  public boolean hasPrimaryKey() {
    return schema.keyColumns().stream().noneMatch(index -> columns.get(index).isHidden());
  }

  @Override
  public List<String> listIndexNames() {
    return indexes.stream()
        .filter(index -> index.kind() != IndexDescriptor.Kind.CONSTRAINT)
        .map(IndexDescriptor::getName)
        .toList();
  }

  @Override
  public List<TableSchema> getStoredSchemas() {
    return Stream.concat(Stream.of(schema), indexes.stream().map(index -> index.table().schema()))
        .toList();
  }

  /**
   * One column.
   *
   * @param isHidden whether SQL cannot name it, as for a generated row id or a dropped column
   */
  public record ColumnDescriptor(
      String name,
      DataType type,
      boolean isNullable,
      @Nullable String defaultSql,
      boolean isHidden) {
    public ColumnDescriptor withName(String newName) {
      return new ColumnDescriptor(newName, type, isNullable, defaultSql, isHidden);
    }
  }

  /** A CHECK constraint. */
  public record CheckConstraint(String name, String conditionSql, Validity validity) {}
}
