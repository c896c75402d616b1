package io.lepanto.transaction.replica;

import io.lepanto.storage.FragmentStore;
import io.lepanto.storage.ReadResult;
import io.lepanto.transaction.replica.FragmentState.Prepared;
import io.lepanto.transaction.replica.Participant.StoreRead;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The store reads of all runs of one lock-free procedure. A run that meets a cold block is repeated
 * and normally finds it cached. If the runs keep missing, the blocks may not fit the cache
 * together. The read is then <em>frozen</em>: its timestamp is fixed and its results are kept, so
 * that each goes to the disk at most once.
 *
 * <p>Only a transaction that was prepared at that moment can still commit at or below the
 * timestamp. Once one that wrote a key of the read has ended, the read starts afresh. So it does
 * after any backdated commit.
 */
final class RepeatedRead {
  private static final int MISS_COUNT_BEFORE_FREEZING = 2;

  private final Term term;
  private final long requestedTimestamp;
  private final long arrivalIndex;
  private int missCount;
  private @Nullable Frozen frozen;

  private record Frozen(
      long timestamp,
      List<Prepared> prepared,
      long backdatedCommitCount,
      Map<StoreRead, CompletableFuture<ReadResult.Rows>> results) {}

  /** {@code requestedTimestamp} is that of a snapshot, or {@link FragmentStore#LATEST}. */
  RepeatedRead(Term term, long requestedTimestamp) {
    this.term = term;
    this.requestedTimestamp = requestedTimestamp;
    arrivalIndex = term.log().getLastIndex();
  }

  /** Returns the last log index at the arrival of the request. */
  long getArrivalIndex() {
    return arrivalIndex;
  }

  /** Called at the start of each run. */
  void beginRun() {
    if (frozen != null && frozen.backdatedCommitCount() != term.state().getBackdatedCommitCount()) {
      release();
    }
    if (frozen == null
        && missCount >= MISS_COUNT_BEFORE_FREEZING
        && term.state().getLastIndex() >= arrivalIndex) {
      long timestamp = Math.min(requestedTimestamp, term.state().getClock());
      term.getStore().pinSnapshot(timestamp);
      frozen =
          new Frozen(
              timestamp,
              List.copyOf(term.state().getPrepared()),
              term.state().getBackdatedCommitCount(),
              new HashMap<>());
    }
  }

  /** Returns what {@code reader} yields for the read's timestamp, or suspends the run. */
  ReadResult.Rows readRows(StoreRead request, LongFunction<ReadResult> reader) {
    Frozen current = frozen;
    if (current == null) {
      ReadResult result = reader.apply(requestedTimestamp);
      missCount += result instanceof ReadResult.Cold ? 1 : 0;
      return StoreReads.requireCached(result);
    }
    for (Prepared prepared : current.prepared()) {
      if (term.state().findPrepared(prepared.transaction().getId()) == null
          && WriteSets.mayWriteKey(prepared.transaction().writes(), request.span())) {
        release();
        throw new RunSuspension(CompletableFuture.allOf());
      }
    }
    CompletableFuture<ReadResult.Rows> rows =
        current
            .results()
            .computeIfAbsent(
                request,
                _ ->
                    switch (reader.apply(current.timestamp())) {
                      case ReadResult.Rows cached -> CompletableFuture.completedFuture(cached);
                      case ReadResult.Cold cold -> cold.loaded();
                    });
    if (rows.state() != Future.State.SUCCESS) {
      throw new RunSuspension(rows);
    }
    return rows.resultNow();
  }

  /** Drops the kept results and their pin. It must follow the last run. */
  void release() {
    if (frozen != null) {
      term.getStore().unpinSnapshot(frozen.timestamp());
      frozen = null;
    }
  }
}
