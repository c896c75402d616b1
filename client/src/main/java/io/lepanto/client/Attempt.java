package io.lepanto.client;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** One run of a task on a slot, shared by the thread that runs it and the one that awaits it. */
final class Attempt {
  /** The end of an attempt. {@code errorClass} is meaningful only if there is an error. */
  record Response(boolean result, @Nullable SQLException error, ErrorClass errorClass) {
    boolean isAnswer() {
      return error == null || errorClass == ErrorClass.REJECTION;
    }
  }

  private final ConnectionSlot slot;
  private @Nullable String fenceToken;
  private boolean isAbandoned;
  private boolean isFinished;

  /** The caller has acquired {@code slot}. */
  Attempt(ConnectionSlot slot) {
    this.slot = slot;
  }

  ConnectionSlot getSlot() {
    return slot;
  }

  /** Returns whether the task may run on the slot's connection, which must be open. */
  synchronized boolean tryStart() {
    fenceToken = isAbandoned ? null : slot.getFenceToken();
    return !isAbandoned;
  }

  /** Ends an attempt whose outcome is known. Returns false if its connection may be fenced. */
  synchronized boolean tryFinish() {
    isFinished = true;
    return !isAbandoned;
  }

  /**
   * Keeps the attempt from starting, and its connection from serving another.
   *
   * @return the token to fence if the attempt may still commit
   */
  synchronized @Nullable String abandonConnection() {
    isAbandoned = true;
    return isFinished ? null : fenceToken;
  }
}
