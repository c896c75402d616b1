package io.lepanto.replication;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * One copy of a fragment's state, which is a function of the fragment's log. Every method runs on
 * the event loop and must not block. A method that throws is fatal to the node.
 *
 * <p>A state machine starts as a backup, and may become primary and step down many times. Any node
 * may hold a copy of any fragment. When a copy is rebuilt, its state machine is closed and another
 * is opened on the files of a peer's {@link Checkpoint}.
 */
public interface StateMachine {
  /** Opens state machines. */
  @FunctionalInterface
  interface Factory {
    /**
     * Opens the latest checkpoint in {@code directory}, or an empty state if the existing directory
     * is empty. Runs on the background executor, concurrently with the event loop, and may block.
     * Throws a {@code DatabaseException} if the files are damaged; the copy is then rebuilt.
     */
    StateMachine openStateMachine(ReplicatedLog log, String directory);

    /**
     * Reads a checkpoint that has been copied into {@code directory}, and throws a {@code
     * DatabaseException} if any of it is damaged, so that it does not replace an older but intact
     * state. Runs on the background executor. The default suits state that has no files.
     */
    default void verifyCheckpoint(String directory) {}
  }

  /** Returns the index of the checkpoint that was opened, or 0 for an empty state. */
  long getRecoveredIndex();

  /** Runs once, before any other event. This is where the copy starts to receive requests. */
  void start();

  /**
   * Applies an entry that is durable on two disks and will never be rolled back. Indexes increase,
   * with gaps. After a restart, the entries that follow the checkpoint are applied again.
   */
  void applyEntry(long index, byte[] entry);

  /** Returns false to delay {@link #applyEntry}, for example while a memtable is full. */
  boolean canApplyEntries();

  /**
   * Reports that this copy is the primary, and has applied every entry of earlier primaries that
   * will ever be applied. A replacement of the backup changes the epoch without any event.
   */
  void onBecomePrimary(long epoch);

  /**
   * Reports that this copy is no longer the primary. Its pending appends fail right after this
   * call; their entries may still be applied later.
   */
  void onStepDown();

  /**
   * Returns whether this primary has work that a failover would abort, and that matters more than a
   * fast one. Its node is then suspected later. Called at every heartbeat.
   */
  default boolean needsLongTimeout() {
    return false;
  }

  /**
   * Returns whether this copy has no clients who need a fast failover. Two nodes whose copies are
   * all idle suspect each other later if stalls are common. Called at every heartbeat.
   */
  default boolean isIdle() {
    return false;
  }

  /**
   * Returns whether this primary could step down now without aborting work. Called at every
   * heartbeat while a planned change of primary is waiting.
   */
  default boolean prepareHandOver() {
    return true;
  }

  /**
   * Checks the checksums of all files in the background, and reports any damage to {@link
   * ReplicatedLog#reportDamage}. The future may complete on any thread.
   *
   * @param duration the time over which to spread the work, or zero for full speed
   */
  CompletableFuture<?> verifyFiles(Duration duration);

  /**
   * Captures the state during this call and makes it durable in the background, so that a restart
   * recovers it and reports {@code appliedIndex}. At most one call is in progress. A failure, such
   * as a full disk, is retried later. The future may complete on any thread.
   */
  CompletableFuture<Checkpoint> createCheckpoint(long appliedIndex);

  /**
   * Stops serving. The future completes, on any thread, once the directory is no longer written.
   */
  CompletableFuture<?> close();
}
