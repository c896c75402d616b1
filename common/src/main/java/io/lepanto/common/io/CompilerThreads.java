package io.lepanto.common.io;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** The threads of the JVM's optimizing compiler. They are found only on Linux. */
public final class CompilerThreads {
  private static final List<Integer> THREAD_IDS = ThreadPriority.listThreadIds("C2 Compiler");
  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

  /** A busy compiler also sleeps, briefly, on a lock or at a safepoint. */
  private static final int IDLE_POLL_COUNT = 3;

  private CompilerThreads() {}

  /** Compilation comes in bursts when the load changes, which is when commits need the CPU most. */
  public static void lowerPriority() {
    THREAD_IDS.forEach(ThreadPriority.COMPILER::applyToThread);
  }

  /** Returns once the compiler's queue is empty, or after {@code timeout}. */
  public static void awaitIdle(Duration timeout) {
    long startNanos = System.nanoTime();
    int idleCount = 0;
    while (idleCount < IDLE_POLL_COUNT && System.nanoTime() - startNanos < timeout.toNanos()) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      idleCount = THREAD_IDS.stream().anyMatch(CompilerThreads::isRunnable) ? 0 : idleCount + 1;
    }
  }

  private static boolean isRunnable(int threadId) {
    try {
      return Files.readString(Path.of("/proc/self/task/" + threadId + "/stat"), ISO_8859_1)
          .contains(") R ");
    } catch (IOException _) {
      return false; // The thread has ended.
    }
  }
}
