package io.lepanto.dataflow.join;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Finds, in a stream of sampled key hashes, those that would add a tenth to the mean load of a
 * node. Each slot of a table holds a majority vote among the hashes that fall into it, so a count
 * never exceeds the true one. A key that has been hot stays so. Thread-safe.
 */
final class HeavyHitterSketch {
  /** A key is hot at this fraction of one node's share of the rows. */
  static final double HOT_LOAD_SHARE = 0.1;

  static final int MAX_HOT_KEY_COUNT = 2048;

  /** A hot key then has over six times the samples of the other keys in its slot. */
  private static final int SLOTS_PER_NODE = 64;

  private static final int MIN_SLOT_COUNT = 1024;

  private final long[] slotHashes;
  private final int[] slotCounts;
  private final double hotShare;
  private final int minCount;
  private final Set<Long> hotHashes = new LinkedHashSet<>();
  private long sampleCount;
  private volatile KeyHashSet hotKeys = KeyHashSet.EMPTY;

  /** Creates a sketch in which a hot key has {@code hotShare} of the samples, and a least count. */
  HeavyHitterSketch(int nodeCount, double hotShare, int minCount) {
    int slotCount = Integer.highestOneBit(Math.max(MIN_SLOT_COUNT, 2 * SLOTS_PER_NODE * nodeCount));
    slotHashes = new long[slotCount];
    slotCounts = new int[slotCount];
    this.hotShare = hotShare;
    this.minCount = minCount;
  }

  /** Returns the hot keys so far. A later result has the same ones at the same positions. */
  KeyHashSet getHotKeys() {
    return hotKeys;
  }

  synchronized void addSamples(long[] hashes, int count) {
    sampleCount += count;
    long hotCount = Math.max(minCount, (long) (hotShare * (double) sampleCount));
    for (int index = 0; index < count; index++) {
      long hash = hashes[index];
      int slot = (int) hash & (slotCounts.length - 1);
      if (slotHashes[slot] != hash && slotCounts[slot] > 0) {
        slotCounts[slot]--;
        continue;
      }
      slotHashes[slot] = hash;
      if (++slotCounts[slot] >= hotCount) {
        // The slot is free for another hot key.
        slotCounts[slot] = 0;
        if (hotHashes.size() < MAX_HOT_KEY_COUNT) {
          hotHashes.add(hash);
        }
      }
    }
    if (hotHashes.size() > hotKeys.getSize()) {
      hotKeys = new KeyHashSet(hotHashes.stream().mapToLong(Long::longValue).toArray());
    }
  }
}
