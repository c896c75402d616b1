package io.lepanto.simulation;

import io.lepanto.common.io.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/** The threads of one run of a node. Its tasks wait while it is paused and vanish when it ends. */
final class SimulatedProcess implements EventLoop {
  private static final long THREAD_HANDOFF_NANOS = 20_000;

  private final Simulation simulation;
  private final Queue<Runnable> suspendedTasks = new ArrayDeque<>();
  private final Queue<Runnable> lazyTasks = new ArrayDeque<>();
  private long cpuNanos;
  private boolean isAlive = true;
  private boolean isPaused;
  private boolean isEventLoopBlocked;
  private boolean isEventLoopComputing;
  private long computationStartNanos;
  private boolean isInEventLoop;

  SimulatedProcess(Simulation simulation) {
    this.simulation = simulation;
  }

  @Override
  public void execute(Runnable task) {
    submitTask(0, true, task);
  }

  @Override
  public void executeLazily(Runnable task) {
    lazyTasks.add(task);
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    boolean[] isCancelled = {false};
    submitTask(
        delay.toNanos() + simulation.drawLatencyNanos(THREAD_HANDOFF_NANOS),
        true,
        () -> {
          if (!isCancelled[0]) {
            task.run();
          }
        });
    return () -> isCancelled[0] = true;
  }

  @Override
  public void scheduleWatchdog(Duration delay, Runnable task) {
    submitTask(delay.toNanos(), false, task);
  }

  @Override
  public long getCpuNanos() {
    return cpuNanos + (isEventLoopComputing ? simulation.getNanos() - computationStartNanos : 0);
  }

  void suspendEventLoop() {
    isEventLoopBlocked = true;
  }

  void addCpuTime(Duration duration) {
    cpuNanos += duration.toNanos();
  }

  @Override
  public boolean isInEventLoop() {
    return isInEventLoop;
  }

  void submitTask(long delayNanos, boolean usesEventLoop, Runnable task) {
    simulation.getScheduler().scheduleTask(delayNanos, () -> runTask(usesEventLoop, task));
  }

  /** Runs {@code task} now, or on resumption if the process is paused. */
  void runTask(boolean usesEventLoop, Runnable task) {
    if (!isAlive) {
      return;
    }
    if (isPaused || (usesEventLoop && isEventLoopBlocked)) {
      suspendedTasks.add(() -> runTask(usesEventLoop, task));
      return;
    }
    while (usesEventLoop && !lazyTasks.isEmpty()) {
      execute(lazyTasks.remove());
    }
    isInEventLoop = usesEventLoop;
    try {
      task.run();
    } catch (SimulatedCrash crash) {
      end();
    } finally {
      isInEventLoop = false;
    }
  }

  boolean isAlive() {
    return isAlive;
  }

  void end() {
    isAlive = false;
    suspendedTasks.clear();
  }

  void pause() {
    isPaused = true;
  }

  void blockEventLoop() {
    cpuNanos = getCpuNanos();
    computationStartNanos = simulation.getNanos();
    isEventLoopComputing = true;
    isEventLoopBlocked = true;
  }

  void resume() {
    isPaused = false;
    isEventLoopBlocked = false;
    cpuNanos = getCpuNanos();
    isEventLoopComputing = false;
    while (!isPaused && !isEventLoopBlocked && !suspendedTasks.isEmpty()) {
      suspendedTasks.remove().run();
    }
  }
}
