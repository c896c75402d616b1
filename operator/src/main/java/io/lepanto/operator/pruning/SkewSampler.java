package io.lepanto.operator.pruning;

import io.lepanto.common.vector.RowBatch;

/**
 * Predicts from a node's first rows whether pruning pays: the groups must be too many for
 * pre-aggregation, and enough keys must each have far more rows than a typical bucket. A wrong
 * prediction only costs time. The sample ends early once a gain is unlikely. Thread-safe.
 */
public final class SkewSampler {
  /** Each bucket has 2 to this power counters, so that a counter is close to one key's count. */
  private static final int COUNTER_BIT_COUNT = 3;

  /** About 45,000 groups fill this many buckets. */
  private static final int MIN_USED_BUCKET_COUNT = Buckets.COUNT / 2;

  /** Wider rows make the sample too short for a prediction, and are costly to buffer. */
  private static final int MAX_MEAN_ROW_BYTES = 128;

  /** After this many rows, a sample with few keys or with no repeated keys ends early. */
  private static final int EARLY_ROW_COUNT = 1 << 16;

  /** So early, a counter hardly ever reaches this value by collisions alone. */
  private static final int EARLY_FREQUENT_ROW_COUNT = 5;

  private final int groupLimit;
  private final Buckets counterIndexes;
  private final Contributions contributions;
  private final byte[] counters = new byte[Buckets.COUNT << COUNTER_BIT_COUNT];

  private long sampledRowCount;
  private long sampledBytes;
  private int usedCounterCount;
  private int frequentCounterCount;
  private volatile boolean hasEnded;

  public SkewSampler(GroupRanking ranking) {
    groupLimit = ranking.groupLimit();
    counterIndexes = new Buckets(ranking.getKeyColumns(), Buckets.BIT_COUNT + COUNTER_BIT_COUNT);
    contributions = new Contributions(ranking);
  }

  /** Adds {@code batch} to the sample, unless that has ended, and returns it. */
  public RowBatch sampleRows(RowBatch batch) {
    if (!hasEnded && batch.getRowCount() > 0) {
      countRows(batch);
    }
    return batch;
  }

  /** Returns whether further rows cannot change the prediction. */
  public boolean hasEnded() {
    return hasEnded;
  }

  /** Ends the sample, and returns whether pruning is likely to remove most rows. */
  public synchronized boolean predictGain() {
    if (hasEnded) {
      return false;
    }
    hasEnded = true;
    int[] bucketCountsByRowCount = new int[(Byte.MAX_VALUE << COUNTER_BIT_COUNT) + 1];
    for (int bucket = 0; bucket < Buckets.COUNT; bucket++) {
      int rowCount = 0;
      for (int offset = 0; offset < 1 << COUNTER_BIT_COUNT; offset++) {
        rowCount += counters[(bucket << COUNTER_BIT_COUNT) + offset];
      }
      bucketCountsByRowCount[rowCount]++;
    }
    int usedBucketCount = Buckets.COUNT - bucketCountsByRowCount[0];
    if (usedBucketCount < MIN_USED_BUCKET_COUNT) {
      return false;
    }
    int medianRowCount = 0;
    for (int bucketCount = 0; bucketCount < usedBucketCount / 2; ) {
      bucketCount += bucketCountsByRowCount[++medianRowCount];
    }
    int frequentKeyCount = 0;
    for (byte counter : counters) {
      frequentKeyCount += counter > 2 * medianRowCount + 2 ? 1 : 0;
    }
    return frequentKeyCount >= groupLimit;
  }

  private synchronized void countRows(RowBatch batch) {
    int[] indexes = counterIndexes.assignBuckets(batch);
    double[] values = contributions.computeContributions(batch);
    // If a sample has an infinite contribution, many bounds of the whole input will be infinite.
    boolean hasUnboundedRow = false;
    for (int row = 0; row < batch.getRowCount(); row++) {
      int count = counters[indexes[row]] + 1;
      counters[indexes[row]] = (byte) Math.min(Byte.MAX_VALUE, count);
      usedCounterCount += count == 1 ? 1 : 0;
      frequentCounterCount += count == EARLY_FREQUENT_ROW_COUNT ? 1 : 0;
      hasUnboundedRow |= values[row] == Double.POSITIVE_INFINITY;
    }
    sampledRowCount += batch.getRowCount();
    sampledBytes += batch.getSizeInBytes();
    boolean lacksKeys =
        usedCounterCount < EARLY_ROW_COUNT / 8
            || frequentCounterCount < Math.ceilDiv(groupLimit, 8);
    if (hasUnboundedRow
        || sampledBytes > MAX_MEAN_ROW_BYTES * Math.max(sampledRowCount, RowBatch.TARGET_ROW_COUNT)
        || (sampledRowCount >= EARLY_ROW_COUNT && lacksKeys)) {
      hasEnded = true;
    }
  }
}
