package io.lepanto.replication;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.BlockingTasks;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.replication.StateDirectories.Generation;
import io.lepanto.replication.register.FragmentGroup;
import io.lepanto.storage.wal.LogOutline;
import io.lepanto.storage.wal.LogPosition;
import io.lepanto.storage.wal.WriteAheadLog;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What one replica holds: always a log, and a state if it has a checkpoint that the log continues.
 * A temporary backup starts without state, and a home copy loses its state to damage. Apart from
 * the constructor, it runs on the event loop.
 */
final class ReplicaStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaStore.class);

  private record OpenedState(
      StateMachine stateMachine, LocalReplicatedLog view, Generation generation) {}

  private final NodeEnvironment environment;
  private final StateMachine.Factory factory;
  private final int fragmentId;
  private final StateDirectories directories;
  private final WriteAheadLog log;
  private Optional<OpenedState> recoveredState = Optional.empty();
  private @Nullable Replica replica;
  private @Nullable LocalReplicatedLog view;
  private @Nullable StateMachineDriver driver;
  private CompletableFuture<?> stateClosure = CompletableFuture.completedFuture(true);
  private long commitIndex;
  private long resetCount;
  private long detachedCheckpointIndex;
  private boolean hasStateFiles;
  private boolean isChangingState;

  /** Opens the log, and the state if there is one. Blocks. */
  ReplicaStore(
      NodeEnvironment environment,
      FragmentGroup group,
      ReplicationOptions options,
      StateMachine.Factory factory) {
    this.environment = environment;
    this.factory = factory;
    fragmentId = group.fragmentId();
    directories = new StateDirectories(environment.disk(), group.fragmentId());
    Generation generation = directories.recoverGeneration();
    hasStateFiles = generation.number() > 0 || group.isHomeNode(environment.nodeId());
    if (hasStateFiles) {
      recoveredState = openState(generation);
    }
    log =
        WriteAheadLog.openLog(
            environment,
            directories.getLogDirectory(),
            options.logSegmentBytes(),
            recoveredState.map(opened -> opened.stateMachine().getRecoveredIndex()).orElse(-1L));
  }

  /** Starts the state machine. {@code owner} learns of each sync and of each applied index. */
  void start(Replica owner) {
    replica = owner;
    log.start(
        () -> {
          owner.onSync();
          applyCommittedEntries();
        });
    recoveredState.ifPresent(this::adoptState);
    recoveredState = Optional.empty();
  }

  WriteAheadLog getLog() {
    return log;
  }

  StateDirectories getDirectories() {
    return directories;
  }

  boolean hasState() {
    return driver != null;
  }

  /**
   * Returns whether the directory may hold a state that is not open, but that a restart could open.
   */
  boolean hasClosedState() {
    return hasStateFiles && driver == null;
  }

  /** Returns the index of an intact state that the log does not continue, or 0. */
  long getDetachedCheckpointIndex() {
    return detachedCheckpointIndex;
  }

  /** Returns the driver of a replica that has state. */
  StateMachineDriver getDriver() {
    return Objects.requireNonNull(driver);
  }

  /** Returns whether the state machine has reported a damaged file. */
  boolean isStateDamaged() {
    return view != null && view.isDamaged();
  }

  /**
   * Returns whether damage to the log has cut the state off from the entries that it needs next.
   */
  boolean hasLogGap() {
    return driver != null && driver.getAppliedIndex() < log.getBaseIndex();
  }

  /** Returns whether the state is being installed or deleted, during which nothing else may. */
  boolean isChangingState() {
    return isChangingState;
  }

  /** Returns a number that changes whenever the log jumps to a new base. */
  long getResetCount() {
    return resetCount;
  }

  /** Returns the last index that this replica knows to be committed. The log contains it. */
  long getCommitIndex() {
    return Math.max(commitIndex, log.getBaseIndex());
  }

  LogPosition getCommittedPosition() {
    return log.getOutline().getPosition(getCommitIndex());
  }

  /** Returns how far the log has been consumed: applied if there is state, or else committed. */
  long getAppliedIndex() {
    return driver == null ? getCommitIndex() : driver.getAppliedIndex();
  }

  void advanceCommitIndex(long index) {
    if (index > log.getLastPosition().index()) {
      throw reportViolation("the log lacks a committed entry: index=" + index);
    }
    commitIndex = Math.max(commitIndex, index);
    log.recordCommitIndex(commitIndex);
    applyCommittedEntries();
  }

  /** Removes the entries after {@code index}, none of which may be committed. */
  void truncateLog(long index) {
    if (index < getCommitIndex()) {
      throw reportViolation("truncation of committed entries: index=" + index);
    }
    log.truncateAfter(index);
  }

  /**
   * Stops the node because an invariant is violated, and returns the exception to throw. Throwing
   * alone would only fail the request in progress.
   */
  IllegalStateException reportViolation(String message) {
    IllegalStateException violation =
        new IllegalStateException(
            "%s, fragmentId=%d, commitIndex=%d, log=%s"
                .formatted(message, fragmentId, commitIndex, log.getOutline()));
    environment.fatalErrorHandler().accept(violation);
    return violation;
  }

  /** Drops the state, and continues the log after the committed position {@code base}. */
  void restartLog(LogPosition base) {
    closeState();
    resetLog(base);
  }

  /** Closes the state machine but keeps its files, which are better than none until a rebuild. */
  void closeState() {
    if (driver != null) {
      stateClosure = driver.close();
      driver = null;
    }
    if (view != null) {
      view.close();
      view = null;
    }
  }

  /** Deletes the log and the state. */
  void discardData() {
    resetLog(LogPosition.ORIGIN);
    changeState(
        () -> {
          directories.deleteState();
          return true;
        },
        _ -> hasStateFiles = false);
  }

  /**
   * Drops the log, and continues it after the detached checkpoint. The checkpoint's epoch was only
   * in the log, so it gets epoch 0, which overstates nothing.
   */
  void revertToDetachedCheckpoint() {
    resetLog(new LogPosition(0, detachedCheckpointIndex));
    changeState(
        () -> openState(directories.recoverGeneration()),
        opened -> opened.ifPresent(this::adoptState));
  }

  /** Throws if a downloaded checkpoint is damaged. Blocks. */
  void verifyCheckpoint(String directory) {
    factory.verifyCheckpoint(directory);
  }

  /** Replaces the state by the downloaded checkpoint at {@code position}. */
  void installCheckpoint(LogPosition position) {
    changeState(
        () -> openState(directories.installDownload(position)),
        opened -> opened.ifPresent(this::adoptState));
  }

  private void resetLog(LogPosition base) {
    log.resetLog(base);
    commitIndex = base.index();
    resetCount++;
  }

  /** A checkpoint must not be ahead of the durable log, which gives it its position. */
  private void applyCommittedEntries() {
    if (driver != null) {
      driver.applyThrough(Math.min(commitIndex, log.getDurableIndex()));
    }
  }

  private <T> void changeState(Supplier<T> work, Consumer<T> onSuccess) {
    closeState();
    detachedCheckpointIndex = 0;
    hasStateFiles = true;
    isChangingState = true;
    Runnable startWork =
        () ->
            BlockingTasks.createForBackground(environment)
                .submitTask(
                    work,
                    result -> {
                      isChangingState = false;
                      onSuccess.accept(result);
                    },
                    failure -> {
                      isChangingState = false;
                      LOGGER.error("Could not replace the state of a replica", failure);
                    });
    stateClosure.whenComplete((_, _) -> environment.eventLoop().execute(startWork));
  }

  private Optional<OpenedState> openState(Generation generation) {
    String directory = directories.getStateDirectory(generation.number());
    try {
      environment.disk().createDirectories(directory);
      LocalReplicatedLog newView = new LocalReplicatedLog(fragmentId);
      return Optional.of(
          new OpenedState(factory.openStateMachine(newView, directory), newView, generation));
    } catch (DatabaseException failure) {
      if (failure.getSqlState() == SqlState.FEATURE_NOT_SUPPORTED) {
        throw failure;
      }
      LOGGER.error(
          "State must be rebuilt: directory={}, reason={}", directory, failure.getMessage());
      return Optional.empty();
    }
  }

  private void adoptState(OpenedState opened) {
    StateMachine stateMachine = opened.stateMachine();
    String directory = directories.getStateDirectory(opened.generation().number());
    long index = stateMachine.getRecoveredIndex();
    LogPosition installed = opened.generation().installedPosition();
    LogOutline outline = log.getOutline();
    if (index == installed.index()
        && index >= outline.base().index()
        && !outline.containsPosition(installed)) {
      resetLog(installed);
    }
    if (!log.getOutline().containsIndex(index)) {
      LOGGER.warn(
          "State must be rebuilt: directory={}, checkpointIndex={}, log={}",
          directory,
          index,
          outline);
      stateClosure = stateMachine.close();
      detachedCheckpointIndex = index;
      return;
    }
    Replica owner = Objects.requireNonNull(replica);
    driver = new StateMachineDriver(environment, log, stateMachine, directory, owner::onApplied);
    view = opened.view();
    view.bindReplica(owner);
    stateMachine.start();
    advanceCommitIndex(index);
  }
}
