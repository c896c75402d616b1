package io.lepanto.storage;

import org.jspecify.annotations.Nullable;

/**
 * Hands out the morsels of one scan in order, and reads ahead of its consumers the columns that
 * they have lately read. Thread-safe. It is closed after its consumers have ended, and before the
 * views of its morsels.
 */
public interface MorselQueue extends AutoCloseable {
  /** Returns the next morsel, which a cursor should read to its end, or null after the last. */
  @Nullable Morsel pollMorsel();

  @Override
  void close();
}
