package io.lepanto.sql.catalog;

import io.lepanto.common.table.TableSchema;
import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import java.util.List;

/** Anything that a {@code FROM} clause can name. */
public sealed interface Relation
    permits TableDescriptor, ViewDescriptor, SystemTable, SequenceDescriptor {
  String name();

  List<ColumnDescriptor> columns();

  /** Returns the physical tables that hold this relation's rows and indexes. */
  default List<TableSchema> getStoredSchemas() {
    return List.of();
  }

  /** Returns the names that CREATE INDEX has defined on this relation. */
  default List<String> listIndexNames() {
    return List.of();
  }

  default String getKindName() {
    return this instanceof ViewDescriptor
        ? "view"
        : this instanceof SequenceDescriptor ? "sequence" : "table";
  }
}
