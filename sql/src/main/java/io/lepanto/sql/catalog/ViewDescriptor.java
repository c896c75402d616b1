package io.lepanto.sql.catalog;

import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import java.util.List;

/**
 * A view, which the analyzer expands from its SQL text.
 *
 * @param version a new, never reused id at every change of the definition
 */
public record ViewDescriptor(
    String name,
    long version,
    List<ColumnDescriptor> columns,
    String querySql,
    List<Dependency> dependencies)
    implements Relation {
  public ViewDescriptor withVersion(long newVersion) {
    return new ViewDescriptor(name, newVersion, columns, querySql, dependencies);
  }

  /**
   * A table or view that the query names.
   *
   * @param columnCount its number of columns when the view was created. Later columns are invisible
   *     to the query, so adding one never changes what {@code *} or a name means.
   * @param usedColumns the indexes of the columns that the query references
   */
  public record Dependency(String relationName, int columnCount, List<Integer> usedColumns) {}
}
