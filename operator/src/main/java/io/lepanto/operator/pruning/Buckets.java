package io.lepanto.operator.pruning;

import io.lepanto.common.simd.ArrayKernels;
import io.lepanto.common.type.Hashing;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.Batches;
import io.lepanto.operator.hash.WordIndex;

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
    buckets = Batches.ensureLength(buckets, rowCount);
    if (keyColumns.length == 1 && batch.getColumn(keyColumns[0]) instanceof LongVector keys) {
      assignLongs(keys.getValues(), rowCount);
      if (keys.mayHaveNulls()) {
        ArrayKernels.replaceFlagged(buckets, keys.getNulls(), rowCount, 0);
      }
      return buckets;
    }
    hashes = Batches.ensureLength(hashes, rowCount);
    batch.computeHashes(keyColumns, hashes);
    for (int row = 0; row < rowCount; row++) {
      // The product keeps the keys of one bucket from sharing a node or a range of a hash table.
      buckets[row] = (int) ((hashes[row] * Hashing.SEED) >>> shift);
    }
    return buckets;
  }

  private void assignLongs(long[] keys, int rowCount) {
    int[] output = buckets;
    // The complement keeps the keys of one bucket from sharing a range of a hash table.

    for (int row = 0, distance = shift - Integer.SIZE; row < rowCount; row++) {
      output[row] = WordIndex.computeHash(~keys[row]) >>> distance;
    }
  }
}
