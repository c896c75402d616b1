package io.lepanto.storage.engine;

import io.lepanto.storage.file.DataFile;

/** The file that holds a segment's delete vector as it was when it had {@code deletedRowCount}. */
record SavedDeletes(DataFile file, long deletedRowCount) {}
