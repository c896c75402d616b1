package io.lepanto.common.io;

import io.lepanto.common.memory.AllocationMeter;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.lang.reflect.Constructor;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;

/**
 * The virtual threads of one statement on one node, whose priority follows their measured cost.
 * They start as <em>short work</em>, which has carriers of its own and is never throttled. Once
 * they have used {@link #SHORT_WORK_BUDGET} of CPU time together they are <em>long work</em>, which
 * runs on carriers of low priority and obeys the {@link AdmissionController}.
 *
 * <p>Neither kind uses the JDK's carriers, which so stay free for monitoring. Thread-safe. See
 * journal/statement-scheduling.md.
 */
public final class StatementThreads implements Executor {
  /** The JVM option that this class needs. */
  public static final String JVM_OPTION = "--add-opens=java.base/java.lang=ALL-UNNAMED";

  static final Duration SHORT_WORK_BUDGET = Duration.ofMillis(2);

  /** Enough for code that has not been compiled yet. */
  private static final Duration EXTENDED_BUDGET = Duration.ofMillis(50);

  private static final long TIME_SLICE_NANOS = Duration.ofMillis(1).toNanos();
  private static final long CHECKPOINT_INTERVAL_UNITS = 1 << 16;
  private static final int PROCESSOR_COUNT = Runtime.getRuntime().availableProcessors();
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final Constructor<?> BUILDER_CONSTRUCTOR = findBuilderConstructor();

  /** A read from disk blocks its carrier, so even one core has two. */
  private static final ThreadPool SHORT_WORK_CARRIERS =
      new ThreadPool("short-work", PROCESSOR_COUNT + 1, ThreadPriority.SHORT_WORK);

  private static final ThreadPool LONG_WORK_CARRIERS =
      new ThreadPool("long-work", PROCESSOR_COUNT, ThreadPriority.BACKGROUND);

  private static final CpuAvailability CPU_AVAILABILITY = new CpuAvailability(System.nanoTime());

  /** When the current carrier finished its last continuation, in its only element. */
  private static final ThreadLocal<long[]> CARRIER_IDLE_NANOS =
      ThreadLocal.withInitial(() -> new long[] {Long.MIN_VALUE});

  private static final ScopedValue<ThreadState> CURRENT = ScopedValue.newInstance();

  /** Belongs to one virtual thread. */
  private static final class ThreadState {
    final StatementThreads owner;
    long sliceStartNanos = System.nanoTime();

    /** Whether it has yielded as long work, and so has left the carriers of short work. */
    boolean hasMigrated;

    ThreadState(StatementThreads owner) {
      this.owner = owner;
    }
  }

  private final AdmissionController admission;
  private final Runnable checkpoint;
  private final ThreadFactory factory;
  private final AtomicLongArray nanosByActivity = new AtomicLongArray(Activity.values().length);
  private volatile long shortWorkLimitNanos = SHORT_WORK_BUDGET.toNanos();

  /**
   * Starts no thread yet.
   *
   * @param checkpoint the threads' {@link WorkMeter} checkpoint. It throws if the statement is to
   *     stop, and calls {@link #pauseIfDue}.
   */
  public StatementThreads(String name, AdmissionController admission, Runnable checkpoint) {
    this.admission = admission;
    this.checkpoint = checkpoint;
    factory = createBuilder(this::scheduleContinuation).name(name).factory();
  }

  /** Runs {@code task} on a new thread. */
  @Override
  public void execute(Runnable task) {
    Runnable body =
        () -> {
          try (var _ = WorkMeter.openScope(CHECKPOINT_INTERVAL_UNITS, checkpoint)) {
            ScopedValue.where(CURRENT, new ThreadState(this)).run(task);
          }
        };
    factory.newThread(body).start();
  }

  /** Returns a sum over the threads, each up to the last time that it yielded or blocked. */
  public long getNanos(Activity activity) {
    return nanosByActivity.get(activity.ordinal());
  }

  /** Returns the share of a core that runnable long work now gets, or 0 if none has run lately. */
  public double getAvailableCpuShare() {
    return CPU_AVAILABILITY.getShare(System.nanoTime()) * admission.getCpuShare();
  }

  /**
   * Makes the caller's statement short work for another {@link #EXTENDED_BUDGET} of CPU time,
   * because short transactions wait for what it does next.
   */
  public static void extendShortWork() {
    if (CURRENT.isBound()) {
      ThreadState thread = CURRENT.get();
      boolean wasLongWork = thread.owner.isLongWork();
      thread.owner.shortWorkLimitNanos =
          thread.owner.getNanos(Activity.RUNNING) + EXTENDED_BUDGET.toNanos();
      thread.hasMigrated = false;
      if (wasLongWork) {
        flushTimes();
      }
    }
  }

  /** Makes {@link #getNanos} include the time of the calling thread so far. */
  public static void flushTimes() {
    LockSupport.parkNanos(1);
  }

  /** Runs {@code wait}, and adds its time to the caller's statement if it has one. */
  public static void runWait(Activity activity, Runnable wait) {
    long startNanos = System.nanoTime();
    wait.run();
    if (CURRENT.isBound()) {
      CURRENT.get().owner.addNanos(activity, System.nanoTime() - startNanos);
    }
  }

  /** Runs {@code task} on a new thread, which belongs to the caller's statement if it has one. */
  public static void forkThread(Runnable task) {
    if (CURRENT.isBound()) {
      CURRENT.get().owner.execute(AllocationMeter.inheritAccount(task));
    } else {
      Thread.startVirtualThread(task);
    }
  }

  /** Lets other threads run, and throttles long work. It does nothing outside a statement. */
  @SuppressWarnings("ThreadPriorityCheck") // Yielding is the only way to share a carrier.
  public static void pauseIfDue() {
    if (!CURRENT.isBound()) {
      return;
    }
    ThreadState thread = CURRENT.get();
    boolean isLongWork = thread.owner.isLongWork();
    long pauseNanos = isLongWork ? thread.owner.admission.getPauseNanos() : 0;
    if (pauseNanos > 0) {
      runWait(Activity.THROTTLED, () -> LockSupport.parkNanos(pauseNanos));
    }
    if (System.nanoTime() - thread.sliceStartNanos > TIME_SLICE_NANOS) {
      // Short work always yields, because only its carrier can read the CPU time.
      if (!thread.hasMigrated || LONG_WORK_CARRIERS.hasWaitingTasks()) {
        Thread.yield();
        thread.hasMigrated = isLongWork;
      }
      thread.sliceStartNanos = System.nanoTime();
    }
  }

  /** Blocks for the {@link LoadRate} before a bulk load parses {@code byteCount} bytes. */
  public static void pauseForLoad(long byteCount) {
    if (CURRENT.isBound()) {
      LockSupport.parkNanos(CURRENT.get().owner.admission.getLoadRate().reserveBytes(byteCount));
    }
  }

  boolean isLongWork() {
    return getNanos(Activity.RUNNING) > shortWorkLimitNanos;
  }

  private void addNanos(Activity activity, long nanos) {
    nanosByActivity.addAndGet(activity.ordinal(), nanos);
  }

  private void scheduleContinuation(Runnable continuation) {
    long readyNanos = System.nanoTime();
    (isLongWork() ? LONG_WORK_CARRIERS : SHORT_WORK_CARRIERS)
        .execute(
            () -> {
              long startNanos = THREADS.getCurrentThreadCpuTime();
              continuation.run();
              long cpuNanos = THREADS.getCurrentThreadCpuTime() - startNanos;
              addNanos(Activity.RUNNING, cpuNanos);
              long endNanos = System.nanoTime();
              addNanos(Activity.WAITING_FOR_CPU, endNanos - readyNanos - cpuNanos);
              long[] idleNanos = CARRIER_IDLE_NANOS.get();
              if (isLongWork()) {
                CPU_AVAILABILITY.addSample(Math.max(readyNanos, idleNanos[0]), endNanos, cpuNanos);
              }
              idleNanos[0] = endNanos;
            });
  }

  private static Thread.Builder createBuilder(Executor scheduler) {
    try {
      return (Thread.Builder) BUILDER_CONSTRUCTOR.newInstance(scheduler);
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError("could not create a virtual thread builder", failure);
    }
  }

  /** JDK 25 can run a virtual thread on any executor, but has no public method that takes one. */
  private static Constructor<?> findBuilderConstructor() {
    try {
      Constructor<?> constructor =
          Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
      constructor.setAccessible(true);
      return constructor;
    } catch (NoSuchMethodException | RuntimeException failure) {
      throw new LinkageError("a node needs JDK 25 and the JVM option " + JVM_OPTION, failure);
    }
  }
}
