package io.lepanto.sql.analyzer.scope;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.SqlState;

/** PostgreSQL's limits on the width of results and tables. */
public final class ColumnLimits {
  private static final int MAX_OUTPUT_COUNT = 1_664;
  private static final int MAX_TABLE_COLUMN_COUNT = 1_600;

  private ColumnLimits() {}

  public static void checkOutputCount(int outputCount) {
    if (outputCount > MAX_OUTPUT_COUNT) {
      throw createError(
          SqlState.TOO_MANY_COLUMNS,
          "target lists can have at most " + MAX_OUTPUT_COUNT + " entries");
    }
  }

  public static void checkTableColumnCount(int columnCount) {
    if (columnCount > MAX_TABLE_COLUMN_COUNT) {
      throw createError(
          SqlState.TOO_MANY_COLUMNS,
          "tables can have at most " + MAX_TABLE_COLUMN_COUNT + " columns");
    }
  }
}
