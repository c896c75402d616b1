package io.lepanto.dataflow.join;

import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.Batches;
import io.lepanto.operator.hash.WordIndex;

/**
 * An immutable list of key hashes, with vectorized lookups. Keys with equal hashes count as one,
 * which is safe wherever a choice only decides where rows meet.
 */
final class KeyHashSet {
  static final KeyHashSet EMPTY = new KeyHashSet(new long[0]);

  /** A sparse table answers most lookups at the first slot. */
  private static final int CAPACITY_PER_HASH = 8;

  private final long[] hashes;
  private final WordIndex index;

  /** The working arrays of one driver. */
  static final class Finder {
    private final int[] keyColumns;
    private final WordIndex.Scratch scratch = new WordIndex.Scratch();
    private long[] rowHashes = new long[0];

    Finder(int[] keyColumns) {
      this.keyColumns = keyColumns;
    }

    /** Stores each row's position in {@code set}, or a negative value, in {@code positions}. */
    void findRows(KeyHashSet set, RowBatch batch, int[] positions) {
      rowHashes = Batches.ensureLength(rowHashes, batch.getRowCount());
      batch.computeHashes(keyColumns, rowHashes);
      set.index.findIds(rowHashes, batch.getRowCount(), positions, scratch);
    }
  }

  /** The {@code hashes} must be distinct. */
  KeyHashSet(long[] hashes) {
    this.hashes = hashes;
    index = new WordIndex(CAPACITY_PER_HASH * (hashes.length + 1));
    WordIndex.Scratch scratch = new WordIndex.Scratch();
    // One at a time, because a batch may assign its ids in another order.
    for (long hash : hashes) {
      index.findOrAddIds(new long[] {hash}, null, 1, new int[1], new int[1], scratch);
    }
  }

  int getSize() {
    return hashes.length;
  }

  long getHash(int position) {
    return hashes[position];
  }
}
