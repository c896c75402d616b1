package io.lepanto.storage.table;

import io.lepanto.common.type.ByteString;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.storage.segment.SegmentReader;

/**
 * Deletions by key, which apply to every {@link Run} of an earlier generation. Readers consult them
 * until {@link DeleteResolver} has turned them into positions. Any thread may read them.
 */
public sealed interface Tombstones permits KeyTombstones, SegmentTombstones {
  /** Receives tombstones in batches whose keys ascend within one slice. */
  @FunctionalInterface
  interface BatchVisitor {
    void visitBatch(BytesVector keys, LongVector timestamps);
  }

  long getGeneration();

  /** Returns the number of tombstones, which grows while their memtable is written. */
  int getCount();

  /** Returns when {@code key} was deleted, or {@link GroupDeletes#NEVER}. */
  long findTimestamp(SegmentReader reader, ByteString key);

  /** Visits at least the tombstones that arrived with the numbers {@code [from, to)}. */
  void visitBatches(SegmentReader reader, int from, int to, BatchVisitor visitor);
}
