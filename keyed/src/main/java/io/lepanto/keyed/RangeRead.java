package io.lepanto.keyed;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.table.Partitioning;
import io.lepanto.common.table.RowKeys;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.table.ValueRange;
import io.lepanto.common.type.ByteString;
import io.lepanto.storage.KeyRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A read of the first rows whose keys start with {@code prefix}, and continue in {@code range}. */
record RangeRead(List<Object> prefix, ValueRange range, boolean isDescending, int maxRowCount) {
  /** Returns the first {@code maxRowCount} rows, from all slices that can have any. */
  List<List<@Nullable Object>> readRows(FragmentRun run, Program.Lookup lookup) {
    TableSchema schema = lookup.schema();
    if (!lookup.getExtent().readsAllFragments()) {
      int slice = RowKeys.encodeKey(schema, prefix).getBytes()[0];
      return run.readRange(lookup, createRange(slice, null), maxRowCount);
    }
    // Without their slices, keys are ordered by their columns.
    TreeMap<ByteString, List<@Nullable Object>> rows =
        new TreeMap<>(
            isDescending
                ? Comparator.<ByteString>reverseOrder()
                : Comparator.<ByteString>naturalOrder());
    for (int slice = 0; slice < Partitioning.SLICE_COUNT; slice++) {
      List<Object> lastKey =
          rows.size() < maxRowCount ? null : selectKey(schema, rows.lastEntry().getValue());
      for (List<@Nullable Object> row :
          run.readRange(lookup, createRange(slice, lastKey), maxRowCount)) {
        rows.put(RowKeys.encodeKey(0, selectKey(schema, row)), row);
        if (rows.size() > maxRowCount) {
          rows.pollLastEntry();
        }
      }
    }
    return List.copyOf(rows.values());
  }

  /** The range ends before {@code lastKey}, if that is not null. */
  private KeyRange createRange(int slice, @Nullable List<Object> lastKey) {
    return new KeyRange(
        lastKey != null && isDescending
            ? RowKeys.encodeKey(slice, lastKey)
            : encodeBound(slice, range.low(), range.low() != null && !range.includesLow()),
        lastKey != null && !isDescending
            ? RowKeys.encodeKey(slice, lastKey)
            : encodeBound(slice, range.high(), range.high() == null || range.includesHigh()),
        isDescending);
  }

  /** Returns the position before, or after, all keys that start with the prefix and the value. */
  private ByteString encodeBound(int slice, @Nullable Object value, boolean isAfter) {
    List<Object> values = new ArrayList<>(prefix);
    if (value != null) {
      values.add(value);
    }
    ByteString key = RowKeys.encodeKey(slice, values);
    return isAfter ? KeyRange.computeSuccessor(key) : key;
  }

  private static List<Object> selectKey(TableSchema schema, List<@Nullable Object> row) {
    return schema.keyColumns().stream()
        .<Object>map(index -> requireNonNull(row.get(index)))
        .toList();
  }
}
