package io.lepanto.session;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.io.NodeEnvironment;
import java.time.Duration;
import java.util.Collection;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;

/**
 * Ends each session of a stopping node after its current transaction. It visits a few sessions at a
 * time, so that thousands of them do not stall the commits on the event loop.
 */
final class SessionDrain {
  private static final int SESSIONS_PER_STEP = 50;
  private static final Duration STEP_INTERVAL = Duration.ofMillis(2);

  private final NodeEnvironment environment;
  private final Collection<Session> openSessions;
  private final Iterator<Session> unvisitedSessions;
  private final DatabaseException reason;
  private final long deadlineNanos;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();

  /** {@code openSessions} is a live view, which no session may join any more. */
  SessionDrain(
      NodeEnvironment environment,
      Collection<Session> openSessions,
      DatabaseException reason,
      Duration timeout) {
    this.environment = environment;
    this.openSessions = openSessions;
    this.reason = reason;
    unvisitedSessions = openSessions.iterator();
    deadlineNanos = environment.clock().getNanos() + timeout.toNanos();
  }

  /** The future completes once no session remains, or after the timeout. */
  CompletableFuture<Void> startDrain() {
    runStep();
    return completion;
  }

  private void runStep() {
    for (int count = 0; count < SESSIONS_PER_STEP && unvisitedSessions.hasNext(); count++) {
      unvisitedSessions.next().terminateWhenIdle(reason);
    }
    if (openSessions.isEmpty() || environment.clock().getNanos() - deadlineNanos >= 0) {
      completion.complete(null);
    } else {
      environment.eventLoop().schedule(STEP_INTERVAL, this::runStep);
    }
  }
}
