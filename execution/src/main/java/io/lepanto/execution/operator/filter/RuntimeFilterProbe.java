package io.lepanto.execution.operator.filter;

import io.lepanto.common.vector.RowBatch;

/** Applies a filter for one driver, and passes everything while the filter is not selective. */
@SuppressWarnings("DoNotCallSuggester") // Only the signatures exist.
public final class RuntimeFilterProbe {
  /**
   * Compacts the ascending {@code selection[0, count)} to the rows that may match; returns the new
   * count.
   */
  public int filterSelection(RowBatch batch, int[] selection, int count) {
    throw new UnsupportedOperationException();
  }

  /** Stores the indexes of all rows that may match; returns their count. */
  public int selectRows(RowBatch batch, int[] selection) {
    throw new UnsupportedOperationException();
  }
}
