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

  /**
   * The counters of rows that are not counted yet. Drivers take turns, and so would move all
   * counters between their caches for each batch.
   */
  private final int[] pendingIndexes = new int[EARLY_ROW_COUNT];

  private int pendingCount;
  private long sampledRowCount;
  private long sampledBytes;
  private int usedCounterCount;
  private int repeatedCounterCount;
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
      // Measuring the batch loads its columns, which must not happen under the lock.
      countRows(batch, batch.getSizeInBytes());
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
    incrementCounters();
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

  private void addPendingIndexes(int[] indexes, int rowCount) {
    for (int row = 0; row < rowCount; ) {
      int count = Math.min(rowCount - row, pendingIndexes.length - pendingCount);
      System.arraycopy(indexes, row, pendingIndexes, pendingCount, count);
      row += count;
      pendingCount += count;
      if (pendingCount == pendingIndexes.length) {
        incrementCounters();
      }
    }
  }

  private void incrementCounters() {
    int firstCount = 0;
    int secondCount = 0;
    int frequentCount = 0;
    for (int row = 0; row < pendingCount; row++) {
      int count = counters[pendingIndexes[row]] + 1;
      counters[pendingIndexes[row]] = (byte) (count - (count >>> 7));
      // These comparisons are arithmetic, because their results are unpredictable.
      firstCount += ((count ^ 1) - 1) >>> 31;
      secondCount += ((count ^ 2) - 1) >>> 31;
      frequentCount += ((count ^ EARLY_FREQUENT_ROW_COUNT) - 1) >>> 31;
    }
    pendingCount = 0;
    usedCounterCount += firstCount;
    repeatedCounterCount += secondCount;
    frequentCounterCount += frequentCount;
  }

  private synchronized void countRows(RowBatch batch, long sizeInBytes) {
    addPendingIndexes(counterIndexes.assignBuckets(batch), batch.getRowCount());
    // If a sample has an infinite contribution, many bounds of the whole input will be infinite.
    boolean hasUnboundedRow = contributions.hasInfiniteContribution(batch);
    sampledRowCount += batch.getRowCount();
    sampledBytes += sizeInBytes;
    // The share of rows whose key has occurred once estimates the share with unseen keys.
    boolean lacksKeys =
        (usedCounterCount < MIN_USED_BUCKET_COUNT
                && usedCounterCount - repeatedCounterCount < sampledRowCount / 8)
            || frequentCounterCount < Math.ceilDiv(groupLimit, 8);
    if (hasUnboundedRow
        || sampledBytes > MAX_MEAN_ROW_BYTES * Math.max(sampledRowCount, RowBatch.TARGET_ROW_COUNT)
        || (sampledRowCount >= EARLY_ROW_COUNT && lacksKeys)) {
      hasEnded = true;
    }
  }
}
