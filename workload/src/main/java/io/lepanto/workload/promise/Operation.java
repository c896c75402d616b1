package io.lepanto.workload.promise;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An attempt with what it sent and, if it committed, what it got back. */
record Operation<Q, A>(Attempt attempt, Q request, @Nullable A response) {
  boolean isCommitted() {
    return attempt.isCommitted();
  }

  /** Returns the response of a committed operation. */
  A getResponse() {
    return Objects.requireNonNull(response);
  }

  @Override
  public String toString() {
    return attempt + ": " + request + (response == null ? "" : " -> " + response);
  }
}
