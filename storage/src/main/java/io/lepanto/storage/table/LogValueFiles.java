package io.lepanto.storage.table;

import io.lepanto.storage.file.DataFile;
import io.lepanto.storage.wal.SharedLogFile;
import org.jspecify.annotations.Nullable;

/** Lets memtables leave wide values in the log. Event loop only. */
@FunctionalInterface
public interface LogValueFiles {
  /** For uncommitted writes, which stay in memory. */
  LogValueFiles NONE = (_, _) -> null;

  /**
   * Returns the file through which a value of {@code byteCount} bytes in {@code logFile} stays
   * readable, or null if the caller must hold the value itself.
   */
  @Nullable DataFile retainValue(SharedLogFile logFile, int byteCount);
}
