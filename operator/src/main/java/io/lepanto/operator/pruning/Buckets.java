package io.lepanto.operator.pruning;

import io.lepanto.common.type.Hashing;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.Batches;

/** Maps group keys to hash buckets, alike on every node. An instance belongs to one thread. */
final class Buckets {
  static final int BIT_COUNT = 16;
  static final int COUNT = 1 << BIT_COUNT;

  private final int[] keyColumns;
  private final int shift;
  private long[] hashes = new long[0];
  private int[] buckets = new int[0];

  /** Creates a mapping to {@code 2^bitCount} buckets. A further bit splits each bucket in two. */
  Buckets(int[] keyColumns, int bitCount) {
    this.keyColumns = keyColumns;
    shift = Long.SIZE - bitCount;
  }

  /** Returns the bucket of each row, in an array that is valid until the next call. */
  int[] assignBuckets(RowBatch batch) {
    int rowCount = batch.getRowCount();
    hashes = Batches.ensureLength(hashes, rowCount);
    buckets = Batches.ensureLength(buckets, rowCount);
    batch.computeHashes(keyColumns, hashes);
    for (int row = 0; row < rowCount; row++) {
      // The product keeps the keys of one bucket from sharing a node or a range of a hash table.
      buckets[row] = (int) ((hashes[row] * Hashing.SEED) >>> shift);
    }
    return buckets;
  }
}
