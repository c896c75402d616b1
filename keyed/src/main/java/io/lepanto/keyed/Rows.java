package io.lepanto.keyed;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.table.RowKeys;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Values;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Operations on the rows of a {@link Program}: fixed-size lists that start with an ordinal. */
final class Rows {
  private Rows() {}

  static List<@Nullable Object> createRow(int columnCount, long ordinal) {
    @Nullable Object[] values = new Object[columnCount];
    values[0] = ordinal;
    return Arrays.<@Nullable Object>asList(values);
  }

  /** Returns copies of {@code rows} that start with their positions as ordinals. */
  static List<List<@Nullable Object>> addOrdinals(List<List<@Nullable Object>> rows) {
    List<List<@Nullable Object>> numbered = new ArrayList<>(rows.size());
    for (List<@Nullable Object> values : rows) {
      List<@Nullable Object> row = createRow(1 + values.size(), numbered.size());
      for (int index = 0; index < values.size(); index++) {
        row.set(1 + index, values.get(index));
      }
      numbered.add(row);
    }
    return numbered;
  }

  static List<@Nullable Object> copyRow(List<@Nullable Object> row) {
    return Arrays.<@Nullable Object>asList(row.toArray());
  }

  static int getOrdinal(List<@Nullable Object> row) {
    return ((Long) requireNonNull(row.getFirst())).intValue();
  }

  /** Returns the index in {@code layout} of each of {@code columns}. */
  static int[] findIndexes(List<Column> layout, List<Column> columns) {
    return columns.stream().mapToInt(layout::indexOf).toArray();
  }

  /** Returns the values of {@code row} at {@code indexes}. */
  static List<@Nullable Object> selectValues(List<@Nullable Object> row, int[] indexes) {
    @Nullable Object[] values = new Object[indexes.length];
    for (int index = 0; index < indexes.length; index++) {
      values[index] = row.get(indexes[index]);
    }
    return Arrays.<@Nullable Object>asList(values);
  }

  /** Returns the approximate encoded size of {@code values}. */
  static long countBytes(List<@Nullable Object> values) {
    long byteCount = 0;
    for (int index = 0; index < values.size(); index++) {
      byteCount += values.get(index) instanceof ByteString bytes ? bytes.getLength() : Long.BYTES;
    }
    return byteCount;
  }

  /** Declines the statement if a step would have more than {@link Program#MAX_ROW_COUNT} rows. */
  static void checkRowCount(long rowCount) {
    if (rowCount > Program.MAX_ROW_COUNT) {
      throw new WorkMeter.BudgetExceededException();
    }
  }

  /** Returns an order in which rows are equal if they are in {@code columns}. */
  static Comparator<List<@Nullable Object>> createEquivalence(
      List<Column> layout, List<Column> columns) {
    return createOrder(
        layout, columns.stream().map(column -> new SortKey(column, false, false)).toList());
  }

  /** Returns the order of rows by {@code keys}. */
  static Comparator<List<@Nullable Object>> createOrder(List<Column> layout, List<SortKey> keys) {
    int[] indexes = findIndexes(layout, keys.stream().map(SortKey::column).toList());
    return (left, right) -> {
      int order = 0;
      for (int key = 0; key < indexes.length && order == 0; key++) {
        order = compareValues(keys.get(key), left.get(indexes[key]), right.get(indexes[key]));
      }
      return order;
    };
  }

  private static int compareValues(SortKey key, @Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      return key.nullsFirst()
          ? Boolean.compare(left != null, right != null)
          : Boolean.compare(left == null, right == null);
    }
    return key.isDescending() ? Values.compare(right, left) : Values.compare(left, right);
  }

  /** Returns the key, or key prefix, that {@code values} form, or null if one of them is NULL. */
  @SuppressWarnings("NullAway") // The list has just been checked for nulls.
  static @Nullable ByteString encodeKey(TableSchema schema, List<@Nullable Object> values) {
    return values.contains(null) ? null : RowKeys.encodeKey(schema, values);
  }
}
