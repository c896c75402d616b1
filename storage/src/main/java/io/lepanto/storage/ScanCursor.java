package io.lepanto.storage;

import io.lepanto.common.vector.ColumnVector;

/**
 * Reads morsels batch by batch, decoding only the columns that the caller asks for. It belongs to
 * one thread, blocks on the disk, and reuses its buffers: a vector that it fills may share bytes
 * with it, and is valid until the next {@link #nextBatch} or {@link #openMorsel}.
 */
public interface ScanCursor {
  void openMorsel(Morsel morsel);

  /** Advances to at most 4,096 further visible rows; returns their count, or 0 at the end. */
  int nextBatch();

  /** Replaces the content of {@code output} with one column of the current batch. */
  void readColumn(int columnIndex, ColumnVector output);

  /**
   * Like {@link #readColumn}, for the batch's rows at the ascending {@code selection[0, count)}.
   */
  void readSelected(int columnIndex, int[] selection, int count, ColumnVector output);

  /** Returns the encoded bytes that this cursor has consumed, from the cache or the disk. */
  long getBytesRead();
}
