package io.lepanto.transaction.replica;

import io.lepanto.storage.TableWrites;
import io.lepanto.storage.WriteSet;
import io.lepanto.transaction.ReadTarget;
import io.lepanto.transaction.TransactionId;
import io.lepanto.transaction.protocol.KeySpan;
import io.lepanto.transaction.protocol.Messages;
import io.lepanto.transaction.replica.FragmentState.Prepared;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps backdated commits from changing what anyone has read. Such a commit writes just above its
 * snapshot. A reader at or above that snapshot either comes first and is recorded, which aborts the
 * commit, or meets the commit's <em>fence</em> and waits for its outcome. See
 * models/backdated-commit.pml.
 */
final class BackdatingGuard {
  private final Term term;
  private final ParticipantTable participants;
  private final TimestampCache cache;
  private final List<Participant> fenceOwners = new ArrayList<>();

  BackdatingGuard(Term term, ParticipantTable participants) {
    this.term = term;
    this.participants = participants;
    cache = new TimestampCache(term, term.proposeReadTimestamp());
  }

  /** Records a read without locks, or throws the {@link RunSuspension} of a fence. */
  void admitRead(KeySpan span, long timestamp, @Nullable TransactionId readerId) {
    CompletableFuture<?> fence = findFence(timestamp, span.tableId(), span);
    if (fence != null) {
      throw new RunSuspension(fence);
    }
    cache.recordRead(span, timestamp, readerId);
  }

  /** Completes once no backdated commit can change {@code targets} at {@code timestamp}. */
  CompletableFuture<Void> admitView(
      List<ReadTarget> targets, long timestamp, TransactionId readerId) {
    if (!term.log().isOpen()) { // The end of the term has removed the fences.
      return CompletableFuture.failedFuture(term.log().createNotPrimaryError());
    }
    for (ReadTarget target : targets) {
      CompletableFuture<?> fence = findFence(timestamp, target.tableId(), findSpan(target));
      if (fence != null) {
        return fence.thenCompose(_ -> admitView(targets, timestamp, readerId));
      }
    }
    for (ReadTarget target : targets) {
      KeySpan span = findSpan(target);
      if (span == null) {
        cache.recordTableRead(target.tableId(), timestamp, readerId);
      } else {
        admitRead(span, timestamp, readerId);
      }
    }
    return CompletableFuture.allOf();
  }

  /** Must precede the release of a participant's locks. */
  void recordRelease(Participant participant) {
    if (term.log().isOpen()) {
      cache.recordParticipant(participant, computeReadTimestamp(participant));
    }
    fenceOwners.remove(participant);
  }

  void addFence(Participant writer) {
    fenceOwners.add(writer);
  }

  /**
   * Yields whether a transaction that has not ended depends on a key that {@code writer} writes.
   */
  CompletableFuture<Boolean> checkOpenReads(Participant writer) {
    TimestampCache openReads = new TimestampCache(term, 0);
    for (Participant other : participants.getParticipants()) {
      if (!other.equals(writer)) {
        openReads.recordParticipant(
            other, other.isCommitted() ? computeReadTimestamp(other) : Long.MAX_VALUE);
      }
    }
    return checkReads(writer, openReads);
  }

  /** Adds the fence of {@code writer}, and yields whether an earlier read missed its writes. */
  CompletableFuture<Boolean> fenceAndCheckReads(Participant writer) {
    addFence(writer);
    return checkReads(writer, cache);
  }

  private CompletableFuture<Boolean> checkReads(Participant writer, TimestampCache reads) {
    List<KeySpan> spans = new ArrayList<>();
    for (TableWrites table : writer.writes.getTables()) {
      long tableId = table.getTableId();
      boolean changesSchema = table.getSchema() != null || table.isDropped();
      if (reads.hasWholeRead(tableId, writer)
          || (changesSchema && reads.hasAnyRead(tableId, writer))) {
        return CompletableFuture.completedFuture(true);
      }
      spans.addAll(reads.listReadSpans(tableId, writer));
    }
    boolean hasConflict =
        spans.stream().anyMatch(span -> WriteSets.writesBufferedKey(writer.writes, span));
    Footprint footprint = writer.footprint;
    return hasConflict || footprint == null || spans.isEmpty()
        ? CompletableFuture.completedFuture(hasConflict)
        : participants.checkInBackground(view -> footprint.writesKey(view, spans));
  }

  /** Returns the timestamp of the state that a committed or aborted participant has read. */
  private long computeReadTimestamp(Participant participant) {
    if (participant.isCommitted() && !participant.isBackdated) {
      return participant.commitTimestamp - 1;
    }
    return participant.snapshotTimestamp == Messages.NO_TIMESTAMP
        ? term.proposeReadTimestamp()
        : participant.snapshotTimestamp;
  }

  private static @Nullable KeySpan findSpan(ReadTarget target) {
    return target.key() == null ? null : KeySpan.createForKey(target.tableId(), target.key());
  }

  /**
   * {@code span} is null for the whole table. Without a {@code footprint}, any key may be staged.
   */
  private static boolean affectsRead(
      WriteSet writes, @Nullable Footprint footprint, long tableId, @Nullable KeySpan span) {
    if (span == null) {
      return writes.findTable(tableId) != null;
    }
    return footprint == null
        ? WriteSets.mayWriteKey(writes, span)
        : WriteSets.writesBufferedKey(writes, span) || footprint.mayWriteKey(span);
  }

  /** Returns the end of a fence that a read at {@code timestamp} must wait for, or null. */
  private @Nullable CompletableFuture<?> findFence(
      long timestamp, long tableId, @Nullable KeySpan span) {
    for (Participant owner : fenceOwners) {
      if (owner.snapshotTimestamp <= timestamp
          && affectsRead(owner.writes, owner.footprint, tableId, span)) {
        return participants.awaitEnd(owner, null);
      }
    }
    for (Prepared prepared : term.state().getPrepared()) {
      PreparedTransaction transaction = prepared.transaction();
      if (transaction.isBackdated()
          && participants.findParticipant(transaction.getId()) == null
          && affectsRead(transaction.writes(), null, tableId, span)) {
        // Only the log proves its abort: a deposed primary gets one for a commit that is forgotten.
        return term.log().appendRecord(new LogRecord.AdvanceClock(term.state().getClock()));
      }
    }
    return null;
  }
}
