package io.lepanto.catalog.monitor;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Counts durations in fixed buckets, four for each power of two of microseconds, so that the counts
 * of different nodes can be added. One thread records; any thread may read.
 */
public final class LatencyHistogram {
  public static final int BUCKETS_PER_DOUBLING = 4;

  /** The last bucket starts at 59 s and has no upper bound. */
  public static final int BUCKET_COUNT = 25 * BUCKETS_PER_DOUBLING;

  private static final int FRACTION_BITS = Integer.numberOfTrailingZeros(BUCKETS_PER_DOUBLING);

  private final AtomicLongArray counts = new AtomicLongArray(BUCKET_COUNT);
  private final AtomicLong totalNanos = new AtomicLong();

  public void recordDuration(long nanos) {
    long micros = Math.max(nanos / 1000, BUCKETS_PER_DOUBLING);
    int shift = Long.SIZE - 1 - Long.numberOfLeadingZeros(micros) - FRACTION_BITS;
    int bucket =
        (int) Math.min((long) shift * BUCKETS_PER_DOUBLING + (micros >>> shift), BUCKET_COUNT - 1);
    counts.setRelease(bucket, counts.getPlain(bucket) + 1);
    totalNanos.setRelease(totalNanos.getPlain() + nanos);
  }

  public long[] copyCounts() {
    return IntStream.range(0, BUCKET_COUNT).mapToLong(counts::get).toArray();
  }

  public long getTotalNanos() {
    return totalNanos.get();
  }

  /** Returns the exclusive upper bound of a bucket, in milliseconds. */
  public static double getUpperBoundMillis(int bucket) {
    int shift = Math.max(0, bucket / BUCKETS_PER_DOUBLING - 1);
    return ((bucket + 1L - (long) shift * BUCKETS_PER_DOUBLING) << shift) / 1000.0;
  }

  /** Returns the upper bound of the bucket that holds {@code quantile}, or null without counts. */
  public static @Nullable Double findQuantileMillis(long[] bucketCounts, double quantile) {
    long remainingCount = (long) Math.ceil(quantile * (double) Arrays.stream(bucketCounts).sum());
    for (int bucket = 0; bucket < bucketCounts.length; bucket++) {
      remainingCount -= bucketCounts[bucket];
      if (remainingCount <= 0 && bucketCounts[bucket] > 0) {
        return getUpperBoundMillis(bucket);
      }
    }
    return null;
  }
}
