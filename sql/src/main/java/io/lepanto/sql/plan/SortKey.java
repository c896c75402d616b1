package io.lepanto.sql.plan;

/** One column of an ordering. */
public record SortKey(Column column, boolean isDescending, boolean nullsFirst) {
  public SortKey withColumn(Column newColumn) {
    return new SortKey(newColumn, isDescending, nullsFirst);
  }
}
