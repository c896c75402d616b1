package io.lepanto.operator.sort;

import io.lepanto.operator.Columns;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.SortKey;
import java.util.List;

/** One column of an ordering, by its index in the input. */
public record SortColumn(int columnIndex, boolean isDescending, boolean nullsFirst) {
  /** Resolves {@code keys} to indexes in {@code inputColumns}. */
  public static List<SortColumn> resolve(List<Column> inputColumns, List<SortKey> keys) {
    return keys.stream()
        .map(
            key ->
                new SortColumn(
                    Columns.findIndex(inputColumns, key.column()),
                    key.isDescending(),
                    key.nullsFirst()))
        .toList();
  }
}
