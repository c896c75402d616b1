package io.lepanto.common.memory;

import io.lepanto.common.error.DatabaseException;
import org.jspecify.annotations.Nullable;

/** Interrupts the thread that created it, and leaves no interrupt behind once it is closed. */
final class ThreadInterrupter implements AutoCloseable {
  private final Thread thread = Thread.currentThread();
  private @Nullable DatabaseException cause;
  private boolean isClosed;

  synchronized void interruptThread(DatabaseException newCause) {
    if (!isClosed) {
      cause = newCause;
      thread.interrupt();
    }
  }

  /** Returns the cause of the interrupt if there was one, and otherwise {@code failure}. */
  synchronized DatabaseException replaceFailure(DatabaseException failure) {
    return cause == null ? failure : cause;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    if (cause != null) {
      var _ = Thread.interrupted();
    }
  }
}
