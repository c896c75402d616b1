package io.lepanto.transaction.replica;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.storage.FragmentStore;
import io.lepanto.storage.ReadResult;
import io.lepanto.storage.WriteSet;
import io.lepanto.transaction.ProcedureHandler;
import io.lepanto.transaction.ProcedureResult;
import io.lepanto.transaction.Snapshot;
import io.lepanto.transaction.TransactionId;
import io.lepanto.transaction.protocol.KeySpan;
import io.lepanto.transaction.protocol.Messages.CheckScans;
import io.lepanto.transaction.protocol.Messages.Read;
import io.lepanto.transaction.protocol.Messages.ReadAnswer;
import io.lepanto.transaction.protocol.Messages.ReadMode;
import io.lepanto.transaction.protocol.Messages.ScanCheck;
import io.lepanto.transaction.protocol.ReadSet.ScanRead;
import io.lepanto.transaction.replica.FragmentState.Prepared;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs read-only procedures at a primary. They take no locks, so they delay no writer. */
record ReadService(
    Term term,
    ParticipantTable participants,
    BarrierService barriers,
    SnapshotReader snapshots,
    ProcedureHandler handler) {
  private static final int MAX_CHECKED_ROW_COUNT = 2048;

  /** Ends a read whose keys always have a prepared writer. */
  private static final Duration REPEAT_TIMEOUT = Duration.ofMinutes(1);

  CompletableFuture<ReadAnswer> executeRead(Read request) {
    Snapshot snapshot = request.snapshot();
    if (snapshot == null) {
      RepeatedRead reads = new RepeatedRead(term, FragmentStore.LATEST);
      Consumer<KeySpan> listener =
          span -> {
            if (request.mode() != ReadMode.APPLIED) {
              awaitPreparedWriters(span);
              awaitAppendedCommits(span, reads.getArrivalIndex());
            }
            if (request.mode() == ReadMode.SERIALIZABLE) {
              participants.getBackdatingGuard().admitRead(span, term.proposeReadTimestamp(), null);
            }
          };
      CompletableFuture<ProcedureResult> result =
          repeatRun(reads, _ -> runProcedure(request, reads, listener));
      // An error is confirmed too, since it may describe what the run read.
      return result
          .handle(
              (_, _) ->
                  request.mode() == ReadMode.APPLIED
                      ? CompletableFuture.<Void>completedFuture(null)
                      : term.log().confirmEpoch())
          .thenCompose(confirmation -> confirmation)
          .thenCompose(_ -> result)
          .thenApply(value -> new ReadAnswer(value, List.of()));
    }
    if (snapshot.skippedFragmentIds().isEmpty()) {
      // Later records lie above the snapshot, so only a prepared write can still change its rows.
      return barriers
          .advanceClock(snapshot.timestamp())
          .thenCompose(
              _ ->
                  repeatRun(
                      new RepeatedRead(term, snapshot.timestamp()),
                      reads -> readWithoutBarrier(request, reads)))
          .exceptionallyCompose(_ -> readAfterBarrier(request, snapshot));
    }
    return readAfterBarrier(request, snapshot);
  }

  /** Ignores the tables that the fragment does not have, which the reader may be creating. */
  CompletableFuture<ScanCheck> checkScans(CheckScans request) {
    boolean hasChangedRange = hasChangedRange(request);
    if (hasChangedRange || request.scans().isEmpty()) {
      return CompletableFuture.completedFuture(new ScanCheck(hasChangedRange));
    }
    List<ScanRead> scans =
        request.scans().stream()
            .filter(scan -> term.getStore().findSchema(scan.tableId(), null) != null)
            .toList();
    return participants.checkInBackground(
        view -> new ScanCheck(Validator.hasChanges(view, scans, request.timestamp())));
  }

  /** Looks only at a bounded number of cached rows, since the answer need not be exact. */
  private boolean hasChangedRange(CheckScans request) {
    FragmentStore store = term.getStore();
    int remainingRowCount = MAX_CHECKED_ROW_COUNT;
    for (KeySpan span : request.ranges()) {
      if (remainingRowCount > 0
          && store.findSchema(span.tableId(), null) != null
          && store.readRange(
                  span.tableId(), span.toRange(), remainingRowCount, FragmentStore.LATEST, null)
              instanceof ReadResult.Rows rows) {
        if (rows.lastChangeTimestamp() > request.timestamp()) {
          return true;
        }
        remainingRowCount -= 1 + rows.rows().size();
      }
    }
    return false;
  }

  /** Fails if the read meets a prepared write. Any failure is decided again after a barrier. */
  private ReadAnswer readWithoutBarrier(Read request, RepeatedRead reads) {
    return readSnapshot(
        request,
        reads,
        span -> {
          for (Prepared prepared : term.state().getPrepared()) {
            if (WriteSets.mayWriteKey(prepared.transaction().writes(), span)) {
              throw term.createConflict("a prepared write");
            }
          }
        });
  }

  private CompletableFuture<ReadAnswer> readAfterBarrier(Read request, Snapshot snapshot) {
    return snapshots
        .awaitSnapshot(snapshot, Objects.requireNonNull(request.readerId()), List.of())
        .thenCompose(
            inDoubt ->
                repeatRun(
                    new RepeatedRead(term, snapshot.timestamp()),
                    reads -> readSnapshot(request, reads, inDoubt::checkKeys)));
  }

  /** Returns the writes of a participant that must still exist, or null for no participant. */
  @Nullable WriteSet getOwnWrites(@Nullable TransactionId writerId) {
    return writerId == null ? null : participants.getOpenParticipant(writerId).writes;
  }

  private ReadAnswer readSnapshot(Read request, RepeatedRead reads, Consumer<KeySpan> check) {
    List<KeySpan> keyReads = new ArrayList<>();
    long timestamp = Objects.requireNonNull(request.snapshot()).timestamp();
    Consumer<KeySpan> listener =
        span -> {
          participants.getBackdatingGuard().admitRead(span, timestamp, request.readerId());
          check.accept(span);
          keyReads.add(span);
        };
    return new ReadAnswer(runProcedure(request, reads, listener), keyReads);
  }

  private ProcedureResult runProcedure(
      Read request, RepeatedRead reads, Consumer<KeySpan> listener) {
    if (!term.log().isOpen()) {
      throw term.log().createNotPrimaryError();
    }
    reads.beginRun();
    WriteSet ownWrites = request.isParticipant() ? getOwnWrites(request.readerId()) : null;
    return handler.runProcedure(
        new ReadOnlyContext(term.getFragmentId(), term.getStore(), reads, ownWrites, listener),
        request.procedure());
  }

  /** A prepared write may already have been acknowledged, so a read of the latest rows waits. */
  private void awaitPreparedWriters(KeySpan span) {
    for (Prepared prepared : term.state().getPrepared()) {
      if (WriteSets.mayWriteKey(prepared.transaction().writes(), span)) {
        Participant writer = participants.findParticipant(prepared.transaction().getId());
        if (writer != null) {
          throw new RunSuspension(participants.awaitEnd(writer, null));
        }
      }
    }
  }

  /**
   * A commit that was appended before the read arrived may have a lower timestamp than one that
   * another fragment has already acknowledged, so the read must follow both. Later commits are not
   * awaited, or the read of a hot row would starve.
   */
  private void awaitAppendedCommits(KeySpan span, long arrivalIndex) {
    if (term.state().getLastIndex() >= arrivalIndex) {
      return;
    }
    for (Participant writer : participants.getParticipants()) {
      Participant.AppendedRecord record = writer.decisionRecord;
      if (record != null
          && record.index() <= arrivalIndex
          && !record.applied().isDone()
          && WriteSets.mayWriteKey(writer.writes, span)) {
        throw new RunSuspension(record.applied().handle((_, _) -> true));
      }
    }
  }

  private <T> CompletableFuture<T> repeatRun(RepeatedRead reads, Function<RepeatedRead, T> run) {
    CompletableFuture<T> result = repeatRun(() -> run.apply(reads), term.getScheduler().getNanos());
    result.whenComplete((_, _) -> reads.release());
    return result;
  }

  private <T> CompletableFuture<T> repeatRun(Supplier<T> run, long startNanos) {
    try {
      return CompletableFuture.completedFuture(run.get());
    } catch (RunSuspension suspension) {
      if (term.getScheduler().hasElapsed(startNanos, REPEAT_TIMEOUT)) {
        return CompletableFuture.failedFuture(
            new DatabaseException(
                SqlState.QUERY_CANCELED,
                "a read by key kept waiting for writers: fragmentId=%d, timeoutSeconds=%d"
                    .formatted(term.getFragmentId(), REPEAT_TIMEOUT.toSeconds())));
      }
      return suspension.getResumption().thenCompose(_ -> repeatRun(run, startNanos));
    } catch (RuntimeException failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }
}
