package io.lepanto.storage.engine;

import io.lepanto.storage.file.DataFile;
import io.lepanto.storage.table.LogValueFiles;
import io.lepanto.storage.wal.SharedLogFile;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The log files that the active memtables read wide values from. A checkpoint keeps those that are
 * finished and at least half used, so their values are written to the disk only once. It copies the
 * values of the others into its segments. Event loop only. See journal/wide-values.md.
 */
final class PinnedLogFiles implements LogValueFiles {
  private static final class Usage {
    private final DataFile file;
    private long referencedBytes;

    Usage(DataFile file) {
      this.file = file;
    }
  }

  private final StoreFiles files;
  private final Map<SharedLogFile, Usage> usages = new LinkedHashMap<>();

  PinnedLogFiles(StoreFiles files) {
    this.files = files;
  }

  @Override
  public @Nullable DataFile retainValue(SharedLogFile logFile, int byteCount) {
    Usage usage = usages.get(logFile);
    if (usage == null) {
      if (!logFile.tryPin()) {
        return null;
      }
      usage = new Usage(DataFile.createInLog(files.getDirectory(), logFile));
      usages.put(logFile, usage);
      files.addFile(usage.file);
    }
    usage.referencedBytes += byteCount;
    logFile.addValueBytes(byteCount);
    return usage.file;
  }

  /** Decides which files to keep, when all memtables have been frozen. */
  void freezeFiles() {
    usages.forEach(
        (logFile, usage) ->
            logFile.tryKeep(usage.referencedBytes).ifPresent(usage.file::keepLogFile));
    usages.clear();
  }
}
