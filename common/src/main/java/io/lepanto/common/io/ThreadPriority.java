package io.lepanto.common.io;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadFactory;

/**
 * How Linux schedules a thread, relative to its process, which needs no privilege. Since Linux 6.12
 * a waking thread preempts one with a longer time slice; older kernels ignore the slice. A priority
 * is only a hint, so a refusal is ignored. See journal/admission-control.md.
 */
public enum ThreadPriority {
  /** Threads on which commits and heartbeats wait. */
  FOREGROUND(0, Duration.ofNanos(100_000)),

  /** Threads of statements that have cost little so far. */
  SHORT_WORK(0, Duration.ofNanos(500_000)),

  /**
   * Threads that must outrun long work, but on which no commit waits. Together they would otherwise
   * leave the event loop less of one core than it needs. Each gets a third of that loop's share.
   */
  AUXILIARY(5, Duration.ofMillis(3)),

  /** The optimizing compiler, which gets about a seventh of a contended core. */
  COMPILER(8, Duration.ofMillis(3)),

  /** Threads of long work. They get about a tenth of a contended core. This cannot be undone. */
  BACKGROUND(10, Duration.ofMillis(3));

  private static final long PROCESS_ID = ProcessHandle.current().pid();
  private static final long CALLING_THREAD_ID = 0;

  /** The size and the field offsets of {@code struct sched_attr}. */
  private static final int ATTRIBUTES_BYTES = 48;

  private static final int NICE_OFFSET = 16;
  private static final int RUNTIME_OFFSET = 24;

  private final int niceIncrement;
  private final Duration timeSlice;

  ThreadPriority(int niceIncrement, Duration timeSlice) {
    this.niceIncrement = niceIncrement;
    this.timeSlice = timeSlice;
  }

  /** Applies to the calling thread or, from a virtual thread, to its present carrier. */
  public void applyToCurrentThread() {
    applyToThread(CALLING_THREAD_ID);
  }

  /** Applies to the threads whose name starts with {@code prefix}, and to those that they start. */
  public void applyToThreads(String prefix) {
    listThreadIds(prefix).forEach(this::applyToThread);
  }

  /** Returns the native ids of this process's threads whose name starts with {@code prefix}. */
  static List<Integer> listThreadIds(String prefix) {
    List<Integer> threadIds = new ArrayList<>();
    File[] directories = new File("/proc/self/task").listFiles();
    for (File directory : directories == null ? new File[0] : directories) {
      try {
        if (Files.readString(directory.toPath().resolve("comm"), ISO_8859_1).startsWith(prefix)) {
          threadIds.add(Integer.valueOf(directory.getName()));
        }
      } catch (IOException _) {
        // The thread has ended.
      }
    }
    return threadIds;
  }

  void applyToThread(long threadId) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      if (SystemCall.SCHED_GETATTR.invoke(PROCESS_ID, attributes.address(), ATTRIBUTES_BYTES)
          == 0) {
        // The kernel limits the sum to 19.
        attributes.set(
            JAVA_INT, NICE_OFFSET, attributes.get(JAVA_INT, NICE_OFFSET) + niceIncrement);
        attributes.set(JAVA_LONG, RUNTIME_OFFSET, timeSlice.toNanos());
        SystemCall.SCHED_SETATTR.invoke(threadId, attributes.address(), 0);
      }
    }
  }

  /** Returns a factory of threads that start by taking this priority. */
  public ThreadFactory wrapFactory(ThreadFactory factory) {
    return task ->
        factory.newThread(
            () -> {
              applyToCurrentThread();
              task.run();
            });
  }
}
