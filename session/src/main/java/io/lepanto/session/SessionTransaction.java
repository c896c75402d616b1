package io.lepanto.session;

import io.lepanto.catalog.CatalogCache;
import io.lepanto.catalog.CatalogSnapshot;
import io.lepanto.catalog.security.SessionRole;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.session.setting.Setting;
import io.lepanto.session.setting.Settings;
import io.lepanto.sql.analyzer.result.AnalyzedDefinition;
import io.lepanto.sql.analyzer.result.AnalyzedDefinition.CatalogChange;
import io.lepanto.sql.ast.Statement;
import io.lepanto.sql.ast.TransactionStatement;
import io.lepanto.sql.security.RoleDescriptor;
import io.lepanto.sql.security.SecurityEntry;
import io.lepanto.transaction.Cancellation;
import io.lepanto.transaction.Transaction;
import io.lepanto.transaction.TransactionManager;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a session's transaction, with everything that ends with it. Confined to the event
 * loop, except for the catalog changes, which a statement's worker thread reads and adds.
 *
 * <pre>
 * IMPLICIT --BEGIN--> EXPLICIT --error--> FAILED --ROLLBACK TO--> EXPLICIT
 * </pre>
 *
 * An implicit transaction ends at Sync or at an error, and the others at COMMIT or ROLLBACK.
 */
public final class SessionTransaction {
  enum State {
    IMPLICIT,
    EXPLICIT,
    FAILED
  }

  /** {@code NONE} is also the phase after a commit has failed. */
  private enum CommitPhase {
    NONE,
    SENT,
    COMMITTED
  }

  /**
   * The state to which ROLLBACK TO returns.
   *
   * @param id the savepoint of the distributed transaction
   * @param portalCount the number of portals that the session had created
   */
  record Savepoint(
      String name,
      int id,
      long portalCount,
      Settings sessionSettings,
      Settings currentSettings,
      boolean isReadOnly,
      List<CatalogChange> catalogChanges,
      List<SecurityEntry.Change> securityChanges) {}

  private final List<Savepoint> savepoints = new ArrayList<>();
  private final SnapshotSchema snapshotSchema = new SnapshotSchema();
  private final TransactionManager manager;
  private final Settings initialSettings;
  private State state = State.IMPLICIT;
  private CommitPhase commitPhase = CommitPhase.NONE;
  private @Nullable Cancellation commitCancellation;

  /** The priority of all attempts that commit in one exchange, or 0 before the first. */
  private long priority;

  /** The settings that outlast a commit; {@code currentSettings} adds those of SET LOCAL. */
  private Settings sessionSettings;

  private Settings currentSettings;
  private boolean isReadOnly;
  private boolean hasStatement;
  private boolean hasWritten;
  private boolean hasLockingStatement;
  private boolean isRolledBack;
  private boolean hasUsedWorker;
  private long startTimestamp;
  private long clientWaitNanos;
  private @Nullable Transaction abortedAttempt;
  private @Nullable Transaction transaction;
  private volatile @Nullable Runnable rollbackTask;
  private volatile @Nullable CatalogSnapshot importedCatalog;
  private volatile @Nullable TemporarySchema temporarySchema;
  private volatile List<CatalogChange> catalogChanges = List.of();
  private volatile List<SecurityEntry.Change> securityChanges = List.of();

  SessionTransaction(TransactionManager manager, Settings settings) {
    this.manager = manager;
    initialSettings = settings;
    sessionSettings = settings;
    currentSettings = settings;
    isReadOnly = settings.isOn(Setting.DEFAULT_TRANSACTION_READ_ONLY);
  }

  /** Returns the transaction that follows this one. */
  SessionTransaction createSuccessor(boolean isCommitted) {
    SessionTransaction successor =
        new SessionTransaction(manager, isCommitted ? sessionSettings : initialSettings);
    TemporarySchema schema = temporarySchema;
    if (schema != null) {
      successor.temporarySchema = schema;
      schema.commitChanges(isCommitted ? catalogChanges : List.of());
    }
    return successor;
  }

  /** Returns a new attempt of this transaction, which keeps its priority in lock conflicts. */
  SessionTransaction createRetry() {
    SessionTransaction retry = createSuccessor(false);
    retry.abortedAttempt = transaction == null ? abortedAttempt : transaction;
    retry.priority = priority;
    return retry;
  }

  State getState() {
    return state;
  }

  void beginBlock() {
    state = State.EXPLICIT;
  }

  /** Turns the block into an implicit transaction, so that a failed commit also ends it. */
  void endBlock() {
    state = State.IMPLICIT;
  }

  void markFailed() {
    state = State.FAILED;
    commitPhase = CommitPhase.NONE;
    Savepoint savepoint = findRecoveryPoint();
    currentSettings = savepoint == null ? initialSettings : savepoint.currentSettings();
  }

  /** Fails with 25P02 if the transaction has failed, unless {@code syntax} ends that state. */
  void checkAllowed(@Nullable Statement syntax) {
    if (state == State.FAILED
        && syntax != null
        && !(syntax instanceof TransactionStatement.Commit
            || syntax instanceof TransactionStatement.Rollback
            || syntax instanceof TransactionStatement.RollbackToSavepoint)) {
      throw new DatabaseException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  Savepoint captureSavepoint(String name, int id, long portalCount) {
    return new Savepoint(
        name,
        id,
        portalCount,
        sessionSettings,
        currentSettings,
        isReadOnly,
        catalogChanges,
        securityChanges);
  }

  void addSavepoint(Savepoint savepoint) {
    savepoints.add(savepoint);
  }

  int getSavepointCount() {
    return savepoints.size();
  }

  /** Returns the latest savepoint, or null if an error must abort the whole transaction. */
  @Nullable Savepoint findRecoveryPoint() {
    return savepoints.isEmpty() || isRolledBack || state == State.IMPLICIT
        ? null
        : savepoints.getLast();
  }

  /** Removes the savepoints after the latest one called {@code name}, and returns that one. */
  Savepoint truncateSavepoints(String name) {
    for (int index = savepoints.size() - 1; index >= 0; index--) {
      if (savepoints.get(index).name().equals(name)) {
        savepoints.subList(index + 1, savepoints.size()).clear();
        return savepoints.getLast();
      }
    }
    throw new DatabaseException(
        SqlState.INVALID_SAVEPOINT_SPECIFICATION,
        "savepoint \"%s\" does not exist".formatted(name));
  }

  void releaseSavepoint(String name) {
    isReadOnly = truncateSavepoints(name).isReadOnly();
    savepoints.removeLast();
  }

  /** Requires that no worker of a later statement still runs. */
  void restoreSavepoint(Savepoint savepoint) {
    state = State.EXPLICIT;
    sessionSettings = savepoint.sessionSettings();
    currentSettings = savepoint.currentSettings();
    isReadOnly = savepoint.isReadOnly();
    catalogChanges = savepoint.catalogChanges();
    securityChanges = savepoint.securityChanges();
  }

  boolean isRolledBack() {
    return isRolledBack;
  }

  /** Returns whether the distributed transaction has begun, and so may hold locks or a snapshot. */
  boolean isOpen() {
    return transaction != null;
  }

  Transaction openTransaction() {
    if (transaction == null) {
      transaction =
          abortedAttempt == null ? manager.beginTransaction() : manager.beginRetry(abortedAttempt);
    }
    transaction.setLockTimeout(currentSettings.getLockTimeoutMillis());
    return transaction;
  }

  void addClientWait(long nanos) {
    clientWaitNanos += nanos;
  }

  /**
   * Returns how much longer it may wait for its client and keep its locks, or zero for no limit.
   */
  Duration getPreemptionDelay() {
    return subtractClientWait(currentSettings.getPreemptionTimeout());
  }

  /** Returns how long its next wait for its client may last, or zero for no limit. */
  Duration getClientTimeout() {
    Duration idleTimeout = currentSettings.getIdleTimeout();
    if (!isOpen()) {
      return idleTimeout;
    }
    Duration remaining = subtractClientWait(currentSettings.getClientWaitTimeout());
    return idleTimeout.isZero() || (!remaining.isZero() && remaining.compareTo(idleTimeout) < 0)
        ? remaining
        : idleTimeout;
  }

  private Duration subtractClientWait(Duration timeout) {
    return timeout.isZero()
        ? timeout
        : Duration.ofNanos(Math.max(1, timeout.toNanos() - clientWaitNanos));
  }

  void allowPreemption() {
    if (transaction != null) {
      transaction.allowPreemption();
    }
  }

  CompletableFuture<Void> commit() {
    if (transaction == null) {
      finishCommit(true);
      return Session.DONE;
    }
    hasWritten |= !catalogChanges.isEmpty(); // A query may have called setval.
    commitPhase = CommitPhase.SENT;
    return openTransaction().commit().whenComplete((_, failure) -> finishCommit(failure == null));
  }

  /** Registers a commit in one exchange, and returns what {@link #cancelCommit} signals. */
  Cancellation beginOneExchangeCommit() {
    commitPhase = CommitPhase.SENT;
    commitCancellation = new Cancellation();
    commitCancellation.setLockTimeout(currentSettings.getLockTimeoutMillis());
    return commitCancellation;
  }

  long getOrGeneratePriority() {
    if (priority == 0) {
      priority = manager.generatePriority();
    }
    return priority;
  }

  /** Aborts a commit in one exchange, unless it is already in the log. */
  void cancelCommit() {
    if (commitCancellation != null) {
      commitCancellation.requestCancellation();
    }
  }

  /** Records the answer to the commit. The error of a failed one tells whether it aborted. */
  void finishCommit(boolean isCommitted) {
    commitPhase = isCommitted ? CommitPhase.COMMITTED : CommitPhase.NONE;
    commitCancellation = null;
  }

  boolean isCommitting() {
    return commitPhase == CommitPhase.SENT;
  }

  boolean isCommitted() {
    return commitPhase == CommitPhase.COMMITTED;
  }

  boolean mayHaveCommittedWrites() {
    return hasWritten && commitPhase != CommitPhase.NONE;
  }

  /** Aborts the distributed transaction, and fails its calls in progress with 57014. */
  void rollback() {
    isRolledBack = true;
    if (transaction != null) {
      transaction.rollback();
    }
  }

  /** Sets what undoes a statement's effects outside the transaction. Any thread. */
  void setRollbackTask(Runnable task) {
    rollbackTask = task;
  }

  /** Starts the task of {@link #setRollbackTask} on a worker, or returns null if there is none. */
  @Nullable CompletableFuture<Void> startRollbackTask(NodeEnvironment environment) {
    Runnable task = rollbackTask;
    if (task == null) {
      return null;
    }
    rollbackTask = null;
    return Worker.startTask(
            environment,
            () -> {
              task.run();
              return true;
            })
        .thenRun(() -> {});
  }

  /** Returns the value of {@code now()}, which the first call sets to {@code currentTimestamp}. */
  long fixStartTimestamp(long currentTimestamp) {
    if (startTimestamp == 0) {
      startTimestamp = currentTimestamp;
    }
    return startTimestamp;
  }

  /** Registers a statement that reads or writes data, or fails if a write is not allowed. */
  void beginStatement(String commandName, boolean isWrite) {
    if (isWrite && isReadOnly) {
      throw new DatabaseException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot execute %s in a read-only transaction".formatted(commandName));
    }
    hasStatement = true;
    hasLockingStatement |= isWrite;
  }

  /** Returns whether a query that starts now could observe the transaction's later writes. */
  boolean exposesLaterWrites() {
    return hasWritten || hasLockingStatement;
  }

  boolean hasStatement() {
    return hasStatement;
  }

  void markWorkerUsed() {
    hasUsedWorker = true;
  }

  boolean hasUsedWorker() {
    return hasUsedWorker;
  }

  void markWritten() {
    hasWritten = true;
  }

  boolean hasWritten() {
    return hasWritten;
  }

  boolean isReadOnly() {
    return isReadOnly;
  }

  void setReadOnly(boolean newIsReadOnly) {
    if (isReadOnly && !newIsReadOnly && (hasStatement || !savepoints.isEmpty())) {
      throw new DatabaseException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "transaction read-write mode must be set before any query");
    }
    isReadOnly = newIsReadOnly;
  }

  /** Returns the role whose privileges apply. The worker of a statement may call it. */
  SessionRole getRole() {
    return currentSettings.getCurrentRole();
  }

  void changeRole(@Nullable RoleDescriptor role, boolean isLocal) {
    sessionSettings = isLocal ? sessionSettings : sessionSettings.withCurrentRole(role);
    currentSettings = currentSettings.withCurrentRole(role);
  }

  Settings getSettings() {
    return currentSettings;
  }

  /** Returns the settings as SHOW reports them, which includes the access mode. */
  Settings describeSettings() {
    return currentSettings.withValue(Setting.TRANSACTION_READ_ONLY, Boolean.toString(isReadOnly));
  }

  void changeSetting(Setting setting, String value, boolean isLocal) {
    Settings changedSettings = currentSettings.withValue(setting, value);
    if (setting == Setting.TRANSACTION_READ_ONLY) {
      setReadOnly(changedSettings.isOn(setting));
      return;
    }
    if (!isLocal) {
      sessionSettings =
          sessionSettings.equals(currentSettings)
              ? changedSettings
              : sessionSettings.withValue(setting, value);
    }
    currentSettings = changedSettings;
  }

  void replaceSettings(Settings settings) {
    sessionSettings = settings;
    currentSettings = settings;
  }

  @Nullable TemporarySchema findTemporarySchema() {
    return temporarySchema;
  }

  void setTemporarySchema(@Nullable TemporarySchema schema) {
    temporarySchema = schema;
  }

  /** Returns whether the ON COMMIT clause of a temporary table applies to it. */
  boolean hasCommitAction() {
    TemporarySchema schema = temporarySchema;
    return hasWritten && schema != null && schema.hasCommitAction(catalogChanges);
  }

  void addCatalogChanges(AnalyzedDefinition definition) {
    TemporarySchema schema = temporarySchema;
    if (schema != null) {
      schema.expectChanges(definition.changes());
    }
    securityChanges =
        Stream.concat(securityChanges.stream(), definition.securityChanges().stream()).toList();
    catalogChanges = Stream.concat(catalogChanges.stream(), definition.changes().stream()).toList();
  }

  /** Limits its privileges to those in {@code catalog}, the state at its imported snapshot. */
  void setImportedCatalog(CatalogSnapshot catalog) {
    importedCatalog = catalog;
  }

  /** Returns {@code committed} with the relations of the snapshot, or null if they are unknown. */
  @Nullable CatalogSnapshot findQueryCatalog(CatalogSnapshot committed) {
    return hasSnapshot() ? snapshotSchema.findView(committed) : committed;
  }

  /** Like {@link #findQueryCatalog}, but blocks to read the relations if necessary. */
  CatalogSnapshot readQueryCatalog(CatalogSnapshot committed, CatalogCache cache) {
    CatalogSnapshot view = findQueryCatalog(committed);
    return view != null
        ? view
        : snapshotSchema.readView(cache, Objects.requireNonNull(transaction));
  }

  /** Notes that the snapshot may have other relations than the cached catalog. */
  void markSnapshotSchemaUnknown() {
    snapshotSchema.setPresumed(null);
  }

  private boolean hasSnapshot() {
    return transaction != null && transaction.hasSnapshot();
  }

  /** Returns whether it has made a change that other sessions can see. */
  boolean hasCatalogChanges() {
    return (!catalogChanges.isEmpty()
            && !catalogChanges.stream().allMatch(TemporarySchema::isTemporary))
        || !securityChanges.isEmpty();
  }

  /**
   * Returns {@code committedCatalog} with this transaction's own DDL and its search path. Fails
   * with 42501 if the session has lost its membership in the role that it has assumed.
   */
  CatalogSnapshot viewCatalog(CatalogSnapshot committedCatalog) {
    Settings settings = currentSettings;
    CatalogSnapshot catalog = addOwnChanges(committedCatalog);
    SessionRole role = settings.getCurrentRole();
    if (role.id() != settings.getRole().id()) {
      catalog.getPolicy().checkAssumable(settings.getRole().id(), role.id(), role.name());
    }
    return settings.searchesUserSchema() ? catalog : catalog.hideUserSchema();
  }

  CatalogSnapshot addOwnChanges(CatalogSnapshot committedCatalog) {
    if (!hasSnapshot()) {
      snapshotSchema.setPresumed(committedCatalog);
    }
    TemporarySchema schema = temporarySchema;
    return (schema != null ? schema.addTo(committedCatalog) : committedCatalog)
        .applyChanges(catalogChanges)
        .applySecurityChanges(securityChanges)
        .restrictToSnapshot(importedCatalog);
  }
}
