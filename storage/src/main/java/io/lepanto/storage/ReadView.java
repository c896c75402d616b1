package io.lepanto.storage;

import io.lepanto.common.table.ScanConstraint;
import io.lepanto.common.table.TableSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tables of a store at one timestamp, overlaid with a transaction's own writes. Thread-safe.
 * Unless stated otherwise, methods may block on the disk and must not run on the event loop.
 */
public interface ReadView extends AutoCloseable {
  /** Returns the newest schema of a table, or fails with 42P01. Does not block. */
  TableSchema getSchema(long tableId);

  /**
   * Splits a table into morsels that together hold, once each, the visible rows that lie in the
   * slices of {@code sliceMask} and satisfy {@code constraint}. They may hold other rows of those
   * slices too. Morsels are ordered by slice.
   */
  List<Morsel> planScan(long tableId, int sliceMask, ScanConstraint constraint);

  /** Returns a cursor for one thread, which can read the morsels of any table. Does not block. */
  ScanCursor createCursor();

  /** Returns a queue of {@code morsels}, which one scan of this view has planned. */
  MorselQueue openQueue(List<Morsel> morsels);

  /** Returns the approximate row count of a table from metadata. Does not block. */
  long estimateRowCount(long tableId);

  /** Returns approximate statistics. It reads memtables, but never the disk. */
  TableStatistics computeStatistics(long tableId);

  /**
   * Returns whether a commit after {@code timestamp}, and at or below the timestamp of this view,
   * dropped the table, or inserted or deleted a row that satisfies {@code constraint}. An update
   * does both. Own writes are ignored. Fails with 72000 if {@code timestamp} was below the horizon
   * when the view was created.
   */
  boolean hasChangesAfter(long tableId, ScanConstraint constraint, long timestamp);

  /**
   * Looks for a visible row of the staged segments {@code stagedIds}, which the view's write set
   * must contain, whose key another visible row also has, whether stored, staged or buffered. It
   * also finds the rows that those segments delete, which spares later readers that search.
   */
  @Nullable DuplicateKey findDuplicateKey(List<Long> stagedIds);

  /**
   * Returns the complete staged segment {@code stagedId} of any transaction, valid while this view
   * is open, or null if the store had none when the view was created. The view must be at {@link
   * FragmentStore#LATEST}. Does not block.
   */
  @Nullable StagedSegment findStagedSegment(long stagedId);

  /** Releases the view's files. Idempotent; does not block. */
  @Override
  void close();
}
