package io.lepanto.operator.aggregate;

import java.util.BitSet;

/**
 * Estimates how many rows have a key that an earlier row on this node had. It follows one key in
 * 256, chosen by hash, so it sees every repetition of those however far apart. Thread-safe.
 */
final class RepeatSampler {
  private static final int SAMPLING_MASK = 255;
  private static final int BIT_COUNT = 1 << 18;

  /** Beyond about 8 million keys, the sampler starts again and keeps false repeats rare. */
  private static final int MAX_KEY_COUNT = BIT_COUNT / 8;

  private static final int WINDOW_SAMPLE_COUNT = 256;

  private final BitSet seenKeys = new BitSet();

  private int keyCount;
  private int sampleCount;
  private int repeatCount;
  private volatile boolean areRepeatsFrequent;

  /** Returns whether most rows of some window of the sample repeated a key. */
  boolean areRepeatsFrequent() {
    return areRepeatsFrequent;
  }

  /** Samples the key hashes {@code hashes[0, count)}, and overwrites them. */
  void sampleHashes(long[] hashes, int count) {
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      if ((hashes[index] & SAMPLING_MASK) == 0) {
        hashes[selectedCount++] = hashes[index];
      }
    }
    recordSamples(hashes, selectedCount);
  }

  private synchronized void recordSamples(long[] hashes, int count) {
    for (int index = 0; index < count; index++) {
      int bit = (int) (hashes[index] >>> Byte.SIZE) & (BIT_COUNT - 1);
      if (seenKeys.get(bit)) {
        repeatCount++;
      } else if (++keyCount < MAX_KEY_COUNT) {
        seenKeys.set(bit);
      } else {
        seenKeys.clear();
        keyCount = 0;
      }
      if (++sampleCount == WINDOW_SAMPLE_COUNT) {
        if (2 * repeatCount > sampleCount) {
          areRepeatsFrequent = true;
        }
        sampleCount = 0;
        repeatCount = 0;
      }
    }
  }
}
