package io.lepanto.storage.segment;

import io.lepanto.storage.file.DataFile;

/** Rows that may hold {@link ValueReference}s. Any thread may resolve them. */
public interface ValueFileResolver {
  /** Returns the file that one of these rows' references points into. */
  DataFile getValueFile(ValueReference reference);
}
