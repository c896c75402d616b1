package io.lepanto.transaction;

/**
 * A query's access to the replicas on this node. Methods block, are interruptible (57014), and must
 * not be called on the event loop.
 */
public interface FragmentAccess {
  /**
   * Opens a writer for the current statement at this node's participant. Fails with 40001 if the
   * participant has been aborted or lost in a failover.
   */
  BulkWriter openWriter(TransactionHandle handle, int fragmentId, long tableId);
}
