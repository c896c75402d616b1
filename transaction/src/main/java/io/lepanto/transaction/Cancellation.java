package io.lepanto.transaction;

import org.jspecify.annotations.Nullable;

/**
 * Asks a transaction that was sent in one exchange to abort unless it is already committing. Its
 * future still reports the true outcome. Confined to the event loop.
 */
public final class Cancellation {
  private @Nullable Runnable action;
  private boolean isRequested;
  private StatementScope scope = StatementScope.DEFAULT;

  /** See {@link Transaction#setLockTimeout}. */
  public void setLockTimeout(int timeoutMillis) {
    scope = new StatementScope(0, timeoutMillis);
  }

  public StatementScope getScope() {
    return scope;
  }

  public void requestCancellation() {
    isRequested = true;
    if (action != null) {
      action.run();
    }
  }

  public boolean isRequested() {
    return isRequested;
  }

  /** Replaces the action that aborts the current attempt. */
  public void setAction(Runnable newAction) {
    action = newAction;
  }
}
