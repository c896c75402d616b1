package io.lepanto.transaction.gateway;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.transaction.Snapshot;
import io.lepanto.transaction.TransactionId;
import io.lepanto.transaction.protocol.Futures;
import io.lepanto.transaction.protocol.Messages;
import io.lepanto.transaction.protocol.Messages.ConfirmLocks;
import io.lepanto.transaction.protocol.Messages.ValidityInterval;
import io.lepanto.transaction.protocol.PrimaryRouter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Checks that everything a transaction has read is one consistent state, before its client learns
 * of it (opacity). Confined to the event loop. See journal/opacity.md.
 *
 * <p>A fragment can take the transaction's locks without the gateway's knowledge. Whoever then
 * overwrites the rows commits above the fragment's {@link ValidityInterval}, and so does everyone
 * who depends on that commit. So only a version above a fragment's interval can contradict what was
 * read there, and only then is the fragment asked whether it still holds the locks.
 *
 * <p>Only a fragment's first answer follows a confirmation of its epoch. A later one may come from
 * a deposed primary, but that was current when it was last compared with the other reads.
 */
final class LockedReadValidator {
  private final PrimaryRouter router;
  private final TransactionId id;
  private final Map<Integer, Long> untilTimestampsByFragmentId = new TreeMap<>();

  /** The newest version that the transaction has read under a lock. */
  private long maxVersionTimestamp;

  /** The newest version that has been read since {@link #validateNewReads}. */
  private long unvalidatedTimestamp;

  LockedReadValidator(PrimaryRouter router, TransactionId id) {
    this.router = router;
    this.id = id;
  }

  /** Records the answer to a procedure. */
  void addReads(int fragmentId, ValidityInterval validity) {
    Long previous = untilTimestampsByFragmentId.put(fragmentId, validity.untilTimestamp());
    if (previous != null && previous > validity.untilTimestamp()) {
      throw new IllegalStateException(
          "fragment clock decreased: fragmentId=%d, previousTimestamp=%d, validity=%s"
              .formatted(fragmentId, previous, validity));
    }
    maxVersionTimestamp = Math.max(maxVersionTimestamp, validity.fromTimestamp());
    unvalidatedTimestamp = Math.max(unvalidatedTimestamp, validity.fromTimestamp());
  }

  /** Records the answer to a procedure that began after all others, so its locks do not matter. */
  void addLastReads(int fragmentId, ValidityInterval validity) {
    addReads(fragmentId, new ValidityInterval(validity.fromTimestamp(), Long.MAX_VALUE));
  }

  /**
   * Fails with 40001 if the reads since the last call may contradict each other or earlier ones.
   */
  CompletableFuture<?> validateNewReads() {
    long timestamp = unvalidatedTimestamp;
    unvalidatedTimestamp = 0;
    return confirmLocksBelow(timestamp);
  }

  /** Fails with 40001 if a snapshot that was taken after the reads may contradict them. */
  CompletableFuture<?> validateSnapshot(Snapshot snapshot) {
    if (snapshot.timestamp() < maxVersionTimestamp) {
      return CompletableFuture.failedFuture(
          new DatabaseException(
              SqlState.SERIALIZATION_FAILURE,
              "a fragment on which the transaction holds locks was unavailable: skippedFragmentIds="
                  + snapshot.skippedFragmentIds()));
    }
    return confirmLocksBelow(snapshot.timestamp());
  }

  /**
   * Fails with 40001 if a read of unknown versions, such as an error's, may contradict the others.
   */
  CompletableFuture<?> validateUnknownReads() {
    return confirmLocksBelow(Long.MAX_VALUE);
  }

  private CompletableFuture<?> confirmLocksBelow(long timestamp) {
    List<CompletableFuture<Long>> confirmations = new ArrayList<>();
    router.sendRound(
        () -> {
          for (Map.Entry<Integer, Long> until : untilTimestampsByFragmentId.entrySet()) {
            if (until.getValue() < timestamp) {
              confirmations.add(confirmLocks(until.getKey()));
            }
          }
        });
    return Futures.collectAll(confirmations);
  }

  private CompletableFuture<Long> confirmLocks(int fragmentId) {
    return router
        .sendIdempotent(Messages.CONFIRM_LOCKS, new ConfirmLocks(fragmentId, id))
        .thenApply(
            held ->
                untilTimestampsByFragmentId.merge(fragmentId, held.untilTimestamp(), Math::max));
  }
}
