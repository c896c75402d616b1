package io.lepanto.transaction;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.transaction.protocol.TransactionErrors;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One statement's writes to one table of one fragment. Thread-safe; methods block, are
 * interruptible (57014), and copy what they keep. Rolling the transaction back discards the writer.
 *
 * <p>All deletes take effect before all inserts, so an update is a delete plus an insert.
 */
public interface BulkWriter {
  /**
   * Returns whether {@code error}, from a writer or from opening one, means that a failover has
   * ended the participant. The commit then fails, unless {@link
   * Transaction#replaceLostParticipants} runs.
   */
  static boolean isParticipantLost(DatabaseException error) {
    return TransactionErrors.isFailover(error);
  }

  /** Inserts {@code rows}, which has every column of the table. */
  void insertRows(RowBatch rows);

  /**
   * Deletes rows that the statement has read in a recorded scan.
   *
   * @param keys the key columns, in key order
   */
  void deleteKeys(RowBatch keys);

  /**
   * Ends the statement, once no thread writes any more and its scans of this fragment have been
   * opened, and makes its writes visible to later statements of the transaction.
   *
   * @return null on success, or the key values of an inserted row that duplicates another
   */
  @Nullable List<Object> finishStatement();
}
