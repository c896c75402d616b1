package io.lepanto.keyed;

import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.operator.write.RowValidator;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.PlanNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link PlanNode.Write}. It removes all old keys before it adds new ones, so the primary
 * key is checked on the state at the end of the statement.
 */
final class WriteStep implements CompiledStep {
  private record Insertion(ByteString key, List<@Nullable Object> row) {}

  private final TableDescriptor table;
  private final int[] oldKeyIndexes;
  private final int[] newRowIndexes;
  private final int[] tableKeyIndexes;
  private final @Nullable RowValidator validator;

  WriteStep(PlanNode.Write write, List<Column> layout) {
    table = write.table();
    oldKeyIndexes = Rows.findIndexes(layout, write.oldKey());
    newRowIndexes = Rows.findIndexes(layout, write.newRow());
    tableKeyIndexes = table.schema().keyColumns().stream().mapToInt(index -> index).toArray();
    validator = write.newRow().isEmpty() ? null : new RowValidator(write);
  }

  @Override
  public List<List<@Nullable Object>> apply(List<List<@Nullable Object>> rows, FragmentRun run) {
    TableSchema schema = table.schema();
    List<List<@Nullable Object>> output = new ArrayList<>(rows.size());
    List<Insertion> insertions = new ArrayList<>(rows.size());
    Set<ByteString> oldKeys = oldKeyIndexes.length > 0 && rows.size() > 1 ? new HashSet<>() : null;
    for (List<@Nullable Object> row : rows) {
      ByteString oldKey =
          oldKeyIndexes.length == 0
              ? null
              : Rows.encodeKey(schema, Rows.selectValues(row, oldKeyIndexes));
      if (oldKey != null && oldKeys != null && !oldKeys.add(oldKey)) {
        continue;
      }
      Insertion insertion = prepareInsertion(row, run.getContext());
      // An index that is being built may lack the old entry.
      if (insertion != null && insertion.key().equals(oldKey) && !table.isIndex()) {
        run.getFragment().updateRow(schema.tableId(), insertion.key(), insertion.row());
      } else {
        if (oldKey != null) {
          run.getFragment().deleteRow(schema.tableId(), oldKey);
        }
        if (insertion != null) {
          insertions.add(insertion);
        }
      }
      output.add(row);
    }
    for (Insertion insertion : insertions) {
      if (!run.getFragment().insertRow(schema.tableId(), insertion.key(), insertion.row())) {
        throw RowValidator.createDuplicateKeyError(
            table, Rows.selectValues(insertion.row(), tableKeyIndexes), run.getContext());
      }
    }
    return output;
  }

  /** Validates the new row. Returns null for a DELETE, or for an index key with a NULL. */
  private @Nullable Insertion prepareInsertion(
      List<@Nullable Object> row, StatementContext context) {
    if (validator == null) {
      return null;
    }
    List<@Nullable Object> newRow = Rows.selectValues(row, newRowIndexes);
    validator.validateRow(newRow, context);
    ByteString key = Rows.encodeKey(table.schema(), Rows.selectValues(newRow, tableKeyIndexes));
    return key == null ? null : new Insertion(key, newRow);
  }
}
