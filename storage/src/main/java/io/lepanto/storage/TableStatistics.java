package io.lepanto.storage;

import java.util.ArrayList;
import java.util.List;

/** Approximate statistics of a table, or of its part in one fragment. */
public record TableStatistics(long rowCount, List<ColumnStatistics> columns) {
  /** Returns the statistics of the union of two parts of a table. */
  public TableStatistics merge(TableStatistics other) {
    List<ColumnStatistics> merged = new ArrayList<>();
    for (int index = 0; index < Math.min(columns.size(), other.columns.size()); index++) {
      merged.add(columns.get(index).merge(other.columns.get(index)));
    }
    return new TableStatistics(rowCount + other.rowCount, merged);
  }
}
