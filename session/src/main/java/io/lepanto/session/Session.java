package io.lepanto.session;

import io.lepanto.catalog.SessionFence;
import io.lepanto.catalog.monitor.SessionStatus;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.session.SessionMetrics.Event;
import io.lepanto.session.SessionTransaction.State;
import io.lepanto.session.response.CancelKey;
import io.lepanto.session.response.Response;
import io.lepanto.session.response.Response.Severity;
import io.lepanto.session.setting.Setting;
import io.lepanto.session.setting.Settings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the requests of one client, one {@link Step} at a time. It is confined to the node's event
 * loop and has no thread: a step that must wait returns a future, and the session continues when
 * that completes.
 *
 * <p>A failed step aborts the transaction. After a serialization failure of which the client knows
 * nothing yet, the {@link ReplayLog} repeats the transaction. Otherwise the client receives the
 * error, and the steps up to the next Sync are skipped.
 *
 * <p>Every error but 40003 tells the client that its transaction was not applied. So once a commit
 * has been sent, any other failure than that commit's own abort is reported as 40003.
 */
public final class Session {
  /** The result of a step that did not wait. */
  static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

  private static final Logger LOGGER = LoggerFactory.getLogger(Session.class);

  private final ClientConnection connection;
  private final Runnable onClose;
  private final SessionState state;
  private final KeyedPipeline keyedPipeline;
  private final StatementBinder binder;
  private final PortalRunner runner;
  private final SessionTimer statementTimer;
  private Settings reportedSettings;

  /** Whether the session has answered a Sync outside a block, and has run no step since. */
  private boolean isBetweenTransactions;

  private boolean isWaiting;
  private boolean isSkippingToSync;
  private boolean isClosed;
  private @Nullable CompletableFuture<Void> writability;
  private @Nullable DatabaseException cancellation;
  private @Nullable DatabaseException pendingTermination;

  Session(
      SessionServices services,
      CancelKey cancelKey,
      Settings settings,
      ClientConnection connection,
      Runnable onClose) {
    this.connection = connection;
    this.onClose = onClose;
    reportedSettings = settings;
    state = new SessionState(services, cancelKey, settings, connection, this::handleClientTimeout);
    keyedPipeline = new KeyedPipeline(state);
    binder = new StatementBinder(state);
    runner = new PortalRunner(state, keyedPipeline);
    statementTimer = new SessionTimer(services.environment(), this::handleStatementTimeout);
  }

  /** Queues {@code request}, and serves it at once unless the session is waiting. */
  public void submitRequest(Request request) {
    if (isClosed) {
      return;
    }
    if (isWaiting) {
      state.requests.addRequest(request);
      state.serveCopyInput();
    } else {
      state.steps.add(request); // A session that does not wait has emptied both queues.
      runSteps();
    }
  }

  /**
   * Tells the session whether the next requests have waited too long in an overload. If so, and the
   * session has no work in progress, their first keyed statement fails with 57P03 at Bind.
   */
  public void setOverloaded(boolean isOverloaded) {
    state.refusesNextTransaction =
        isOverloaded && !isWaiting && !isSkippingToSync && keyedPipeline.isEmpty();
  }

  /** Has the effect of a failed Parse, so that no later Bind finds the previous statement. */
  public void dropUnnamedStatement() {
    state.statements.removeStatement("");
    state.statements.confirmChanges();
  }

  /** Returns whether the client has asked for a sign of life while it waits for a response. */
  public boolean expectsProgressMessages() {
    return reportedSettings.isOn(Setting.LEPANTO_PROGRESS_MESSAGES);
  }

  /** Tells the session that {@link ClientConnection#isWritable} has become true. */
  public void onWritable() {
    CompletableFuture<Void> future = writability;
    writability = null;
    if (future != null) {
      state.stopClientTimer();
      future.complete(null);
    }
  }

  /** Ends the session and aborts its transaction, unless that is already committing. */
  public void close() {
    if (!isClosed) {
      isClosed = true;
      state.stopWork();
      state.portals.closeAllPortals();
      state.audit.endTransaction(state.getTransaction());
      state.releaseLocks(SessionLocks::releaseSessionLocks);
      state.closeTimers();
      state.dropTemporarySchema();
      state.statements.releaseStatements();
      state.requests.discardRequests();
      statementTimer.close();
      onClose.run();
    }
  }

  /** Sends what follows a successful authentication. */
  void announceSession() {
    for (Setting setting : Setting.REPORTED) {
      reportSetting(setting);
    }
    state.responses.addResponse(new Response.BackendKeyData(state.cancelKey));
    finishSync();
  }

  /** May be called from any thread. */
  SessionStatus describeSession() {
    return state.activity.describeSession(
        state.cancelKey.processId(), connection.getClientAddress(), state.getTransaction());
  }

  CancelKey getCancelKey() {
    return state.cancelKey;
  }

  /** Fails the running statement with {@code reason}, unless its commit has been logged. */
  void cancelStatement(DatabaseException reason) {
    SessionTransaction transaction = state.getTransaction();
    // The responses that await the client may be those of a transaction that has committed.
    boolean hasNoWork =
        transaction.isCommitted() || (writability != null && !transaction.hasStatement());
    if (isWaiting && cancellation == null && !hasNoWork) {
      cancellation = reason;
      if (transaction.isCommitting()) {
        transaction.cancelCommit();
      } else {
        state.stopStatement();
      }
    }
  }

  /**
   * Ends the session with {@code reason}, or with 40003 if the client could otherwise conclude that
   * a transaction that commits was not applied.
   */
  public void terminateSession(DatabaseException reason) {
    if (isClosed) {
      return;
    }
    SessionTransaction transaction = state.getTransaction();
    DatabaseException error =
        state.hasUnacknowledgedCommit || transaction.mayHaveCommittedWrites()
            ? reason.withUnknownOutcome()
            : reason;
    connection.sendResponses(List.of(new Response.Diagnostic(Severity.FATAL, error.getReport())));
    close();
    transaction.cancelCommit();
    connection.close();
  }

  @Nullable SessionFence findFence() {
    return state.findFence();
  }

  /** Ends the session once it has answered the end of its current transaction, if it has one. */
  void terminateWhenIdle(DatabaseException reason) {
    pendingTermination = reason;
    if (isBetweenTransactions && !isWaiting && !isClosed) {
      terminateSession(reason);
    }
  }

  private void runSteps() {
    state.stopClientTimer();
    while (!isWaiting && !isClosed) {
      if (!connection.isWritable()) {
        awaitWritability();
        continue;
      }
      CompletableFuture<Void> rollback = state.pendingRollback;
      if (rollback != null) {
        state.pendingRollback = null;
        runAction(null, () -> rollback);
        continue;
      }
      if (state.responses.isFull() && keyedPipeline.isEmpty()) {
        state.sendResponses();
        continue;
      }
      Step step = state.steps.isEmpty() ? state.requests.pollRequest() : state.steps.remove();
      if (step == null) {
        state.startClientTimer();
        return;
      } else if (!keyedPipeline.isEmpty() && !canRunAhead(step)) {
        state.steps.addFirst(step);
        runAction(null, () -> runKeyedStatements(step));
      } else if (!isSkippingToSync || isSync(step)) {
        runAction(step, () -> runStep(step));
      }
    }
  }

  /** Returns whether {@code step} may precede the execution of the collected keyed statements. */
  private boolean canRunAhead(Step step) {
    return !state.responses.isFull()
        && switch (step) {
          case Request.Bind _, Request.Parse _, Step.BindSimple _, Step.Restore _ -> true;
          case Request.DescribePortal _, Request.DescribeStatement _ -> true;
          case Request.ClosePortal _, Request.CloseStatement _ -> true;
          case Request.Execute execute -> runner.isKeyed(execute) && !keyedPipeline.isFull();
          case Step.Requeue _ -> true;
          default -> false;
        };
  }

  private CompletableFuture<Void> runKeyedStatements(Step nextStep) {
    SessionTransaction transaction = state.getTransaction();
    boolean isCommitNext =
        nextStep instanceof Request.Execute execute
            ? runner.isCommit(execute)
            : isSync(nextStep) && transaction.getState() == State.IMPLICIT;
    return isCommitNext && !transaction.isOpen()
        ? keyedPipeline.runAndCommitStatements()
        : keyedPipeline.runStatements();
  }

  private boolean holdsLocksOrBuffers() {
    return isWaiting
        || !keyedPipeline.isEmpty()
        || state.replayLog.isLarge()
        || connection.holdsResponses()
        || (state.getTransaction().isOpen() && !state.getTransaction().isRolledBack());
  }

  private void awaitWritability() {
    CompletableFuture<Void> future = new CompletableFuture<>();
    writability = future;
    state.startClientTimer();
    runAction(null, () -> future);
  }

  private CompletableFuture<Void> runStep(Step step) {
    state.activity.markActive();
    isBetweenTransactions = false;
    // A Query is repeated through the steps into which it is divided.
    if (!(step instanceof Request.Query || step instanceof Step.Continuation)) {
      state.replayLog.recordStep(step);
    }
    return switch (step) {
      case Request.Bind bind -> binder.bindPortal(bind);
      case Request.Execute execute -> runner.executePortal(execute);
      case Request.Sync _ -> runSync();
      case Request.Parse parse -> binder.prepareStatement(parse);
      case Request.Query query -> binder.divideQuery(query.sql());
      case Step.BindSimple(ParsedStatement statement) -> binder.bindSimple(statement);
      case Step.Deliver(Portal portal) -> runner.deliverOutput(portal);
      case Request.DescribePortal(String name) -> binder.describePortal(name);
      case Request.DescribeStatement(String name) -> binder.describeStatement(name);
      case Request.ClosePortal(String name) -> binder.closePortal(name);
      case Request.CloseStatement(String name) -> binder.closeStatement(name);
      case Request.Flush _ -> runAtOnce(state::sendResponses);
      case Step.RunAsDataflow(Portal portal) -> runner.runAsDataflow(portal);
      case Step.Requeue(Portal portal) -> keyedPipeline.addStatement(portal);
      case Step.Restore(ResponseQueue.Tail tail) ->
          runAtOnce(() -> state.responses.restoreTail(tail));
      case Step.Fail(DatabaseException error) -> throw error;
      // These follow a COPY that has failed, since the client cannot know that in time.
      case Request.CopyData _, Request.CopyDone _, Request.CopyFail _ -> DONE;
      case Request.Invalid invalid -> {
        if (invalid.impliesSync()) {
          state.steps.addFirst(new Request.Sync());
        }
        throw new DatabaseException(invalid.error());
      }
    };
  }

  private CompletableFuture<Void> runSync() {
    return state.getTransaction().getState() == State.IMPLICIT ? state.commitTransaction() : DONE;
  }

  /** Runs {@code action} for {@code step}, or for the session itself if that is null. */
  private void runAction(@Nullable Step step, Supplier<CompletableFuture<Void>> action) {
    SessionTransaction transaction = state.getTransaction();
    CompletableFuture<Void> future;
    try {
      future = action.get();
    } catch (RuntimeException e) {
      future = CompletableFuture.failedFuture(e);
    }
    if (future.isDone()) {
      finishAction(step, future.isCompletedExceptionally() ? future.exceptionNow() : null);
      return;
    }
    isWaiting = true;
    statementTimer.startTimer(state.getSettings().getStatementTimeout());
    future.whenComplete(
        (_, failure) -> {
          // A cancellation completes the future from within stopWork, which must return first.
          Runnable resume = () -> runGuarded(() -> resumeSteps(step, transaction, failure));
          if (cancellation == null) {
            state.getEventLoop().dispatch(resume);
          } else {
            state.getEventLoop().execute(resume);
          }
        });
  }

  /** Ends the session after a defect, which a future's callback would otherwise swallow. */
  private void runGuarded(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException | Error e) {
      LOGGER.error("Closing a session after an internal error", e);
      close();
      connection.close();
    }
  }

  private void resumeSteps(
      @Nullable Step step, SessionTransaction transaction, @Nullable Throwable failure) {
    DatabaseException reason = cancellation;
    cancellation = null;
    isWaiting = false;
    if (isClosed) {
      state.stopWork();
      return;
    }
    if (reason != null && (failure == null ? !transaction.isCommitted() : isAbort(failure))) {
      keyedPipeline.discardStatements();
      finishAction(step, reason);
    } else {
      finishAction(step, failure);
    }
    runSteps();
  }

  private void finishAction(@Nullable Step step, @Nullable Throwable failure) {
    if (failure != null) {
      DatabaseException error = DatabaseException.fromThrowable(failure);
      if (!keyedPipeline.isEmpty()) {
        state.steps.addFirst(new Step.Fail(error));
        return;
      } else if (tryRetry(error)) {
        return;
      }
      reportError(error, isSync(step));
    }
    if (isSync(step)) {
      finishSync();
    } else if (failure != null || endsStatement(step)) {
      statementTimer.stopTimer();
    }
  }

  private boolean tryRetry(DatabaseException error) {
    boolean isStale = error.getSqlState() == SqlState.STALE_PLAN;
    if (isStale) {
      state.services.catalogCache().reportStalePlan();
    }
    NodeEnvironment environment = state.services.environment();
    if (!isSerializationFailure(error)
        || state.getTransaction().mayHaveCommittedWrites()
        || !state.replayLog.admitRetry(state.getTransaction().hasUsedWorker())) {
      return false;
    }
    state.services.metrics().countEvent(Event.TRANSACTION_RETRIES);
    state.audit.recordFailure(error.getSqlState());
    state.restartTransaction();
    Duration delay = state.replayLog.rewindAttempt(state.steps, environment.random());
    CompletableFuture<Void> backoff = new CompletableFuture<>();
    environment.eventLoop().schedule(delay, () -> backoff.complete(null));
    runAction(null, () -> backoff);
    return true;
  }

  private void reportError(DatabaseException cause, boolean isAtSync) {
    if (cause.getSqlState() == SqlState.INTERNAL_ERROR) {
      LOGGER.error("Statement failed with an internal error", cause);
    }
    DatabaseException error =
        state.getTransaction().mayHaveCommittedWrites() ? cause.withUnknownOutcome() : cause;
    state.hasUnacknowledgedCommit |= error.getSqlState() == SqlState.STATEMENT_COMPLETION_UNKNOWN;
    state.services.metrics().countEvent(Event.ERRORS);
    state.audit.recordFailure(error.getSqlState());
    if (isAtSync) {
      state.responses.removeLastCompletion();
    }
    state.responses.addResponse(new Response.Diagnostic(Severity.ERROR, state.filterError(error)));
    if (state.getTransaction().getState() == State.IMPLICIT) {
      state.rollbackTransaction();
    } else {
      if (isSerializationFailure(error)) {
        state.stopWork();
      } else {
        state.stopStatement();
      }
      state.getTransaction().markFailed();
    }
    isSkippingToSync = true;
    if (!isAtSync && !isSync(state.steps.peek())) {
      state.sendResponses();
    }
  }

  private void finishSync() {
    state.activity.markIdle(state.getTransaction().getState() != State.IMPLICIT);
    isSkippingToSync = false;
    isBetweenTransactions =
        state.getTransaction().getState() == State.IMPLICIT && state.steps.isEmpty();
    state.hasUnacknowledgedCommit = false;
    statementTimer.stopTimer();
    Settings settings = state.getSettings();
    if (!settings.equals(reportedSettings)) {
      Setting.REPORTED.stream()
          .filter(setting -> !settings.getValue(setting).equals(reportedSettings.getValue(setting)))
          .forEach(this::reportSetting);
      reportedSettings = settings;
    }
    state.responses.addResponse(
        switch (state.getTransaction().getState()) {
          case IMPLICIT -> Response.Ready.IDLE;
          case EXPLICIT -> Response.Ready.IN_TRANSACTION;
          case FAILED -> Response.Ready.IN_FAILED_TRANSACTION;
        });
    state.sendResponses();
    boolean wasOneExchange = keyedPipeline.takeOneExchangeFlag();
    if (pendingTermination != null && isBetweenTransactions) {
      terminateSession(pendingTermination);
    } else if (wasOneExchange && isBetweenTransactions && state.requests.isEmpty()) {
      connection.allowRefusal(state.services.overloadRefusal());
    }
  }

  private void reportSetting(Setting setting) {
    String value = state.getSettings().getValue(setting);
    state.responses.addResponse(new Response.ParameterStatus(setting.getDisplayName(), value));
  }

  private boolean endsStatement(@Nullable Step step) {
    return (step instanceof Request.Execute || step instanceof Step.Deliver)
        ? !(state.steps.peek() instanceof Step.Deliver)
        : step instanceof Request.Flush;
  }

  private void handleStatementTimeout() {
    cancelStatement(
        new DatabaseException(
            SqlState.QUERY_CANCELED, "canceling statement due to statement timeout"));
  }

  private void handleClientTimeout() {
    state.stopClientTimer();
    if (holdsLocksOrBuffers()) {
      terminateSession(
          new DatabaseException(
                  SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
                  "terminating connection due to idle-in-transaction timeout")
              .withField(
                  ErrorField.HINT,
                  "idle_in_transaction_session_timeout limits each wait for the client, and"
                      + " client_wait_timeout their sum."));
    }
  }

  private static boolean isSync(@Nullable Step step) {
    return step instanceof Request.Sync;
  }

  /** Returns whether {@code failure} may be the effect of a cancellation, and applied nothing. */
  private static boolean isAbort(Throwable failure) {
    DatabaseException error = DatabaseException.fromThrowable(failure);
    return error.getSqlState() == SqlState.QUERY_CANCELED || isSerializationFailure(error);
  }

  static boolean isSerializationFailure(DatabaseException error) {
    return error.getSqlState() == SqlState.SERIALIZATION_FAILURE
        || error.getSqlState() == SqlState.STALE_PLAN;
  }

  private static CompletableFuture<Void> runAtOnce(Runnable action) {
    action.run();
    return DONE;
  }
}
