package io.lepanto.storage;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The outcome of a read that must not block. */
public sealed interface ReadResult {
  /**
   * The visible rows, in key order.
   *
   * @param lastChangeTimestamp the newest commit at or below the read timestamp that inserted or
   *     deleted one of the keys examined; 0 if there is none, and possibly if it is at or below the
   *     horizon. A range is examined at least up to its last returned row.
   */
  record Rows(List<StoredRow> rows, long lastChangeTimestamp) implements ReadResult {}

  /**
   * The read needs blocks that are not in memory. Repeat it when {@code loaded} completes, which
   * happens on the event loop; the future fails if the blocks are unreadable or the rows too large.
   * Its value is the result of this read, for a caller that knows the rows not to have changed.
   */
  record Cold(CompletableFuture<Rows> loaded) implements ReadResult {}
}
