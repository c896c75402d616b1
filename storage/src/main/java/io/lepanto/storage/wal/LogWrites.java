package io.lepanto.storage.wal;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.BlockingTasks;
import io.lepanto.common.io.DiskFile;
import io.lepanto.common.io.NodeEnvironment;
import java.time.Duration;
import java.util.concurrent.Executor;

/** A log's failure policy: a write to a full disk is repeated, and any other failure is fatal. */
final class LogWrites {
  private static final Duration FULL_DISK_RETRY_DELAY = Duration.ofMillis(200);

  private LogWrites() {}

  /** Runs {@code write} on the log executor, and then {@code onSuccess} on the event loop. */
  static void submitWrite(NodeEnvironment environment, Runnable write, Runnable onSuccess) {
    submitWrite(environment, write, environment.eventLoop(), onSuccess);
  }

  /** Passes the outcome to the event loop through {@code completions}. */
  static void submitWrite(
      NodeEnvironment environment, Runnable write, Executor completions, Runnable onSuccess) {
    new BlockingTasks(environment.logExecutor(), completions)
        .submitAction(
            write,
            onSuccess,
            failure -> {
              if (DatabaseException.fromThrowable(failure).getSqlState() == SqlState.DISK_FULL) {
                environment
                    .eventLoop()
                    .schedule(
                        FULL_DISK_RETRY_DELAY, () -> submitWrite(environment, write, onSuccess));
              } else {
                environment.fatalErrorHandler().accept(failure);
              }
            });
  }

  static void syncFile(DiskFile file) {
    try {
      file.sync();
    } catch (DatabaseException failure) {
      // The kernel may have dropped the pages, so not even a full disk makes this retryable.
      throw new DatabaseException(SqlState.IO_ERROR, failure.getMessage(), failure);
    }
  }
}
