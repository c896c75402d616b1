package io.lepanto.replication;

import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.storage.wal.LogEntry;
import io.lepanto.storage.wal.LogPosition;
import io.lepanto.storage.wal.WriteAheadLog;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds one open {@link StateMachine} with committed entries and takes its checkpoints. */
final class StateMachineDriver {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateMachineDriver.class);
  private static final Duration TIME_SLICE = Duration.ofMillis(1);
  private static final Duration CHECKPOINT_RETRY_DELAY = Duration.ofSeconds(1);

  /** A checkpoint whose receiver must release it. */
  record PinnedCheckpoint(Checkpoint checkpoint, LogPosition position) {}

  private final NodeEnvironment environment;
  private final WriteAheadLog log;
  private final StateMachine stateMachine;
  private final String directory;
  private final long instanceId;
  private final LongConsumer appliedListener;
  private final Queue<LogEntry> readyEntries = new ArrayDeque<>();
  private LogPosition appliedPosition;
  private long targetIndex;
  private long checkpointIndex;

  /** Random, because all logs grow at the same rate and would otherwise checkpoint together. */
  private double intervalShare;

  /** Whether a timer, a read or an outer call will continue applying. */
  private boolean isApplying;

  private boolean isCheckpointRunning;
  private boolean isCheckpointRequested;
  private boolean isClosed;

  StateMachineDriver(
      NodeEnvironment environment,
      WriteAheadLog log,
      StateMachine stateMachine,
      String directory,
      LongConsumer appliedListener) {
    this.environment = environment;
    this.log = log;
    this.stateMachine = stateMachine;
    this.directory = directory;
    this.appliedListener = appliedListener;
    instanceId = environment.random().nextLong();
    intervalShare = chooseIntervalShare();
    checkpointIndex = stateMachine.getRecoveredIndex();
    appliedPosition = log.getOutline().getPosition(checkpointIndex);
  }

  StateMachine getStateMachine() {
    return stateMachine;
  }

  String getDirectory() {
    return directory;
  }

  /** Returns a random number that distinguishes this state machine from every other. */
  long getInstanceId() {
    return instanceId;
  }

  long getAppliedIndex() {
    return appliedPosition.index();
  }

  long getCheckpointIndex() {
    return checkpointIndex;
  }

  /** Applies the entries up to {@code index}, which are committed and durable, in time slices. */
  void applyThrough(long index) {
    targetIndex = Math.max(targetIndex, index);
    if (!isApplying) {
      continueApplying();
    }
  }

  void requestCheckpoint() {
    isCheckpointRequested = true;
  }

  /** Starts a checkpoint if one was requested, or a restart would have to replay too much. */
  void checkpointIfDue(long intervalBytes) {
    long replayBytes =
        log.estimateReplayBytesAfter(checkpointIndex)
            - log.estimateReplayBytesAfter(getAppliedIndex());
    if (isCheckpointRequested
        || (double) replayBytes >= intervalShare * (double) intervalBytes
        || checkpointIndex < log.getBaseIndex()) {
      startCheckpoint(
          pinned -> {
            if (pinned != null) {
              pinned.checkpoint().releaseAction().run();
            }
          });
    }
  }

  /** Passes a new checkpoint to {@code callback}, or null if it fails or another is running. */
  void startCheckpoint(Consumer<@Nullable PinnedCheckpoint> callback) {
    if (isCheckpointRunning) {
      callback.accept(null);
      return;
    }
    isCheckpointRunning = true;
    isCheckpointRequested = false;
    intervalShare = chooseIntervalShare();
    LogPosition position = appliedPosition;
    stateMachine
        .createCheckpoint(position.index())
        .whenComplete(
            (checkpoint, failure) ->
                environment
                    .eventLoop()
                    .execute(
                        () -> callback.accept(finishCheckpoint(position, checkpoint, failure))));
  }

  CompletableFuture<?> close() {
    isClosed = true;
    return stateMachine.close();
  }

  private double chooseIntervalShare() {
    return environment.random().nextDouble(0.5, 1);
  }

  private @Nullable PinnedCheckpoint finishCheckpoint(
      LogPosition position, @Nullable Checkpoint checkpoint, @Nullable Throwable failure) {
    if (checkpoint == null) {
      LOGGER.warn("Checkpoint failed: directory={}, reason={}", directory, String.valueOf(failure));
      isCheckpointRequested = true;
      environment.eventLoop().schedule(CHECKPOINT_RETRY_DELAY, () -> isCheckpointRunning = false);
      return null;
    }
    isCheckpointRunning = false;
    checkpointIndex = position.index();
    return new PinnedCheckpoint(checkpoint, position);
  }

  private void continueApplying() {
    isApplying = true;
    long deadlineNanos = environment.clock().getNanos() + TIME_SLICE.toNanos();
    while (!isClosed && getAppliedIndex() < targetIndex) {
      if (readyEntries.isEmpty() && !loadEntries()) {
        return;
      }
      if (!stateMachine.canApplyEntries()) {
        environment.eventLoop().schedule(TIME_SLICE, this::continueApplying);
        return;
      }
      if (environment.clock().getNanos() - deadlineNanos > 0) {
        // Unlike a queued task, a timer lets the event loop poll its sockets first.
        environment.eventLoop().schedule(Duration.ZERO, this::continueApplying);
        return;
      }
      applyEntry(readyEntries.remove());
    }
    isApplying = false;
  }

  /** Returns false if the next entries are not in memory. */
  private boolean loadEntries() {
    long firstIndex = getAppliedIndex() + 1;
    readyEntries.addAll(log.getCachedEntries(firstIndex, targetIndex, ReplicaProtocol.BATCH_BYTES));
    if (readyEntries.isEmpty() && firstIndex > log.getBaseIndex()) {
      log.readEntries(
          firstIndex,
          ReplicaProtocol.BATCH_BYTES,
          entries -> {
            entries.stream().filter(e -> e.index() <= targetIndex).forEach(readyEntries::add);
            continueApplying();
          });
    }
    return !readyEntries.isEmpty();
  }

  /** The first entry of each epoch only marks its start. */
  private void applyEntry(LogEntry entry) {
    if (entry.epoch() == appliedPosition.epoch()) {
      stateMachine.applyEntry(entry.index(), entry.payload());
    }
    appliedPosition = entry.getPosition();
    appliedListener.accept(entry.index());
  }
}
