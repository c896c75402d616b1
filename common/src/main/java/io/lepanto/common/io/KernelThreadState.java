package io.lepanto.common.io;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Linux's view of one thread, which unlike the JVM's shows a page fault. Thread-safe. */
public final class KernelThreadState {
  private volatile @Nullable Path statFile;

  public void observeCurrentThread() {
    try {
      statFile = Path.of("/proc/thread-self/stat").toRealPath();
    } catch (IOException _) {
      // On another operating system the thread never counts as waiting.
    }
  }

  /** Returns whether the thread is known to be neither running nor waiting for a core. */
  public boolean isWaiting() {
    Path file = statFile;
    try {
      // The state follows the thread's name, which is in parentheses.
      return file != null && !Files.readString(file, ISO_8859_1).contains(") R ");
    } catch (IOException _) {
      return false;
    }
  }
}
