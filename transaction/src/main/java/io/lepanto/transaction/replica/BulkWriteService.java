package io.lepanto.transaction.replica;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.table.RowKeys;
import io.lepanto.common.table.TableSchema;
import io.lepanto.storage.DuplicateKey;
import io.lepanto.storage.StagedChunk;
import io.lepanto.storage.WriteSet;
import io.lepanto.transaction.LockMode;
import io.lepanto.transaction.ReadTarget;
import io.lepanto.transaction.TransactionHandle;
import io.lepanto.transaction.protocol.TransactionErrors;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The event loop's half of a {@link StatementWriter}. The results of a statement's end are the key
 * values of a duplicate, if there is one.
 *
 * <p>All staged segments of a fragment share one window of chunks, so that a commit never finds
 * more than that ahead of it in the log. While commits are late the window is one chunk, which is
 * in the log only for the share of time that the admission controller gives to queries.
 */
final class BulkWriteService {
  private static final int MAX_CHUNKS_IN_FLIGHT = 4;
  private static final Duration MAX_CHUNK_PAUSE = Duration.ofMillis(50);
  private static final int ROWS_PER_STEP = 32;
  private static final int MAX_SHARE_DIVISOR = 32;
  private static final Duration SPACE_CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Duration BACK_PRESSURE_DELAY = Duration.ofMillis(5);

  /** A segment on its way into the log. */
  private static final class Upload {
    final Participant participant;
    final Queue<StagedChunk> chunks;
    final CompletableFuture<Long> result;
    long stagedId;

    Upload(Participant participant, List<StagedChunk> chunks) {
      this.participant = participant;
      this.chunks = new ArrayDeque<>(chunks);
      result = participant.beginOperation();
    }
  }

  private final Term term;
  private final ParticipantTable participants;
  private final SnapshotReader snapshots;
  private final LockingRunner runner;
  private final Queue<Upload> uploads = new ArrayDeque<>();
  private final Set<Participant> writers = new LinkedHashSet<>();
  private volatile int writerCount;
  private int inFlightChunkCount;

  /** The size of the segments with new rows that are being checked or uploaded. */
  private long newRowBytes;

  private boolean isRetryScheduled;

  BulkWriteService(Term term, ParticipantTable participants, SnapshotReader snapshots) {
    this.term = term;
    this.snapshots = snapshots;
    this.participants = participants;
    runner = new LockingRunner(term, participants);
  }

  /**
   * Returns the bytes that one statement may buffer, on any thread. The fragment's transactions
   * share twice {@code maxBytes}, so a few get large segments and many get bounded memory.
   */
  long computeBufferShare(long maxBytes) {
    return Math.clamp(
        2 * maxBytes / Math.max(1, writerCount), maxBytes / MAX_SHARE_DIVISOR, maxBytes);
  }

  private void countWriters() {
    writers.removeIf(writer -> writer.getPhase() != Participant.Phase.ACTIVE);
    writerCount = writers.size();
  }

  /** Locks a table against schema changes until the transaction ends, and yields its schema. */
  CompletableFuture<TableSchema> openTable(TransactionHandle handle, long tableId) {
    Participant participant = getParticipant(handle);
    participant.snapshotTimestamp = handle.snapshot().timestamp();
    writers.add(participant);
    countWriters();
    CompletableFuture<TableSchema> result = participant.beginOperation();
    runner.runWork(
        participant,
        context -> context.lockTable(tableId, LockMode.SHARED),
        schema -> participant.completeOperation(result, schema));
    return translateStepDown(result);
  }

  /** Ends a small statement by writing its rows under key locks, as a procedure would. */
  CompletableFuture<Optional<List<Object>>> writeRows(
      TransactionHandle handle,
      TableSchema schema,
      List<List<Object>> deletedKeys,
      List<List<@Nullable Object>> insertedRows) {
    Participant participant = getParticipant(handle);
    CompletableFuture<Optional<List<Object>>> result = participant.beginOperation();
    List<List<Object>> duplicates = new ArrayList<>();
    int rowCount = deletedKeys.size() + insertedRows.size();
    LockingRunner.IndexedWork step =
        (context, stepIndex) -> {
          List<List<Object>> stepDuplicates = new ArrayList<>();
          int end = Math.min(rowCount, (stepIndex + 1) * ROWS_PER_STEP);
          for (int index = stepIndex * ROWS_PER_STEP; index < end; index++) {
            if (index < deletedKeys.size()) {
              context.deleteRow(
                  schema.tableId(), RowKeys.encodeKey(schema, deletedKeys.get(index)));
              continue;
            }
            List<@Nullable Object> row = insertedRows.get(index - deletedKeys.size());
            List<Object> key = getKeyValues(schema, row);
            if (!context.insertRow(schema.tableId(), RowKeys.encodeKey(schema, key), row)) {
              stepDuplicates.add(key);
            }
          }
          duplicates.addAll(stepDuplicates);
        };
    runner.runSteps(
        participant,
        Math.ceilDiv(rowCount, ROWS_PER_STEP),
        step,
        () -> finishStatement(participant, result, duplicates.stream().findFirst()));
    return translateStepDown(result);
  }

  /** Like {@link #stageSegment}, but aborts with 53100 if either disk has too little space. */
  CompletableFuture<Long> stageNewRows(TransactionHandle handle, List<StagedChunk> chunks) {
    Upload upload = new Upload(getParticipant(handle), chunks);
    int byteCount = chunks.getFirst().totalBytes();
    newRowBytes += byteCount;
    upload.result.whenComplete((_, _) -> newRowBytes -= byteCount);
    checkSpace(upload, () -> enqueueUpload(upload));
    return translateStepDown(upload.result);
  }

  /** Repeats until the upload ends, since a segment that finds no space blocks those behind it. */
  private void checkSpace(Upload upload, Runnable next) {
    if (!upload.result.isDone()) {
      participants.continueAfter(
          upload.participant,
          term.space().checkBulkWrite(newRowBytes),
          _ -> {
            next.run();
            term.getScheduler().schedule(SPACE_CHECK_INTERVAL, () -> checkSpace(upload, () -> {}));
          });
    }
  }

  CompletableFuture<Boolean> sendDeletionHint(long tableId, List<Long> stagedIds) {
    term.log().announceCommitIndex();
    return new DeletionHint(term.getFragmentId(), tableId, List.copyOf(stagedIds))
        .sendToBackup(term.node());
  }

  /** Logs the chunks of a segment, and yields its staged id once both disks have them. */
  CompletableFuture<Long> stageSegment(TransactionHandle handle, List<StagedChunk> chunks) {
    Upload upload = new Upload(getParticipant(handle), chunks);
    enqueueUpload(upload);
    return translateStepDown(upload.result);
  }

  private void enqueueUpload(Upload upload) {
    uploads.add(upload);
    countWriters();
    appendChunks();
  }

  /**
   * Ends a large statement by adding its staged segments to the transaction's writes. Its keys are
   * compared with the snapshot now and with later commits at validation, so the snapshot must be
   * final here, even if the transaction reads nothing.
   */
  CompletableFuture<Optional<List<Object>>> writeSegments(
      TransactionHandle handle, long tableId, List<Long> stagedIds) {
    Participant participant = getParticipant(handle);
    CompletableFuture<Optional<List<Object>>> result = participant.beginOperation();
    CompletableFuture<Optional<DuplicateKey>> check =
        snapshots
            .awaitSnapshot(
                handle.snapshot(), handle.id(), List.of(ReadTarget.createForTable(tableId)))
            .thenCompose(
                inDoubt -> {
                  WriteSet segments = new WriteSet();
                  segments.addStagedSegments(tableId, stagedIds);
                  getParticipant(handle).appendWrites(segments);
                  return participants.checkInBackground(
                      term.getStore().createView(handle.snapshot().timestamp(), participant.writes),
                      view -> {
                        inDoubt.checkSegments(view, tableId, stagedIds);
                        return Optional.ofNullable(view.findDuplicateKey(stagedIds));
                      });
                });
    participants.continueAfter(
        participant,
        check,
        duplicate -> finishStatement(participant, result, duplicate.map(DuplicateKey::keyValues)));
    return translateStepDown(result);
  }

  /**
   * No router sends these operations to the next primary. The end of the term has aborted their
   * transaction, so it must be repeated as after any conflict.
   */
  private <T> CompletableFuture<T> translateStepDown(CompletableFuture<T> operation) {
    return operation.exceptionally(
        failure -> {
          DatabaseException error = DatabaseException.fromThrowable(failure);
          throw error.getSqlState() == SqlState.CANNOT_CONNECT_NOW
                  || TransactionErrors.isOutcomeUnknown(error)
              ? TransactionErrors.createFailover(term.getFragmentId())
              : error;
        });
  }

  private void finishStatement(
      Participant participant,
      CompletableFuture<Optional<List<Object>>> result,
      Optional<List<Object>> duplicate) {
    if (duplicate.isEmpty()) {
      participant.completeOperation(result, duplicate);
      return;
    }
    participant.isFinished = true;
    participants.continueAfter(
        participant,
        participants.confirmReads(participant),
        _ -> participant.completeOperation(result, duplicate));
  }

  private void appendChunks() {
    int windowSize = getAdmittedShare() < 1 ? 1 : MAX_CHUNKS_IN_FLIGHT;
    while (inFlightChunkCount < windowSize && !uploads.isEmpty()) {
      Upload upload = uploads.element();
      if (upload.participant.isEnded() || upload.result.isDone()) {
        uploads.remove();
      } else if (term.getStore().canAcceptBulkWrites()) {
        appendNextChunk(upload);
      } else {
        scheduleRetry();
        return;
      }
    }
  }

  private void appendNextChunk(Upload upload) {
    StagedChunk chunk = upload.chunks.remove();
    if (chunk.offset() == 0) {
      // The log's indexes never repeat among applied records, so neither do these identifiers.
      upload.stagedId = term.log().getLastIndex() + 1;
      registerSegment(upload.participant, upload.stagedId);
    }
    boolean isLast = upload.chunks.isEmpty();
    if (isLast) {
      uploads.remove();
    }
    inFlightChunkCount++;
    long startNanos = term.getScheduler().getNanos();
    CompletableFuture<Long> applied =
        term.log().appendRecord(new LogRecord.StageChunk(upload.stagedId, chunk));
    participants.continueAfter(
        upload.participant,
        applied,
        _ -> {
          if (isLast) {
            upload.participant.completeOperation(upload.result, upload.stagedId);
          }
        });
    applied.whenComplete(
        (_, _) -> {
          long busyNanos = term.getScheduler().getNanos() - startNanos;
          long pauseNanos = (long) ((double) busyNanos * (1 / getAdmittedShare() - 1));
          term.getScheduler()
              .schedule(
                  Duration.ofNanos(Math.min(pauseNanos, MAX_CHUNK_PAUSE.toNanos())),
                  () -> {
                    inFlightChunkCount--;
                    appendChunks();
                  });
        });
  }

  private void registerSegment(Participant participant, long stagedId) {
    participant.stagedIds.add(stagedId);
    if (participant.isInSubtransaction()) {
      participant.addUndoAction(
          () -> {
            participant.stagedIds.removeLast();
            term.log().appendRecord(new LogRecord.DiscardStaged(List.of(stagedId)));
          });
    }
  }

  private Participant getParticipant(TransactionHandle handle) {
    Participant participant = participants.getOpenParticipant(handle.id());
    participant.enterScope(handle.scope());
    return participant;
  }

  private double getAdmittedShare() {
    return term.node().environment().admission().getCpuShare();
  }

  private void scheduleRetry() {
    if (!isRetryScheduled) {
      isRetryScheduled = true;
      term.getScheduler()
          .schedule(
              BACK_PRESSURE_DELAY,
              () -> {
                isRetryScheduled = false;
                appendChunks();
              });
    }
  }

  private static List<Object> getKeyValues(TableSchema schema, List<@Nullable Object> row) {
    List<Object> keyValues = new ArrayList<>(schema.keyColumns().size());
    for (int columnIndex : schema.keyColumns()) {
      keyValues.add(Objects.requireNonNull(row.get(columnIndex)));
    }
    return keyValues;
  }
}
