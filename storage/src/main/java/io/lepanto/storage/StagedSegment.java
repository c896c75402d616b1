package io.lepanto.storage;

import io.lepanto.common.table.ScanConstraint;

/**
 * An uncommitted segment that holds either rows to insert or keys to delete, for conflict checks.
 * Methods that block must not run on the event loop. Thread-safe.
 */
public interface StagedSegment {
  long getTableId();

  int getRowCount();

  /** Returns false only if no key lies in {@code range}. Does not block. */
  boolean mayContainKey(KeyRange range);

  /** Returns whether a key lies in {@code range}. Blocks. */
  boolean containsKey(KeyRange range);

  /** Returns whether both segments belong to one table and have a key in common. Blocks. */
  boolean sharesKey(StagedSegment other);

  /**
   * Returns whether an inserted row, or the stored row that a deleted key has in the view,
   * satisfies {@code constraint}. Blocks.
   */
  boolean affectsRow(ScanConstraint constraint);
}
