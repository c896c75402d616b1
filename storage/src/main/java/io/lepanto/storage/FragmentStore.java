package io.lepanto.storage;

import io.lepanto.common.table.RowKeys;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The tables of one replica: multi-version rows in memtables and column segments. It knows nothing
 * of locks or the log. Every method runs on the event loop and never blocks, and every returned
 * future completes on the event loop.
 *
 * <p>Keys are those of {@link RowKeys}. Reading a table that does not exist, or that was dropped at
 * or before the read timestamp, fails with 42P01. Reading below the horizon fails with 72000.
 */
public interface FragmentStore {
  /** The read timestamp that sees every applied write. */
  long LATEST = Long.MAX_VALUE - 1;

  /** Returns the log index of the checkpoint that was opened, or 0 for a new store. */
  long getRecoveredIndex();

  /** Returns the attachment of the checkpoint that was opened, or no bytes for a new store. */
  byte[] getRecoveredAttachment();

  /**
   * Commits {@code writes}, consuming its staged segments. {@code commitTimestamp} is positive and
   * not below that of any earlier write of the same keys; unrelated commits may be out of order.
   */
  void applyWrites(WriteSet writes, long commitTimestamp);

  /**
   * Returns the newest schema of a table as {@code ownWrites} leaves it, or null if it has none.
   */
  @Nullable TableSchema findSchema(long tableId, @Nullable WriteSet ownWrites);

  /**
   * Returns the row that has {@code key} at {@code timestamp}, if any, as a list of at most one.
   */
  ReadResult readRow(long tableId, ByteString key, long timestamp, @Nullable WriteSet ownWrites);

  /** Like {@link #readRow}, but the row has no values. This is the duplicate-key check. */
  ReadResult readKey(long tableId, ByteString key, long timestamp, @Nullable WriteSet ownWrites);

  /** Returns the first {@code maxRowCount} rows of {@code range} in key order. */
  ReadResult readRange(
      long tableId, KeyRange range, int maxRowCount, long timestamp, @Nullable WriteSet ownWrites);

  /**
   * Captures all tables at {@code timestamp}, overlaid with the current content of {@code
   * ownWrites}. The view needs no snapshot pin, but its owner must close it. It is repeatable if no
   * later commit has a timestamp at or below {@code timestamp}; a view at {@link #LATEST} may also
   * observe parts of later commits.
   */
  ReadView createView(long timestamp, @Nullable WriteSet ownWrites);

  /** Holds the horizon at or below {@code timestamp} until a matching {@link #unpinSnapshot}. */
  void pinSnapshot(long timestamp);

  void unpinSnapshot(long timestamp);

  /**
   * Declares that only pinned snapshots will be read below {@code timestamp}. Old versions and
   * dropped tables are reclaimed only as the caller advances this. Pins do not survive a restart.
   */
  void advanceHorizon(long timestamp);

  /** Returns the smallest timestamp that can be read or pinned. Checkpoints preserve it. */
  long getHorizon();

  /**
   * Adds the next chunk of the staged segment {@code stagedId}, an identifier that the caller
   * chooses. Staged segments, complete or not, survive checkpoints and restarts.
   */
  void appendStagedChunk(long stagedId, StagedChunk chunk);

  /**
   * Finds, in the background, the rows that one statement's staged segments delete, so that no
   * reader has to after its commit. Fails with 40001 if one of them is not complete.
   */
  CompletableFuture<?> resolveDeletions(long tableId, List<Long> stagedIds);

  /** Drops a staged segment, complete or not. Does nothing if {@code stagedId} is unknown. */
  void discardStagedSegment(long stagedId);

  /** Returns whether a checkpoint would release much memory or disk space. */
  boolean needsCheckpoint();

  /** Returns false while unflushed data exceeds its limit. Writes then wait for a checkpoint. */
  boolean canAcceptWrites();

  /** Returns false earlier than {@link #canAcceptWrites}, so that bulk writes yield first. */
  boolean canAcceptBulkWrites();

  /**
   * Captures the current state and makes it durable in the background. At most one checkpoint may
   * be in progress. After a failure, such as a full disk, the caller may try again.
   */
  CompletableFuture<StoreCheckpoint> createCheckpoint(long logIndex, byte[] attachment);

  /**
   * Verifies every checksum in the background, over about {@code duration} or at full speed if that
   * is zero. Yields the bytes read, or fails with XX001.
   */
  CompletableFuture<Long> verifyChecksums(Duration duration);

  StoreMetrics getMetrics();

  /** Returns the size of each table that has not been dropped, from metadata. */
  List<TableSize> measureTables();

  /** Completes once the directory is no longer written. Open views stay readable. */
  CompletableFuture<Void> close();
}
