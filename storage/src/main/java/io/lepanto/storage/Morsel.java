package io.lepanto.storage;

import org.jspecify.annotations.Nullable;

/** A unit of scan work: rows of one slice, valid while their {@link ReadView} is open. */
public interface Morsel {
  int getSlice();

  /** Returns an upper bound on the rows that a cursor yields, which is at most 16,384. */
  int getRowCount();

  /** Returns a lower or upper bound of a column's values, or null if none is known. */
  default @Nullable Object findBound(int columnIndex, boolean isUpper) {
    return null;
  }
}
