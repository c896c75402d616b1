package io.lepanto.sql.plan;

import io.lepanto.common.table.TableSchema;
import io.lepanto.sql.catalog.TableDescriptor;
import java.util.List;
import java.util.stream.Stream;

/**
 * Requires that each row of a {@link PlanNode.Write} has a parent row, once the write is complete.
 * A keyed statement looks up each key, and a dataflow runs {@code violations}.
 *
 * @param parent the table or unique index that must have the key
 * @param columns the key, in the order of {@code parent}. A further column is NULL if the statement
 *     has left the key unchanged. A row with any NULL needs no parent.
 * @param providedKey if the table is its own parent, the referenced key of the new row
 * @param violations an optimized plan for the keys without a parent. It reads {@link #listInputs}
 *     as the WITH query {@link #INPUT_ID}, whose columns are {@code writtenColumns}.
 */
public record ReferenceCheck(
    Description description,
    TableSchema parent,
    List<Column> columns,
    List<Column> providedKey,
    List<Column> writtenColumns,
    PlanNode violations) {
  public static final int INPUT_ID = -1;

  /**
   * What the error of a violation names.
   *
   * @param columns those of the child, in the order of the constraint
   * @param valueIndexes for each of them, the index of its value in a violating key
   */
  public record Description(
      String constraintName,
      String tableName,
      String parentName,
      List<TableDescriptor.ColumnDescriptor> columns,
      List<Integer> valueIndexes) {}

  public List<Column> getKey() {
    return columns.subList(0, parent.keyColumns().size());
  }

  public List<Column> listInputs() {
    return Stream.concat(columns.stream(), providedKey.stream()).toList();
  }
}
