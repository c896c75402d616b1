package io.lepanto.session;

import io.lepanto.common.io.EventLoop;
import io.lepanto.common.io.NodeEnvironment;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A timeout of one session, confined to the event loop. Most timeouts are stopped within a
 * millisecond, so stopping one leaves its task scheduled, to serve the next.
 */
final class SessionTimer {
  private final NodeEnvironment environment;
  private final Runnable action;
  private boolean isRunning;
  private long deadlineNanos;
  private EventLoop.@Nullable Timer task;
  private long taskNanos;

  SessionTimer(NodeEnvironment environment, Runnable action) {
    this.environment = environment;
    this.action = action;
  }

  /** Starts the timer, unless it has been started or {@code timeout} is zero. */
  void startTimer(Duration timeout) {
    if (isRunning || timeout.isZero()) {
      return;
    }
    isRunning = true;
    deadlineNanos = environment.clock().getNanos() + timeout.toNanos();
    if (task == null || deadlineNanos - taskNanos < 0) {
      scheduleTask(timeout);
    }
  }

  void stopTimer() {
    isRunning = false;
  }

  /** Stops the timer, and drops the event loop's reference to the session. */
  void close() {
    isRunning = false;
    cancelTask();
  }

  private void scheduleTask(Duration delay) {
    cancelTask();
    taskNanos = deadlineNanos;
    task = environment.eventLoop().schedule(delay, this::checkDeadline);
  }

  private void cancelTask() {
    if (task != null) {
      task.cancel();
      task = null;
    }
  }

  private void checkDeadline() {
    task = null;
    long remainingNanos = deadlineNanos - environment.clock().getNanos();
    if (isRunning && remainingNanos > 0) {
      scheduleTask(Duration.ofNanos(remainingNanos));
    } else if (isRunning) {
      action.run();
    }
  }
}
