package io.lepanto.catalog.system;

import static java.util.Objects.requireNonNull;

import io.lepanto.sql.catalog.ForeignKey;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A row of pg_constraint.
 *
 * @param index the index of a key, or the one that a foreign key references
 */
record ConstraintEntry(
    long oid,
    ClassEntry table,
    String name,
    List<Integer> columnIndexes,
    String definition,
    boolean isValid,
    @Nullable IndexEntry index,
    @Nullable ForeignKey foreignKey) {
  /** Returns its keywords, whose initial is the code in contype. */
  String getTypeName() {
    if (foreignKey != null) {
      return "FOREIGN KEY";
    }
    return index == null ? "CHECK" : index.isPrimary() ? "PRIMARY KEY" : "UNIQUE";
  }

  boolean isCheck() {
    return index == null;
  }

  IndexEntry getIndex() {
    return requireNonNull(index);
  }

  ForeignKey getForeignKey() {
    return requireNonNull(foreignKey);
  }

  /** Returns the columns that a foreign key references, and otherwise its own. */
  Stream<Attribute> listReferencedColumns() {
    return foreignKey == null
        ? listColumns()
        : foreignKey.parentColumns().stream()
            .map(columnIndex -> new Attribute(getIndex().table(), columnIndex));
  }

  Stream<Attribute> listColumns() {
    return columnIndexes.stream().map(columnIndex -> new Attribute(table, columnIndex));
  }
}
