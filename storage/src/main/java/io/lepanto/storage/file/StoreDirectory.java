package io.lepanto.storage.file;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.io.Disk;
import io.lepanto.common.io.NodeEnvironment;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The flat directory of one store's files. Thread-safe; methods that use the disk block.
 *
 * @param damageListener receives, on any thread, each error that shows a file to be unreadable
 */
public record StoreDirectory(
    NodeEnvironment environment,
    String path,
    BlockCache blockCache,
    OpenFiles openFiles,
    Consumer<DatabaseException> damageListener) {

  public Disk getDisk() {
    return environment.disk();
  }

  public String resolveName(String fileName) {
    return path.isEmpty() ? fileName : path + "/" + fileName;
  }

  public String resolveFileId(long fileId) {
    return resolveName(FileDescription.formatName(fileId));
  }

  public long generateFileId() {
    return environment.random().nextLong(1, Long.MAX_VALUE);
  }

  public List<String> listDataFiles() {
    return getDisk().listDirectory(path).stream()
        .filter(name -> name.endsWith(FileDescription.EXTENSION))
        .toList();
  }

  /** Deletes the data files that an interrupted flush, compaction or deletion left behind. */
  public void deleteFilesExcept(Set<String> retainedNames) {
    for (String name : listDataFiles()) {
      if (!retainedNames.contains(name)) {
        getDisk().deletePath(resolveName(name));
      }
    }
  }
}
