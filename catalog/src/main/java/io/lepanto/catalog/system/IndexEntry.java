package io.lepanto.catalog.system;

import static io.lepanto.sql.parser.Identifiers.quoteIdentifier;

import io.lepanto.sql.catalog.IndexDescriptor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row of pg_index. {@code descriptor} is null for a primary key. */
record IndexEntry(
    ClassEntry entry,
    ClassEntry table,
    List<Integer> keyColumns,
    @Nullable IndexDescriptor descriptor) {
  boolean isPrimary() {
    return descriptor == null;
  }

  boolean isConstraint() {
    return descriptor == null || descriptor.kind() == IndexDescriptor.Kind.CONSTRAINT;
  }

  boolean isUnique() {
    return descriptor == null || descriptor.isUnique();
  }

  boolean isValid() {
    return descriptor == null || descriptor.isValid();
  }

  List<Integer> listIncludedColumns() {
    return descriptor == null ? List.of() : descriptor.includedColumns();
  }

  /** Only the pretty form may omit the schema. */
  String formatDefinition(boolean isPretty) {
    return "CREATE %sINDEX %s ON %s USING btree %s%s"
        .formatted(
            isUnique() ? "UNIQUE " : "",
            quoteIdentifier(entry.name()),
            isPretty ? table.formatName() : table.formatQualifiedName(),
            table.formatColumns(keyColumns),
            listIncludedColumns().isEmpty()
                ? ""
                : " INCLUDE " + table.formatColumns(listIncludedColumns()));
  }
}
