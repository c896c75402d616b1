package io.lepanto.operator;

import io.lepanto.common.type.Representation;
import io.lepanto.sql.plan.Column;
import java.util.Arrays;
import java.util.List;

/** Maps the columns of a plan to the indexes and representations that operators use. */
public final class Columns {
  private Columns() {}

  public static List<Representation> getRepresentations(List<Column> columns) {
    return columns.stream().map(column -> column.type().getRepresentation()).toList();
  }

  /** Returns the first index in {@code layout} of the column with the id of {@code column}. */
  public static int findIndex(List<Column> layout, Column column) {
    for (int index = 0; index < layout.size(); index++) {
      if (layout.get(index).id() == column.id()) {
        return index;
      }
    }
    throw new IllegalArgumentException("column=%s is not in layout=%s".formatted(column, layout));
  }

  public static int[] findIndexes(List<Column> layout, List<Column> columns) {
    return columns.stream().mapToInt(column -> findIndex(layout, column)).toArray();
  }

  /** Returns the elements of {@code representations} at {@code indexes}. */
  public static List<Representation> selectRepresentations(
      List<Representation> representations, int[] indexes) {
    return Arrays.stream(indexes).mapToObj(representations::get).toList();
  }
}
