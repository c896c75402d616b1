package io.lepanto.storage.table;

import io.lepanto.common.type.ByteString;
import io.lepanto.storage.file.BlockAccess;
import io.lepanto.storage.segment.SegmentReader;
import java.util.List;
import java.util.Map;

/**
 * Deletions by key, which apply to every {@link Run} of an earlier generation. Readers consult them
 * until {@link DeleteResolver} has turned them into positions. Any thread may read them.
 */
public abstract sealed class Tombstones permits KeyTombstones, SegmentTombstones {
  private final long generation;

  Tombstones(long generation) {
    this.generation = generation;
  }

  public final long getGeneration() {
    return generation;
  }

  /** Returns the number of tombstones, which grows while their memtable is written. */
  public abstract int getCount();

  /**
   * Returns when {@code key}, which a row of {@code run} has, was deleted, or {@link
   * GroupDeletes#NEVER}.
   */
  public abstract long findTimestamp(
      SegmentReader reader, ByteString key, Run run, int group, int row);

  /** Finds the rows of at least the tombstones that arrived with the numbers {@code [from, to)}. */
  abstract Map<Run, MatchedRows> matchRuns(List<Run> runs, int from, int to, BlockAccess access);
}
