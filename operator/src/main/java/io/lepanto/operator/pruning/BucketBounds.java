package io.lepanto.operator.pruning;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.BatchSink;
import io.lepanto.operator.ForwardingConsumer;
import io.lepanto.operator.RowSource;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * For each bucket, the sum of the {@link Contributions} of some rows. Over all rows, that is an
 * upper bound on every group in the bucket, up to the rounding that {@link TopBuckets} allows for.
 * Doubles take any scale, and saturate at infinity.
 */
public final class BucketBounds {
  /** The columns of {@link #toRows}: the bucket and its encoded bound. */
  public static final List<Representation> REPRESENTATIONS =
      List.of(Representation.LONG, Representation.LONG);

  /** The memory that one driver needs. */
  public static final long SIZE_IN_BYTES = (long) Double.BYTES * Buckets.COUNT;

  /** An encoded bound is a float without this many low bits, so at most 0.8% too large. */
  private static final int DROPPED_BIT_COUNT = 16;

  private final double[] bounds = new double[Buckets.COUNT];

  private BucketBounds() {}

  /** Produces {@code rows} into the consumers of {@code target}, and returns their bounds. */
  public static BucketBounds measureRows(
      GroupRanking ranking, RowSource rows, Supplier<BatchConsumer> target) {
    Queue<BucketBounds> idleParts = new ConcurrentLinkedQueue<>();
    rows.produce(
        () -> {
          BucketBounds part = Objects.requireNonNullElseGet(idleParts.poll(), BucketBounds::new);
          Buckets buckets = new Buckets(ranking.getKeyColumns(), Buckets.BIT_COUNT);
          Contributions contributions = new Contributions(ranking);
          return new ForwardingConsumer(target.get()) {
            @Override
            public void accept(RowBatch batch) {
              if (batch.getRowCount() > 0) {
                part.addContributions(
                    buckets.assignBuckets(batch),
                    contributions.computeContributions(batch),
                    batch.getRowCount());
                downstream.accept(batch);
              }
            }

            @Override
            public void finish() {
              idleParts.add(part);
              downstream.finish();
            }
          };
        });
    return idleParts.stream().reduce(BucketBounds::addBounds).orElseGet(BucketBounds::new);
  }

  /** Adds up {@code rows}, which come from {@link #toRows}. */
  public static BucketBounds mergeRows(RowSource rows) {
    BucketBounds total = new BucketBounds();
    rows.produce(() -> new BatchSink(total::addEncodedBounds));
    return total;
  }

  /** Returns a row for each bucket whose bound is positive. */
  public RowSource toRows() {
    RowBatch rows = RowBatch.create(REPRESENTATIONS);
    LongVector buckets = (LongVector) rows.getColumn(0);
    LongVector codes = (LongVector) rows.getColumn(1);
    int rowCount = 0;
    for (double bound : bounds) {
      rowCount += bound > 0 ? 1 : 0;
    }
    buckets.reset(rowCount);
    codes.reset(rowCount);
    for (int bucket = 0, row = 0; row < rowCount; bucket++) {
      buckets.getValues()[row] = bucket;
      codes.getValues()[row] = encodeBound(bounds[bucket]);
      row += bounds[bucket] > 0 ? 1 : 0;
    }
    rows.setRowCount(rowCount);
    return RowSource.of(rows);
  }

  /**
   * Returns the entries, as {@link TopBuckets} takes them, of all buckets with a positive bound.
   */
  public long[] listEntries() {
    LongStream.Builder entries = LongStream.builder();
    for (int bucket = 0; bucket < Buckets.COUNT; bucket++) {
      if (bounds[bucket] > 0) {
        entries.add((encodeBound(bounds[bucket]) << Buckets.BIT_COUNT) | bucket);
      }
    }
    return entries.build().toArray();
  }

  static int decodeBucket(long entry) {
    return (int) entry & (Buckets.COUNT - 1);
  }

  static double decodeEntryBound(long entry) {
    return decodeBound(entry >>> Buckets.BIT_COUNT);
  }

  /** Rounds a positive {@code bound} up to a code of 15 bits. Codes are ordered like bounds. */
  private static long encodeBound(double bound) {
    return Math.ceilDiv(Float.floatToIntBits(Math.nextUp((float) bound)), 1 << DROPPED_BIT_COUNT);
  }

  private static double decodeBound(long code) {
    return Float.intBitsToFloat((int) code << DROPPED_BIT_COUNT);
  }

  private void addContributions(int[] buckets, double[] contributions, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      bounds[buckets[row]] += contributions[row];
    }
  }

  private BucketBounds addBounds(BucketBounds other) {
    for (int bucket = 0; bucket < Buckets.COUNT; bucket++) {
      bounds[bucket] += other.bounds[bucket];
    }
    return this;
  }

  private synchronized void addEncodedBounds(RowBatch batch) {
    long[] buckets = ((LongVector) batch.getColumn(0)).getValues();
    long[] codes = ((LongVector) batch.getColumn(1)).getValues();
    for (int row = 0; row < batch.getRowCount(); row++) {
      bounds[(int) buckets[row]] += decodeBound(codes[row]);
    }
  }
}
