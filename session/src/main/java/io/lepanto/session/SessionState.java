package io.lepanto.session;

import io.lepanto.catalog.SessionFence;
import io.lepanto.catalog.security.ErrorFilter;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorReport;
import io.lepanto.common.io.EventLoop;
import io.lepanto.common.memory.HeapAccount;
import io.lepanto.common.type.DateTimes;
import io.lepanto.keyed.TransactionTrace;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.session.response.CancelKey;
import io.lepanto.session.setting.Setting;
import io.lepanto.session.setting.Settings;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the parts of one session share, and the transitions between its transactions. There is
 * always a current transaction, which costs nothing until a statement uses it. Confined to the
 * event loop.
 */
final class SessionState {
  final SessionServices services;
  final CancelKey cancelKey;

  /** The settings of the StartupMessage, to which RESET returns. */
  final Settings startupSettings;

  /** Steps that precede {@link #requests}: the rest of a simple query, or a retry. */
  final Deque<Step> steps = new ArrayDeque<>(2);

  final RequestQueue requests;
  final PreparedStatements statements = new PreparedStatements();
  final Portals portals;
  final TransactionTrace trace = new TransactionTrace();
  final ResponseQueue responses;
  final ReplayLog replayLog;
  final SessionSequences sequences;
  final SessionActivity activity;
  final SessionAudit audit;

  /** Whether a transaction that ended after the last ReadyForQuery may have committed writes. */
  boolean hasUnacknowledgedCommit;

  /** The rest of a rollback, for which the next step waits. */
  @Nullable CompletableFuture<Void> pendingRollback;

  /** See {@link Session#setOverloaded}. */
  boolean refusesNextTransaction;

  private final SessionTimer clientTimer;
  private final SessionTimer preemptionTimer;
  private boolean isCountingClientWait;
  private long clientWaitStartNanos;
  private SessionTransaction transaction;
  private Map<Long, Long> initialSequenceValues = Map.of();
  private String fenceToken = "";
  private @Nullable SessionFence fence;
  private @Nullable CopyInput copyInput;
  private @Nullable SessionLocks locks;
  private @Nullable CompletableFuture<?> cancellableTask;

  SessionState(
      SessionServices services,
      CancelKey cancelKey,
      Settings startupSettings,
      ClientConnection connection,
      Runnable onClientTimeout) {
    this.services = services;
    this.cancelKey = cancelKey;
    this.startupSettings = startupSettings;
    requests = new RequestQueue(connection);
    sequences = new SessionSequences(services);
    responses = new ResponseQueue(connection, statements);
    replayLog = new ReplayLog(responses, services.environment().clock());
    portals = new Portals(replayLog);
    activity = new SessionActivity(services.environment().clock(), services.metrics());
    audit =
        new SessionAudit(
            services,
            startupSettings.getRole(),
            connection.getClientAddress(),
            cancelKey.processId());
    clientTimer = new SessionTimer(services.environment(), onClientTimeout);
    transaction = new SessionTransaction(services.transactions(), startupSettings);
    preemptionTimer = new SessionTimer(services.environment(), () -> transaction.allowPreemption());
  }

  EventLoop getEventLoop() {
    return services.environment().eventLoop();
  }

  SessionTransaction getTransaction() {
    return transaction;
  }

  Settings getSettings() {
    return transaction.getSettings();
  }

  /** Fails if {@code query} would begin a keyed transaction that an overloaded node refuses. */
  void checkAdmission(@Nullable CompiledQuery query) {
    if (refusesNextTransaction && query != null && query.keyed() != null && !transaction.isOpen()) {
      refusesNextTransaction = false;
      throw new DatabaseException(services.overloadRefusal().recordRefusal());
    }
  }

  /** Returns the fence that the session's writes must lock, or null if it has no token. */
  @Nullable SessionFence findFence() {
    String token = getSettings().getValue(Setting.LEPANTO_FENCE_TOKEN);
    if (!token.equals(fenceToken)) {
      fenceToken = token;
      fence =
          token.isEmpty()
              ? null
              : SessionFence.createForToken(startupSettings.getRole().id(), token);
    }
    return fence;
  }

  /** Returns what the session's role may see of {@code error}. */
  ErrorReport filterError(DatabaseException error) {
    ErrorReport report =
        ErrorFilter.hideRowValues(
            error.getReport(), transaction.getRole(), services.catalogCache().getLastPolicy());
    TemporarySchema schema = transaction.findTemporarySchema();
    return schema != null ? schema.removeQualifier(report) : report;
  }

  void openTemporarySchema() {
    if (transaction.findTemporarySchema() == null) {
      transaction.setTemporarySchema(
          new TemporarySchema(services.temporarySchemas().allocateQualifier()));
    }
  }

  /** Drops the session's temporary relations in the background. No rollback undoes that. */
  void dropTemporarySchema() {
    TemporarySchema schema = transaction.findTemporarySchema();
    if (schema != null) {
      schema.dropRelations(services.temporarySchemas());
      transaction.setTemporarySchema(null);
    }
  }

  void sendResponses() {
    responses.sendResponses(getSettings());
  }

  /** Limits how long the session waits for its client while it holds locks or buffers. */
  void startClientTimer() {
    clientTimer.startTimer(transaction.getClientTimeout());
    if (transaction.isOpen() && !isCountingClientWait) {
      isCountingClientWait = true;
      clientWaitStartNanos = services.environment().clock().getNanos();
      preemptionTimer.startTimer(transaction.getPreemptionDelay());
    }
  }

  void closeTimers() {
    clientTimer.close();
    preemptionTimer.close();
  }

  void stopClientTimer() {
    clientTimer.stopTimer();
    if (isCountingClientWait) {
      isCountingClientWait = false;
      preemptionTimer.stopTimer();
      transaction.addClientWait(services.environment().clock().getNanos() - clientWaitStartNanos);
    }
  }

  /** Returns what the expressions of the portal's statement can observe, except for settings. */
  StatementContext createContext(Portal portal) {
    return createContext(portal.parameters());
  }

  StatementContext createContext(List<@Nullable Object> parameters) {
    long timestamp = DateTimes.convertUnixMicros(services.environment().clock().getEpochMicros());
    return new StatementContext(
        parameters,
        transaction.fixStartTimestamp(timestamp),
        timestamp,
        getSettings().getTimeZoneName(),
        services.environment().nodeCount(),
        Map.of());
  }

  /** Charges {@code byteCount} until {@code owner} is unreachable, or fails with 53200. */
  void reserveMemory(Object owner, long byteCount) {
    HeapAccount account = services.coordinator().getHeapBudget().getSessionAccount();
    account.reserveWithoutWait(byteCount);
    account.assignOwner(owner, byteCount);
  }

  SessionLocks openLocks() {
    if (locks == null) {
      locks = new SessionLocks(services.advisoryLocks(), replayLog);
    }
    return locks;
  }

  /** Calls {@code release} if the session has ever used an advisory lock. */
  void releaseLocks(Consumer<SessionLocks> release) {
    if (locks != null) {
      release.accept(locks);
    }
  }

  CopyInput openCopyInput() {
    copyInput = new CopyInput(this);
    return copyInput;
  }

  void serveCopyInput() {
    if (copyInput != null) {
      copyInput.serveRead();
    }
  }

  /** Makes {@link #stopWork} cancel {@code task}, which must have no effect on data. */
  <T> CompletableFuture<T> registerCancellable(CompletableFuture<T> task) {
    cancellableTask = task;
    return task;
  }

  /** Aborts the transaction and whatever runs in it, which ends the session's current wait soon. */
  void stopWork() {
    stopWorkSince(null);
  }

  /** Like {@link #stopWork}, but keeps what precedes the latest savepoint, if there is one. */
  void stopStatement() {
    stopWorkSince(transaction.findRecoveryPoint());
  }

  private void stopWorkSince(SessionTransaction.@Nullable Savepoint savepoint) {
    CopyInput input = copyInput;
    CompletableFuture<?> task = cancellableTask;
    copyInput = null;
    cancellableTask = null;
    if (savepoint == null) {
      transaction.rollback();
      if (!transaction.isCommitting()) {
        releaseLocks(SessionLocks::releaseTransactionLocks);
      }
      if (pendingRollback == null) {
        pendingRollback = transaction.startRollbackTask(services.environment());
      }
    } else {
      transaction.openTransaction().abortStatement();
    }
    if (input != null) {
      input.close();
    }
    portals.closePortalsSince(savepoint == null ? 0 : savepoint.portalCount());
    if (task != null) {
      task.completeExceptionally(Worker.createCancellation());
    }
  }

  /** Commits. After a failure, the caller ends or retries the transaction. */
  CompletableFuture<Void> commitTransaction() {
    return portals.hasCursors()
        ? portals.materializeHoldableCursors().thenCompose(_ -> runCommitActions())
        : runCommitActions();
  }

  private CompletableFuture<Void> runCommitActions() {
    portals.closeNonHoldablePortals();
    return transaction.hasCommitAction()
        ? registerCancellable(TemporarySchema.runCommitActions(services, transaction))
            .thenCompose(_ -> sendCommit())
        : sendCommit();
  }

  private CompletableFuture<Void> sendCommit() {
    CompletableFuture<Void> commit = transaction.commit();
    if (transaction.hasCatalogChanges()) {
      commit = commit.thenCompose(_ -> services.catalogCache().invalidateCluster());
    }
    return commit.thenRun(() -> endTransaction(true));
  }

  void rollbackTransaction() {
    stopWork();
    endTransaction(false);
  }

  void restartTransaction() {
    stopWork();
    trace.discardTransaction(transaction.hasWritten());
    audit.endTransaction(transaction);
    transaction = transaction.createRetry();
    sequences.setValues(initialSequenceValues);
  }

  private void endTransaction(boolean isCommitted) {
    if (isCommitted && transaction.hasWritten()) {
      hasUnacknowledgedCommit = true;
      activity.recordCommit();
    }
    portals.holdRemainingCursors();
    releaseLocks(SessionLocks::releaseTransactionLocks);
    copyInput = null;
    cancellableTask = null;
    replayLog.reset();
    if (transaction.getState() == SessionTransaction.State.FAILED) {
      trace.discardTransaction(transaction.hasWritten());
    } else {
      trace.finishTransaction(transaction.hasWritten(), transaction.hasUsedWorker());
    }
    audit.endTransaction(transaction);
    transaction = transaction.createSuccessor(isCommitted);
    initialSequenceValues = sequences.getValues();
  }
}
