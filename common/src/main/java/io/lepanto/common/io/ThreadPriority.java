package io.lepanto.common.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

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

  /** The optimizing compiler, which gets about a seventh of a contended core. */
  COMPILER(8, Duration.ofMillis(3)),

  /** Threads of long work. They get about a tenth of a contended core. This cannot be undone. */
  BACKGROUND(10, Duration.ofMillis(3));

  private record SystemCallNumbers(long getAttributes, long setAttributes) {}

  /** {@code sched_getattr(2)} and {@code sched_setattr(2)}, which glibc wraps only since 2.41. */
  private static final @Nullable SystemCallNumbers NUMBERS =
      Map.of(
              "Linux amd64", new SystemCallNumbers(315, 314),
              "Linux aarch64", new SystemCallNumbers(275, 274))
          .get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));

  private static final MethodHandle SYSCALL = linkSyscall();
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

  /** Applies to this process's present threads whose native name starts with {@code prefix}. */
  public void applyToNamedThreads(String prefix) {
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

  private void applyToThread(long threadId) {
    if (NUMBERS == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      if (invokeSyscall(NUMBERS.getAttributes(), PROCESS_ID, attributes, ATTRIBUTES_BYTES) == 0) {
        // The kernel limits the sum to 19.
        attributes.set(
            JAVA_INT, NICE_OFFSET, attributes.get(JAVA_INT, NICE_OFFSET) + niceIncrement);
        attributes.set(JAVA_LONG, RUNTIME_OFFSET, timeSlice.toNanos());
        invokeSyscall(NUMBERS.setAttributes(), threadId, attributes, 0);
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

  private static long invokeSyscall(
      long number, long threadId, MemorySegment attributes, long size) {
    try {
      return (long) SYSCALL.invokeExact(number, threadId, attributes, size, 0L);
    } catch (Throwable failure) {
      throw new IllegalStateException("could not make a system call: number=" + number, failure);
    }
  }

  @SuppressWarnings("restricted") // Nodes run with --enable-native-access.
  private static MethodHandle linkSyscall() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("syscall"),
        FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
        Linker.Option.firstVariadicArg(1));
  }
}
