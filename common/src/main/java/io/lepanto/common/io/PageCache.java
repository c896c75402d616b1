package io.lepanto.common.io;

import java.nio.file.Path;

/** Advice to the page cache of Linux. It has no effect on other platforms. */
public final class PageCache {
  private static final int POSIX_FADV_DONTNEED = 4;

  private PageCache() {}

  /** Drops the clean pages of the file at {@code path}, if it exists. */
  public static void evictFile(Path path) {
    int descriptor = SystemCall.openFile(path, 0);
    SystemCall.FADVISE64.invoke(descriptor, 0, 0, POSIX_FADV_DONTNEED, 0, 0);
    SystemCall.closeFile(descriptor);
  }
}
