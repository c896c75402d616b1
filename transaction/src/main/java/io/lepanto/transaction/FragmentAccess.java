package io.lepanto.transaction;

import io.lepanto.storage.ReadView;
import io.lepanto.storage.TableStatistics;
import org.jspecify.annotations.Nullable;

/**
 * A query's access to the replicas on this node. Methods block, are interruptible (57014), and must
 * not be called on the event loop.
 */
public interface FragmentAccess {
  /**
   * Opens the transaction's snapshot on this node's copy of a fragment, primary or backup, with the
   * writes of its finished statements if the fragment is a participant. The caller reads only the
   * handle's read targets, and closes the view. Fails with 57P03 if this node cannot serve it, in
   * which case the other copy may.
   */
  ReadView openReadView(TransactionHandle handle, int fragmentId);

  /**
   * Opens a writer for the current statement at this node's participant. Fails with 40001 if the
   * participant has been aborted or lost in a failover.
   */
  BulkWriter openWriter(TransactionHandle handle, int fragmentId, long tableId);

  /**
   * Returns the statistics of a table in one of this node's copies, at no particular snapshot, or
   * null if none has the table.
   */
  @Nullable TableStatistics computeLocalStatistics(long tableId);

  /** Like {@link #computeLocalStatistics}, for the row count only, which needs no rows. */
  @Nullable Long estimateLocalRowCount(long tableId);
}
