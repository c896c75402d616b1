package io.lepanto.execution.session;

import io.lepanto.common.io.EventLoop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A timeout of one session, confined to the event loop. */
final class SessionTimer {
  private final EventLoop eventLoop;
  private final Runnable action;
  private EventLoop.@Nullable Timer timer;

  SessionTimer(EventLoop eventLoop, Runnable action) {
    this.eventLoop = eventLoop;
    this.action = action;
  }

  /** Starts the timer, unless it has been started or {@code timeout} is zero. */
  void startTimer(Duration timeout) {
    if (timer == null && !timeout.isZero()) {
      timer = eventLoop.schedule(timeout, action);
    }
  }

  void stopTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
