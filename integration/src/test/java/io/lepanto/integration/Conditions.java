package io.lepanto.integration;

import java.time.Duration;

/** Waits for states that a cluster reaches by itself. */
public final class Conditions {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private Conditions() {}

  /** Repeats {@code assertion} until it passes, and rethrows its last failure after a timeout. */
  public static void waitUntil(Assertion assertion) throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      try {
        assertion.check();
        return;
      } catch (AssertionError failure) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw failure;
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  /** Throws an {@link AssertionError} while the state has not been reached. */
  @FunctionalInterface
  public interface Assertion {
    void check() throws Exception;
  }
}
