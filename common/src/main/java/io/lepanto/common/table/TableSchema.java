package io.lepanto.common.table;

import io.lepanto.common.type.Representation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The physical layout of a table. A later schema of the same table only appends columns.
 *
 * @param tableId unique in the cluster and never reused
 * @param keyColumns indexes of the primary-key columns, in key order; never empty and never NULL
 * @param distributionColumns indexes of the key columns whose hash places a row; empty for a
 *     replicated table
 */
public record TableSchema(
    long tableId,
    List<ColumnSchema> columns,
    List<Integer> keyColumns,
    List<Integer> distributionColumns) {

  /**
   * One stored column.
   *
   * @param missingValue the scalar of rows that were written before the column was added
   */
  public record ColumnSchema(Representation representation, @Nullable Object missingValue) {}

  public TableSchema {
    columns = List.copyOf(columns);
    keyColumns = List.copyOf(keyColumns);
    distributionColumns = List.copyOf(distributionColumns);
  }

  /** Returns whether every fragment holds all rows, which then belong to slice 0. */
  public boolean isReplicated() {
    return distributionColumns.isEmpty();
  }

  public List<Representation> getRepresentations() {
    return columns.stream().map(ColumnSchema::representation).toList();
  }
}
