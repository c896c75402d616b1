package io.lepanto.sql.analyzer;

import io.lepanto.common.table.TableSchema;
import io.lepanto.sql.catalog.IndexDescriptor;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.TableProperties;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What a statement declares about an index. See {@link IndexDescriptor} for the components. */
record IndexDefinition(
    String name, IndexDescriptor.Kind kind, List<Integer> columns, List<Integer> includedColumns) {
  static IndexDefinition fromDescriptor(IndexDescriptor index) {
    return new IndexDefinition(
        index.getName(), index.kind(), index.columns(), index.includedColumns());
  }

  boolean usesColumn(int columnIndex) {
    return columns.contains(columnIndex) || includedColumns.contains(columnIndex);
  }

  /** Returns an index of {@code parent} whose hidden table has the id {@code tableId}. */
  IndexDescriptor createDescriptor(TableDescriptor parent, long tableId) {
    List<Integer> entryKey =
        Stream.concat(columns.stream(), parent.schema().keyColumns().stream()).distinct().toList();
    List<Integer> storedColumns =
        Stream.concat(entryKey.stream(), includedColumns.stream()).distinct().toList();
    int keyLength = kind == IndexDescriptor.Kind.NON_UNIQUE ? entryKey.size() : columns.size();
    TableSchema schema =
        new TableSchema(
            tableId,
            WritePlanner.selectByIndex(parent.schema().columns(), storedColumns),
            IntStream.range(0, keyLength).boxed().toList(),
            chooseDistribution(parent.schema().distributionColumns()).stream()
                .map(columns::indexOf)
                .toList());
    TableDescriptor table =
        new TableDescriptor(
            parent.name(),
            tableId,
            schema,
            WritePlanner.selectByIndex(parent.columns(), storedColumns),
            name,
            List.of(),
            List.of(),
            true,
            TableProperties.NONE);
    return new IndexDescriptor(kind, columns, includedColumns, storedColumns, true, table);
  }

  /**
   * A lookup must know the distribution key. One by a unique index is expected to know all columns,
   * and any other only the leading ones. If those determine the row's fragment, the index is
   * co-located.
   */
  private List<Integer> chooseDistribution(List<Integer> parentDistribution) {
    if (kind != IndexDescriptor.Kind.NON_UNIQUE) {
      return columns.containsAll(parentDistribution) ? parentDistribution : columns;
    }
    return columns.stream()
            .limit(parentDistribution.size())
            .toList()
            .containsAll(parentDistribution)
        ? parentDistribution
        : List.of(columns.getFirst());
  }
}
