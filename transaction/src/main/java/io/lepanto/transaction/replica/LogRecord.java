package io.lepanto.transaction.replica;

import io.lepanto.storage.StagedChunk;
import io.lepanto.storage.WriteSet;
import io.lepanto.transaction.TransactionId;
import io.lepanto.transaction.protocol.CommitId;
import io.lepanto.transaction.protocol.DecisionProtocol.PaxosPhase;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry of a fragment's log. {@link FragmentState} defines the effect of each. */
sealed interface LogRecord {
  /**
   * Decides a commit and applies this fragment's writes.
   *
   * @param watermark the gateway's; lower commit sequences are forgotten and refused
   * @param preparedFragmentIds the other participants, which must be told
   * @param deliveredIds earlier decisions that all their participants have applied
   */
  record Commit(
      CommitId commitId,
      long watermark,
      long minimumTimestamp,
      WriteSet writes,
      byte @Nullable [] response,
      List<Integer> preparedFragmentIds,
      List<TransactionId> deliveredIds)
      implements LogRecord {}

  /** Aborts a commit that this fragment decides, unless it has committed. */
  record AbortUndecided(CommitId commitId) implements LogRecord {}

  /** Records a participant's vote, with everything that a new primary needs to honour it. */
  record Prepare(PreparedTransaction transaction, long minimumTimestamp) implements LogRecord {}

  /**
   * Prepares the decider of a transaction that uses a decision register, and fixes the commit
   * timestamp. The other components are those of {@link Commit}.
   */
  record Propose(
      Prepare prepare,
      long watermark,
      byte @Nullable [] response,
      List<Integer> preparedFragmentIds,
      List<TransactionId> deliveredIds)
      implements LogRecord {}

  /** Votes as an acceptor of a transaction's decision register. */
  record CastVote(CommitId commitId, int deciderFragmentId, PaxosPhase phase)
      implements LogRecord {}

  /** Deletes the votes for transactions that have ended on every fragment. */
  record DeleteVotes(List<TransactionId> transactionIds) implements LogRecord {}

  /** Ends a prepared transaction: a commit, or an abort for {@code NO_TIMESTAMP}. */
  record EndPrepared(TransactionId transactionId, long commitTimestamp) implements LogRecord {}

  /** Raises the fragment's clock to {@code timestamp}. */
  record AdvanceClock(long timestamp) implements LogRecord {}

  /** Adds a piece of an uncommitted segment. */
  record StageChunk(long stagedId, StagedChunk chunk) implements LogRecord {}

  /** Drops the uncommitted segments of a transaction that ended before it prepared. */
  record DiscardStaged(List<Long> stagedIds) implements LogRecord {}
}
