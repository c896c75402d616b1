package io.lepanto.replication;

import io.lepanto.storage.wal.EntryLocation;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A fragment's log, as its local {@link StateMachine} uses it. Methods are called, and futures
 * complete, on the event loop. Every future completes or fails within a few seconds.
 */
public interface ReplicatedLog {
  /** The size limit of one entry. Entries above 128 KiB delay the commits behind them. */
  int MAX_ENTRY_BYTES = 32 << 20;

  int getFragmentId();

  /** Returns whether this copy is between {@code onBecomePrimary} and {@code onStepDown}. */
  boolean isPrimary();

  /** Returns whether this copy has been chosen as the primary, and waits for its first commit. */
  boolean isBecomingPrimary();

  /**
   * Appends {@code entry}, which the caller must not modify afterwards. Entries are applied in call
   * order, and if one is lost, so are all that this primary appended after it.
   *
   * @return the entry's index, right after the local state machine has applied it. Fails at once
   *     with 57P03, appending nothing, unless this copy is the primary. Fails with 40003 if the
   *     copy steps down first, which it does when no second disk can be found.
   */
  CompletableFuture<Long> appendEntry(byte[] entry);

  /** Returns the index of the last entry in the local log, such as the one just appended. */
  long getLastIndex();

  /** Returns where the entry that is being applied lies on the local disk, if it still does. */
  @Nullable EntryLocation findLocation(long index);

  /** Returns the bytes appended but not yet applied, by which bulk writers pace themselves. */
  long getPendingBytes();

  /**
   * Confirms with the backup that no other primary had started when this method was called, so that
   * a read of the local state made just before the call, or later, is linearizable. Concurrent
   * calls share a round trip. Fails with 57P03 if this copy is not the primary or steps down.
   */
  CompletableFuture<Void> confirmEpoch();

  /** Lets the other copies apply all that is committed now. They otherwise lag by up to 30 ms. */
  void announceCommitIndex();

  /** Asks for a checkpoint soon. They are otherwise taken as the log grows. */
  void requestCheckpoint();

  /**
   * Reports a damaged file, from any thread. Once the other copy is complete, this one gives up its
   * role, and its state machine is closed and rebuilt.
   */
  void reportDamage(Throwable cause);
}
