package io.lepanto.sql.catalog;

import java.util.List;

/**
 * A secondary index or a UNIQUE constraint.
 *
 * @param columns the indexes of the indexed columns in the parent table
 * @param includedColumns those of the INCLUDE clause
 * @param storedColumns the parent's column for each column of {@code table}. They start with {@code
 *     columns}, and contain the parent's key unless catalog format 1 stored the index.
 * @param isValid false until a build has finished. Writes maintain the index, but nothing reads it.
 * @param table a hidden table that has one entry for each row in which none of {@code columns} is
 *     NULL. The name of its primary key is that of the index.
 */
public record IndexDescriptor(
    Kind kind,
    List<Integer> columns,
    List<Integer> includedColumns,
    List<Integer> storedColumns,
    boolean isValid,
    TableDescriptor table) {
  /** How the index was defined. The catalog stores the ordinals. */
  public enum Kind {
    CONSTRAINT,
    UNIQUE,
    NON_UNIQUE
  }

  public String getName() {
    return table.primaryKeyName();
  }

  public long getId() {
    return table.schema().tableId();
  }

  public boolean isUnique() {
    return kind != Kind.NON_UNIQUE;
  }

  /** Returns the parent's columns that form the primary key of {@code table}. */
  public List<Integer> getKeyColumns() {
    return storedColumns.subList(0, table.schema().keyColumns().size());
  }

  public IndexDescriptor withTable(TableDescriptor newTable) {
    return new IndexDescriptor(kind, columns, includedColumns, storedColumns, isValid, newTable);
  }

  public IndexDescriptor withValidity(boolean newIsValid) {
    return new IndexDescriptor(kind, columns, includedColumns, storedColumns, newIsValid, table);
  }
}
