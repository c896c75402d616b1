package io.lepanto.common.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/**
 * How Linux schedules a thread, set with {@code sched_setattr(2)}, which needs no privilege. Since
 * Linux 6.12 a waking thread preempts one with a longer time slice; older kernels ignore the slice.
 * A priority is only a hint, so a refusal is ignored. See journal/admission-control.md.
 */
public enum ThreadPriority {
  /** Threads on which commits and heartbeats wait. */
  FOREGROUND(0, Duration.ofNanos(100_000)),

  /** Threads of queries. They get about a tenth of a contended core. This cannot be undone. */
  BACKGROUND(10, Duration.ofMillis(3));

  private static final Map<String, Long> SYSTEM_CALL_NUMBERS =
      Map.of("Linux amd64", 314L, "Linux aarch64", 274L);

  private static final @Nullable Long SCHED_SETATTR =
      SYSTEM_CALL_NUMBERS.get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));

  private static final MethodHandle SYSCALL = linkSyscall();

  /** The size and the field offsets of {@code struct sched_attr}. Policy 0 is SCHED_OTHER. */
  private static final int ATTRIBUTES_BYTES = 48;

  private static final int NICE_OFFSET = 16;
  private static final int RUNTIME_OFFSET = 24;

  private final int nice;
  private final Duration timeSlice;

  ThreadPriority(int nice, Duration timeSlice) {
    this.nice = nice;
    this.timeSlice = timeSlice;
  }

  /** Applies to the calling thread or, from a virtual thread, to its present carrier. */
  public void applyToCurrentThread() {
    if (SCHED_SETATTR == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
      attributes.set(JAVA_INT, NICE_OFFSET, nice);
      attributes.set(JAVA_LONG, RUNTIME_OFFSET, timeSlice.toNanos());
      var _ = (long) SYSCALL.invokeExact((long) SCHED_SETATTR, 0L, attributes, 0L);
    } catch (Throwable failure) {
      throw new IllegalStateException("could not call sched_setattr: priority=" + this, failure);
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

  @SuppressWarnings("restricted") // Nodes run with --enable-native-access.
  private static MethodHandle linkSyscall() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("syscall"),
        FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
        Linker.Option.firstVariadicArg(1));
  }
}
