package io.lepanto.sql.catalog;

import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table as the catalog knows it. Expressions are kept as SQL text, so stored descriptors do not
 * depend on the planner's classes.
 *
 * @param version increases with every change of the definition
 * @param columns one for each column of {@code schema}, at the same index
 */
public record TableDescriptor(
    String name,
    long version,
    TableSchema schema,
    List<ColumnDescriptor> columns,
    String primaryKeyName,
    List<CheckConstraint> checks) {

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
      boolean isHidden) {}

  /** A CHECK constraint. */
  public record CheckConstraint(String name, String conditionSql) {}
}
