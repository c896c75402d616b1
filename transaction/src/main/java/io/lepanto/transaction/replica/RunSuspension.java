package io.lepanto.transaction.replica;

import java.util.concurrent.CompletableFuture;

/** Abandons a procedure's run, which is repeated when a future completes, or fails with it. */
final class RunSuspension extends RuntimeException {
  private final transient CompletableFuture<?> resumption;

  RunSuspension(CompletableFuture<?> resumption) {
    super(null, null, false, false);
    this.resumption = resumption;
  }

  CompletableFuture<?> getResumption() {
    return resumption;
  }
}
