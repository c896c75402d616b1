package io.lepanto.operator.window;

import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.Columns;
import io.lepanto.operator.sort.RowComparator;
import io.lepanto.operator.sort.SortColumn;
import io.lepanto.sql.plan.PlanNode;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The order in which a window sees its input, and searches in rows that have this order. */
public final class WindowOrder {
  private WindowOrder() {}

  /** Returns the partition keys, followed by the keys that order the rows of a partition. */
  public static List<SortColumn> resolveSortKeys(PlanNode.Window node) {
    return Stream.concat(resolvePartitionKeys(node).stream(), resolvePeerKeys(node).stream())
        .toList();
  }

  static List<SortColumn> resolvePartitionKeys(PlanNode.Window node) {
    return Arrays.stream(Columns.findIndexes(node.input().getOutputs(), node.partitionBy()))
        .mapToObj(column -> new SortColumn(column, false, false))
        .toList();
  }

  static List<SortColumn> resolvePeerKeys(PlanNode.Window node) {
    return SortColumn.resolve(node.input().getOutputs(), node.orderBy());
  }

  /** Returns the first of the sorted {@code rows} that is not before {@code keys[keyRow]}. */
  public static int findLowerBound(
      RowComparator comparator, RowBatch rows, RowBatch keys, int keyRow) {
    return search(comparator, rows, keys, keyRow, 0);
  }

  /** Returns the first of the sorted {@code rows} that is after {@code keys[keyRow]}. */
  public static int findUpperBound(
      RowComparator comparator, RowBatch rows, RowBatch keys, int keyRow) {
    return search(comparator, rows, keys, keyRow, 1);
  }

  private static int search(
      RowComparator comparator, RowBatch rows, RowBatch keys, int keyRow, int minOrder) {
    int low = 0;
    int high = rows.getRowCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (comparator.compareRows(rows, middle, keys, keyRow) < minOrder) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
