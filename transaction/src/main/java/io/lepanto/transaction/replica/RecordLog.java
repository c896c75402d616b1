package io.lepanto.transaction.replica;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.EventLoop;
import io.lepanto.replication.ReplicatedLog;
import io.lepanto.transaction.protocol.Scheduler;
import io.lepanto.transaction.protocol.TransactionErrors;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * A fragment's log during one term as primary. Once the term has ended it refuses everything with
 * 57P03, so that a late callback cannot act in a later term, whose locks it does not hold.
 */
final class RecordLog {
  /** Short enough that the answer to a decision still carries the request's TCP acknowledgement. */
  private static final Duration MAX_DEFERRAL = Duration.ofMillis(30);

  private record DeferredRecord(LogRecord record, CompletableFuture<Long> applied) {}

  private final ReplicatedLog log;
  private final Scheduler scheduler;
  private final Queue<DeferredRecord> deferredRecords = new ArrayDeque<>();
  private final int nodeId;
  private final LogRecordCodec codec = new LogRecordCodec();
  private EventLoop.Timer deferralTimer = () -> {};
  private boolean isOpen = true;

  RecordLog(ReplicatedLog log, Scheduler scheduler, int nodeId) {
    this.log = log;
    this.scheduler = scheduler;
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
    appendDeferredRecords();
    return appendEntry(record);
  }

  /**
   * Appends a record for which no client waits just before the next one, whose messages and syncs
   * it then shares, or after {@link #MAX_DEFERRAL}.
   */
  CompletableFuture<Long> deferRecord(LogRecord record) {
    if (deferredRecords.isEmpty()) {
      deferralTimer = scheduler.schedule(MAX_DEFERRAL, this::appendDeferredRecords);
    }
    DeferredRecord deferred = new DeferredRecord(record, new CompletableFuture<>());
    deferredRecords.add(deferred);
    return deferred.applied();
  }

  void appendDeferredRecords() {
    while (!deferredRecords.isEmpty()) {
      deferralTimer.cancel();
      DeferredRecord deferred = deferredRecords.remove();
      scheduler.addCallbacks(
          appendEntry(deferred.record()),
          deferred.applied()::complete,
          deferred.applied()::completeExceptionally);
    }
  }

  private CompletableFuture<Long> appendEntry(LogRecord record) {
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
