package io.lepanto.storage;

import io.lepanto.common.type.Hashing;

/** HyperLogLog over 1,024 one-byte registers, which has a standard error of about 3%. */
public final class DistinctSketch {
  /** The initial hash of a value, which differs from the one that places rows. */
  public static final long SEED = ~Hashing.SEED;

  private static final int INDEX_BITS = 10;
  private static final int REGISTER_COUNT = 1 << INDEX_BITS;

  private DistinctSketch() {}

  public static byte[] createRegisters() {
    return new byte[REGISTER_COUNT];
  }

  /** Adds the hash of a value, computed from {@link #SEED}. */
  public static void addHash(byte[] registers, long hash) {
    int index = (int) hash & (REGISTER_COUNT - 1);
    int rank = Long.numberOfLeadingZeros(hash | (REGISTER_COUNT - 1)) + 1;
    if (rank > registers[index]) {
      registers[index] = (byte) rank;
    }
  }

  static byte[] mergeRegisters(byte[] left, byte[] right) {
    byte[] merged = createRegisters();
    for (int index = 0; index < REGISTER_COUNT; index++) {
      merged[index] = (byte) Math.max(left[index], right[index]);
    }
    return merged;
  }

  static long estimateCount(byte[] registers) {
    double inverseSum = 0;
    int emptyCount = 0;
    for (byte rank : registers) {
      inverseSum += Math.scalb(1.0, -rank);
      emptyCount += rank == 0 ? 1 : 0;
    }
    double biasCorrection = 0.7213 / (1 + 1.079 / REGISTER_COUNT);
    double estimate = biasCorrection * REGISTER_COUNT * REGISTER_COUNT / inverseSum;
    if (estimate <= 2.5 * REGISTER_COUNT && emptyCount > 0) {
      estimate = REGISTER_COUNT * Math.log((double) REGISTER_COUNT / emptyCount);
    }
    return Math.round(estimate);
  }
}
