package io.lepanto.common.io;

import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * The single thread that runs a node's protocol state machines. Tasks run in submission order and
 * must neither block nor run for much longer than a millisecond. A task that throws is a defect and
 * is fatal to the node. Every method may be called from any thread.
 */
public interface EventLoop extends Executor {
  /** A task that has been scheduled. */
  interface Timer {
    /** Prevents the task from running, if it has not started. */
    void cancel();
  }

  /** Queues {@code task}. It never runs inside this call, even on the event loop's own thread. */
  @Override
  void execute(Runnable task);

  /** Like {@link #execute}, but {@code task} may wait until something else wakes the loop. */
  void executeLazily(Runnable task);

  /** Runs {@code task} once, no earlier than {@code delay} from now. */
  Timer schedule(Duration delay, Runnable task);

  /**
   * Runs a brief {@code task} once on another thread, even if the event loop is busy by then. The
   * messages of class CONTROL that it sends do not wait for the event loop either.
   */
  void scheduleWatchdog(Duration delay, Runnable task);

  /** Returns the CPU time that the event loop has used. */
  long getCpuNanos();

  /** Returns whether the calling thread is the event loop. */
  boolean isInEventLoop();

  /** Runs {@code task} inside this call when on the event loop, and otherwise queues it. */
  default void dispatch(Runnable task) {
    if (isInEventLoop()) {
      task.run();
    } else {
      execute(task);
    }
  }
}
