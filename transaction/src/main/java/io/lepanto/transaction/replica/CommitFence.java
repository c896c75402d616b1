package io.lepanto.transaction.replica;

import io.lepanto.transaction.protocol.CommitId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Tells whether a commit may still be logged, given the {@link OutcomeTable} and the records that
 * this primary has appended but not yet applied. Later transactions build on a commit record as
 * soon as it is appended, so it cannot be refused afterwards.
 */
final class CommitFence {
  private final OutcomeTable outcomes;
  private final Set<CommitId> abortingIds = new HashSet<>();
  private final Map<Long, Long> watermarksByIncarnation = new HashMap<>();

  CommitFence(OutcomeTable outcomes) {
    this.outcomes = outcomes;
  }

  /** Returns false if the commit has been or will be reported as aborted. */
  boolean admitCommit(CommitId commitId, long watermark) {
    long highestWatermark =
        watermarksByIncarnation.merge(commitId.transactionId().incarnation(), watermark, Math::max);
    return commitId.commitSequence() >= highestWatermark
        && !abortingIds.contains(commitId)
        && outcomes.findOutcome(commitId) == null;
  }

  void onAbortAppended(CommitId commitId) {
    abortingIds.add(commitId);
  }

  void onAbortApplied(CommitId commitId) {
    abortingIds.remove(commitId);
  }
}
