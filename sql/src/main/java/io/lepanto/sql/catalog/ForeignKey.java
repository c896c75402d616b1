package io.lepanto.sql.catalog;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A FOREIGN KEY constraint. Only the referencing table, the child, stores it. Adding one also gives
 * the parent a new version, so that no plan that writes the parent outlives the change.
 *
 * @param parentColumns the columns of a unique key of the parent, in the order of {@code columns}
 */
public record ForeignKey(
    String name,
    List<Integer> columns,
    String parentName,
    List<Integer> parentColumns,
    Action onUpdate,
    Action onDelete,
    Validity validity) {
  /** What happens to the rows of the child when the key of their parent row disappears. */
  public enum Action {
    NO_ACTION,
    RESTRICT,
    CASCADE,
    SET_NULL,
    SET_DEFAULT;

    public String formatSql() {
      return name().replace('_', ' ');
    }
  }

  public ForeignKey withNames(String newName, String newParentName) {
    return new ForeignKey(
        newName, columns, newParentName, parentColumns, onUpdate, onDelete, validity);
  }

  public ForeignKey withValidity(Validity newValidity) {
    return new ForeignKey(
        name, columns, parentName, parentColumns, onUpdate, onDelete, newValidity);
  }

  /** Returns whether {@code keys} has this key, perhaps from before its validation. */
  public boolean isAmong(List<ForeignKey> keys) {
    return keys.contains(this) || keys.contains(withValidity(Validity.NOT_VALID));
  }

  /** A table or index whose primary key consists of these {@code columns} of the parent. */
  public record UniqueKey(TableDescriptor table, List<Integer> columns) {}

  /**
   * Returns a unique index on the referenced columns, or else the primary key, or null. An index
   * comes first, because updates of other columns leave its entries alone.
   */
  public @Nullable UniqueKey findUniqueKey(TableDescriptor parent) {
    return Stream.concat(
            parent.listValidIndexes().stream()
                .filter(IndexDescriptor::isUnique)
                .map(index -> new UniqueKey(index.table(), index.columns())),
            Stream.of(new UniqueKey(parent, parent.schema().keyColumns())))
        .filter(
            key ->
                key.columns.size() == parentColumns.size()
                    && parentColumns.containsAll(key.columns))
        .findFirst()
        .orElse(null);
  }
}
