package io.lepanto.transaction.protocol;

import static io.lepanto.common.io.TrafficClass.COMMIT;

import io.lepanto.rpc.MessageType;
import io.lepanto.rpc.RequestType;
import io.lepanto.transaction.ProcedureResult;
import io.lepanto.transaction.ReadTarget;
import io.lepanto.transaction.Snapshot;
import io.lepanto.transaction.Snapshot.PreparedWrite;
import io.lepanto.transaction.StatementScope;
import io.lepanto.transaction.TransactionId;
import io.lepanto.transaction.protocol.HybridLogicalClock.Reading;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages of the transaction protocol. A replica that is not the primary answers a {@link
 * FragmentRequest} with 57P03, and the request then has no effect.
 */
public final class Messages {
  /** The value of a timestamp field that is absent. Real timestamps are greater. */
  public static final long NO_TIMESTAMP = -1;

  /**
   * Added to the priority of a request for tentative locks, which makes it younger than all others.
   */
  public static final long TENTATIVE_PRIORITY_OFFSET = 1L << 59;

  public static final RequestType<Execute, Executed> EXECUTE =
      new RequestType<>("transaction.execute", Execute.class, Executed.class, COMMIT);
  public static final RequestType<Read, ReadAnswer> READ =
      new RequestType<>("transaction.read", Read.class, ReadAnswer.class, COMMIT);
  public static final RequestType<ConfirmLocks, LocksHeld> CONFIRM_LOCKS =
      new RequestType<>("transaction.confirm", ConfirmLocks.class, LocksHeld.class, COMMIT);
  public static final RequestType<UndoWrites, WritesUndone> UNDO_WRITES =
      new RequestType<>("transaction.undo", UndoWrites.class, WritesUndone.class, COMMIT);
  public static final RequestType<ReleaseLocks, Acknowledgement> RELEASE_LOCKS =
      new RequestType<>("transaction.release", ReleaseLocks.class, Acknowledgement.class, COMMIT);
  public static final RequestType<CheckScans, ScanCheck> CHECK_SCANS =
      new RequestType<>("transaction.check", CheckScans.class, ScanCheck.class, COMMIT);
  public static final RequestType<Resolve, Outcome> RESOLVE =
      new RequestType<>("transaction.resolve", Resolve.class, Outcome.class, COMMIT);
  public static final RequestType<CommitPrepared, Acknowledgement> COMMIT_PREPARED =
      new RequestType<>("transaction.commit", CommitPrepared.class, Acknowledgement.class, COMMIT);
  public static final RequestType<Abort, Acknowledgement> ABORT =
      new RequestType<>("transaction.abort", Abort.class, Acknowledgement.class, COMMIT);
  public static final RequestType<GetTimestamp, TimestampReport> GET_TIMESTAMP =
      new RequestType<>("transaction.timestamp", GetTimestamp.class, TimestampReport.class, COMMIT);
  public static final RequestType<CloseTimestamp, Reading> CLOSE_TIMESTAMP =
      new RequestType<>("transaction.close", CloseTimestamp.class, Reading.class, COMMIT);
  public static final RequestType<Barrier, BarrierPosition> BARRIER =
      new RequestType<>("transaction.barrier", Barrier.class, BarrierPosition.class, COMMIT);
  public static final RequestType<Push, PushResult> PUSH =
      new RequestType<>("transaction.push", Push.class, PushResult.class, COMMIT);
  public static final RequestType<Probe, ProbeResult> PROBE =
      new RequestType<>("transaction.probe", Probe.class, ProbeResult.class, COMMIT);
  public static final MessageType<Pin> PIN =
      new MessageType<>("transaction.pin", Pin.class, COMMIT);

  private Messages() {}

  /** A request for the primary of a fragment. */
  public interface FragmentRequest {
    int fragmentId();
  }

  /**
   * Runs an optional procedure for a transaction and then takes {@code step}. It is never sent
   * again once it may have arrived.
   *
   * @param priority the timestamp of the transaction's first attempt; lower is older
   * @param isFirst whether the request creates the participant; otherwise it must still exist
   * @param snapshotTimestamp the transaction's snapshot, or {@link #NO_TIMESTAMP}
   * @param reads validated by the steps that lead to a commit
   * @param isBackdated whether those steps serialize the transaction just after its snapshot
   */
  public record Execute(
      int fragmentId,
      TransactionId transactionId,
      long priority,
      boolean isFirst,
      long snapshotTimestamp,
      byte @Nullable [] procedure,
      ReadSet reads,
      boolean isBackdated,
      ProtocolStep step,
      StatementScope scope)
      implements FragmentRequest {}

  /** What a participant does after a procedure that has not failed. */
  public sealed interface ProtocolStep {
    /**
     * Stays open for more requests.
     *
     * @param hasCompleteSnapshot whether the transaction has a snapshot that skipped no fragment
     * @param isLongRetry whether an earlier attempt of the transaction ran for long and was aborted
     * @param gracePeriodMillis how long the gateway may be too busy with other fragments to answer
     * @param statementNumber increases from one statement to the next; see {@link ReleaseLocks}
     */
    record Continue(
        boolean hasCompleteSnapshot,
        boolean isLongRetry,
        int gracePeriodMillis,
        long statementNumber)
        implements ProtocolStep {}

    /** Ends without committing, because another fragment's procedure has failed. */
    record Discard() implements ProtocolStep {}

    /** Checks for conflicts ahead of a {@link Commit}, while other participants prepare. */
    record Validate() implements ProtocolStep {}

    /** Logs its writes and locks, and waits for the decision of {@code deciderFragmentId}. */
    record Prepare(long commitSequence, int deciderFragmentId, int gracePeriodMillis)
        implements ProtocolStep {}

    /**
     * Logs its writes together with the decision, and then informs {@code preparedFragmentIds}.
     *
     * @param watermark the gateway will never ask about a lower commit sequence
     * @param minimumTimestamp at least the prepare timestamp of every other participant
     * @param usesRegister whether a participant has required the {@link DecisionProtocol}
     */
    record Commit(
        long commitSequence,
        long watermark,
        long minimumTimestamp,
        List<Integer> preparedFragmentIds,
        boolean usesRegister)
        implements ProtocolStep {}
  }

  /**
   * The answer to {@link Execute}.
   *
   * @param timestamp of the prepare or commit, or {@link #NO_TIMESTAMP} if nothing was logged
   * @param requiresRegister whether it has prepared, and will ask the decision register if its
   *     decider is unavailable
   */
  public record Executed(
      int nodeId,
      @Nullable ProcedureResult result,
      long timestamp,
      ValidityInterval validity,
      boolean requiresRegister) {}

  /**
   * The timestamps at which a participant's reads are the committed state, even if it loses its
   * locks afterwards.
   *
   * @param fromTimestamp at least that of every version that the request has read
   * @param untilTimestamp the fragment's applied clock, while the participant held all its locks
   */
  public record ValidityInterval(long fromTimestamp, long untilTimestamp) {}

  /** Fails with 40001 unless the participant has all its locks, under a confirmed epoch. */
  public record ConfirmLocks(int fragmentId, TransactionId transactionId)
      implements FragmentRequest {}

  /** The answer to {@link ConfirmLocks}, which extends a {@link ValidityInterval}. */
  public record LocksHeld(long untilTimestamp) {}

  /**
   * Ends a participant's requests in progress, undoes its subtransactions from {@code savepointId}
   * on, and begins that of {@code scope}. Fails with 40001 if the participant has ended.
   */
  public record UndoWrites(
      int fragmentId, TransactionId transactionId, int savepointId, StatementScope scope)
      implements FragmentRequest {}

  /**
   * The answer to {@link UndoWrites}.
   *
   * @param stagedTableIds the tables in which undone statements looked for duplicates without locks
   */
  public record WritesUndone(int nodeId, List<Long> stagedTableIds) {}

  /** Releases the locks that a statement has added, if it is the participant's latest. */
  public record ReleaseLocks(int fragmentId, TransactionId transactionId, long statementNumber)
      implements FragmentRequest {}

  /**
   * Asks whether a row of {@code scans} or {@code ranges} has changed after {@code timestamp}.
   * Locks nothing.
   */
  public record CheckScans(
      int fragmentId, long timestamp, List<ReadSet.ScanRead> scans, List<KeySpan> ranges)
      implements FragmentRequest {}

  /** The answer to {@link CheckScans}. */
  public record ScanCheck(boolean hasChanges) {}

  /** How a {@link Read} treats transactions that have not ended. */
  public enum ReadMode {
    /** It is ordered among all transactions. */
    SERIALIZABLE,
    /** It sees all that were acknowledged, but a backdated commit may later precede it. */
    ACKNOWLEDGED,
    /** It also passes over prepared writes, and may come from a deposed primary. */
    APPLIED
  }

  /**
   * Runs a read-only procedure without locks.
   *
   * @param snapshot null for the latest state
   * @param readerId null outside a transaction
   * @param isParticipant whether the reader is a participant, whose writes are visible too
   */
  public record Read(
      int fragmentId,
      byte[] procedure,
      @Nullable Snapshot snapshot,
      @Nullable TransactionId readerId,
      boolean isParticipant,
      ReadMode mode)
      implements FragmentRequest {}

  /** The answer to {@link Read}, with the keys that it read if it used a snapshot. */
  public record ReadAnswer(ProcedureResult result, List<KeySpan> keyReads) {}

  /** Asks the deciding fragment for an outcome, and aborts the commit if it has none yet. */
  public record Resolve(int fragmentId, CommitId commitId) implements FragmentRequest {}

  /**
   * The final outcome of a commit.
   *
   * @param commitTimestamp {@link #NO_TIMESTAMP} for an abort
   * @param response that of the deciding fragment's procedure, if it ran one
   */
  public record Outcome(long commitTimestamp, byte @Nullable [] response) {
    public static final Outcome ABORTED = new Outcome(NO_TIMESTAMP, null);

    public boolean isCommitted() {
      return commitTimestamp != NO_TIMESTAMP;
    }
  }

  /** Delivers a commit decision. It is acknowledged once the participant has applied it. */
  public record CommitPrepared(int fragmentId, TransactionId transactionId, long commitTimestamp)
      implements FragmentRequest {}

  /** Ends a participant of a transaction that the gateway knows will never commit. */
  public record Abort(int fragmentId, TransactionId transactionId) implements FragmentRequest {}

  /** Asks for a timestamp that covers every transaction acknowledged so far. */
  public record GetTimestamp(int fragmentId, long gatewayTimestamp) implements FragmentRequest {}

  /** The answer to {@link GetTimestamp}, with the writes that other fragments decide. */
  public record TimestampReport(
      long timestamp, List<PreparedWrite> preparedWrites, Reading nodeClock) {}

  /** Is answered once the fragment will never assign {@code timestamp} or a lower one. */
  public record CloseTimestamp(int fragmentId, long timestamp, long gatewayTimestamp)
      implements FragmentRequest {}

  /**
   * Asks for the log position at which a fragment's state at {@code timestamp} is final, except for
   * backdated commits outside {@code targets}.
   */
  public record Barrier(
      int fragmentId, long timestamp, TransactionId readerId, List<ReadTarget> targets)
      implements FragmentRequest {}

  /**
   * The answer to {@link Barrier}: every transaction that commits at or below its timestamp has
   * been applied by {@code logIndex}, except perhaps {@code inDoubtIds}, whose decider is
   * unavailable.
   */
  public record BarrierPosition(long logIndex, List<TransactionId> inDoubtIds) {}

  /**
   * Asks the deciding fragment for a commit timestamp without aborting anything. Unless the answer
   * is a commit, the transaction will not commit at or below {@code timestamp}.
   */
  public record Push(int fragmentId, TransactionId transactionId, long timestamp)
      implements FragmentRequest {}

  /** The answer to {@link Push}: the commit timestamp, or {@link #NO_TIMESTAMP}. */
  public record PushResult(long commitTimestamp) {}

  /** Asks a gateway whether a participant should keep its locks. */
  public record Probe(TransactionId transactionId, boolean hasWaiters) {}

  /** Whether a gateway is still working on a transaction. */
  public record ProbeResult(boolean isActive) {}

  /** Asks a node to keep the versions that snapshots from {@code timestamp} on can read. */
  public record Pin(long timestamp) {}

  /** An answer without content. */
  public record Acknowledgement() {}
}
