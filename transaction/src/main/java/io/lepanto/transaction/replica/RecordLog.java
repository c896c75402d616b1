package io.lepanto.transaction.replica;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.replication.ReplicatedLog;
import io.lepanto.transaction.protocol.TransactionErrors;
import java.util.concurrent.CompletableFuture;

/**
 * A fragment's log during one term as primary. Once the term has ended it refuses everything with
 * 57P03, so that a late callback cannot act in a later term, whose locks it does not hold.
 */
final class RecordLog {
  private final ReplicatedLog log;
  private final int nodeId;
  private final LogRecordCodec codec = new LogRecordCodec();
  private boolean isOpen = true;

  RecordLog(ReplicatedLog log, int nodeId) {
    this.log = log;
    this.nodeId = nodeId;
  }

  int getFragmentId() {
    return log.getFragmentId();
  }

  long getLastIndex() {
    return log.getLastIndex();
  }

  boolean isOpen() {
    return isOpen;
  }

  void close() {
    isOpen = false;
  }

  DatabaseException createNotPrimaryError() {
    return TransactionErrors.createNotPrimary(getFragmentId(), nodeId);
  }

  /** See {@link ReplicatedLog#appendEntry}. Also fails at once, with 54000, if it is too large. */
  CompletableFuture<Long> appendRecord(LogRecord record) {
    if (!isOpen) {
      return CompletableFuture.failedFuture(createNotPrimaryError());
    }
    byte[] entry = codec.encodeRecord(record);
    if (entry.length > ReplicatedLog.MAX_ENTRY_BYTES) {
      return CompletableFuture.failedFuture(
          new DatabaseException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "transaction is too large: fragmentId=%d, recordBytes=%d, limitBytes=%d"
                  .formatted(getFragmentId(), entry.length, ReplicatedLog.MAX_ENTRY_BYTES)));
    }
    return log.appendEntry(entry);
  }

  /** See {@link ReplicatedLog#announceCommitIndex}. */
  void announceCommitIndex() {
    log.announceCommitIndex();
  }

  /** See {@link ReplicatedLog#confirmEpoch}. */
  CompletableFuture<Void> confirmEpoch() {
    return isOpen ? log.confirmEpoch() : CompletableFuture.failedFuture(createNotPrimaryError());
  }
}
