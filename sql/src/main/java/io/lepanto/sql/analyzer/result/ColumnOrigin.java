package io.lepanto.sql.analyzer.result;

/**
 * The column of a table or view that a result column copies, as {@code pg_attribute} identifies it.
 *
 * @param columnNumber counted from 1
 */
public record ColumnOrigin(long relationOid, int columnNumber) {
  /** The origin of a computed column. */
  public static final ColumnOrigin NONE = new ColumnOrigin(0, 0);
}
