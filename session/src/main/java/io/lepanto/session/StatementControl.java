package io.lepanto.session;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.Clock;
import io.lepanto.operator.function.SessionFunctions;
import io.lepanto.session.response.Response;
import io.lepanto.session.setting.Setting;
import io.lepanto.session.setting.Settings;
import io.lepanto.sql.security.Principal;
import io.lepanto.transaction.protocol.Futures;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets the functions of a running statement act on their session.
 *
 * @param settings what the statement's functions read
 */
record StatementControl(
    WorkerStatement.Inputs inputs,
    Supplier<Principal> principal,
    Consumer<Response> sink,
    Map<String, String> settings)
    implements SessionFunctions.SessionControl {
  private static final long MAX_POLL_INTERVAL_MILLIS = 128;

  @Override
  public boolean signalSession(int processId, boolean terminates) {
    return inputs.services().monitor().signalSession(principal.get(), processId, terminates);
  }

  @Override
  public String changeSetting(String name, @Nullable String value, boolean isLocal) {
    Setting setting = Setting.getByName(name);
    Futures.awaitResult(
        callOnEventLoop(
            () -> new ControlStatements(inputs.state()).changeSetting(setting, value, isLocal)));
    Settings changed = callOnEventLoop(inputs.session()::describeSettings);
    changed.collectValues().forEach(settings::replace);
    return changed.getValue(setting);
  }

  @Override
  public boolean acquireLock(String key, boolean isTransactional, boolean waits) {
    Clock clock = inputs.services().environment().clock();
    long startNanos = clock.getNanos();
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(inputs.settings().getLockTimeoutMillis());
    long delayMillis = 1;
    while (!Futures.awaitResult(
        callOnEventLoop(
            () -> inputs.state().openLocks().tryAcquire(key, isTransactional, this::isRunning)))) {
      if (!waits) {
        return false;
      } else if (timeoutNanos > 0 && clock.getNanos() - startNanos >= timeoutNanos) {
        throw new DatabaseException(
            SqlState.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout");
      }
      delayMillis = Math.min(2 * delayMillis, MAX_POLL_INTERVAL_MILLIS);
      Futures.awaitResult(
          new CompletableFuture<>().completeOnTimeout(true, delayMillis, TimeUnit.MILLISECONDS));
    }
    return true;
  }

  @Override
  public boolean releaseLock(String key) {
    boolean wasHeld = callOnEventLoop(() -> inputs.state().openLocks().releaseSessionLock(key));
    if (!wasHeld) {
      sink.accept(
          ResponseQueue.createWarning(
              SqlState.WARNING, "the session holds no advisory lock on " + key));
    }
    return wasHeld;
  }

  @Override
  public void releaseAllLocks() {
    callOnEventLoop(
        () -> {
          inputs.state().releaseLocks(SessionLocks::releaseSessionLocks);
          return true;
        });
  }

  private boolean isRunning() {
    return inputs.portal().output().isRunning();
  }

  /** Does not run {@code action} if the statement has been cancelled. */
  private <T> T callOnEventLoop(Supplier<T> action) {
    return Futures.awaitResult(
        CompletableFuture.supplyAsync(
            () -> {
              if (!isRunning()) {
                throw Worker.createCancellation();
              }
              return action.get();
            },
            inputs.services().environment().eventLoop()));
  }
}
