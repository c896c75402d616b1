package io.lepanto.operator.pruning;

import io.lepanto.common.simd.Selections;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.common.vector.RowView;
import io.lepanto.operator.Batches;
import io.lepanto.operator.ForwardingConsumer;
import io.lepanto.operator.RowSource;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The buckets with the largest {@link BucketBounds} over all nodes. Immutable. */
public final class TopBuckets {
  /**
   * A threshold is lowered by this factor. A sum of m doubles that are not negative is short by a
   * fraction of at most m / 2^53, so this covers 8 * 10^12 rows in one bucket of one node.
   */
  private static final double ROUNDING_FACTOR = 1 - 1.0 / 1024;

  /** Near a smaller threshold, contributions that underflow could matter. */
  private static final double MIN_THRESHOLD = 1e-30;

  /** A larger threshold is lowered to this, which is finite as a float too. */
  private static final double MAX_THRESHOLD = 1e38;

  private final GroupRanking ranking;

  /** In descending order. */
  private final long[] entries;

  /**
   * Creates the set of candidates.
   *
   * @param entries the {@link #computeCapacity} largest of all nodes' {@link
   *     BucketBounds#listEntries}, in descending order
   */
  public TopBuckets(GroupRanking ranking, long[] entries) {
    this.ranking = ranking;
    this.entries = entries;
  }

  /** Returns the most buckets that are candidates. */
  public static int computeCapacity(GroupRanking ranking) {
    return Buckets.COUNT / 64 + 4 * ranking.groupLimit();
  }

  /** Returns the buckets that most likely hold the first groups. */
  public TopBuckets selectLeaders() {
    int unboundedCount = countAtLeast(Double.POSITIVE_INFINITY);
    return selectFirst(Math.min(entries.length, unboundedCount + ranking.groupLimit() * 3 / 2 + 8));
  }

  /**
   * Returns every bucket that may hold a group of at least {@code threshold}, or null if some of
   * them may not be candidates.
   */
  public @Nullable TopBuckets selectReaching(double threshold) {
    int count = countAtLeast(Math.min(threshold, MAX_THRESHOLD) * ROUNDING_FACTOR);
    return threshold < MIN_THRESHOLD || count == computeCapacity(ranking)
        ? null
        : selectFirst(count);
  }

  /**
   * Returns whether so many bounds are infinite that no threshold can exclude the other buckets.
   */
  public boolean isUnbounded() {
    return selectReaching(Double.POSITIVE_INFINITY) == null;
  }

  public String describe() {
    return "%d of %d buckets".formatted(entries.length, Buckets.COUNT);
  }

  /** Returns those of {@code rows} that are in these buckets. */
  public RowSource filterRows(RowSource rows) {
    List<Representation> representations = ranking.aggregation().inputRepresentations();
    int[] bitmap = new int[Buckets.COUNT / Integer.SIZE];
    for (long entry : entries) {
      int bucket = BucketBounds.decodeBucket(entry);
      bitmap[bucket >>> 5] |= Integer.MIN_VALUE >>> bucket;
    }
    return rows.addOperator(
        consumer ->
            new ForwardingConsumer(consumer) {
              private final Buckets buckets =
                  new Buckets(ranking.getKeyColumns(), Buckets.BIT_COUNT);
              private final RowView view = new RowView(representations);
              private int[] selection = new int[0];

              @Override
              public void accept(RowBatch batch) {
                selection = Batches.ensureLength(selection, batch.getRowCount());
                int selectedCount =
                    selectRows(
                        bitmap, buckets.assignBuckets(batch), batch.getRowCount(), selection);
                if (selectedCount > 0) {
                  downstream.accept(view.selectRows(batch, selection, selectedCount));
                }
              }
            });
  }

  private static int selectRows(int[] bitmap, int[] rowBuckets, int rowCount, int[] selection) {
    // The mask changes no index, but spares the bounds check.
    for (int row = 0; row < rowCount; row++) {
      selection[row] = bitmap[(rowBuckets[row] >>> 5) & (bitmap.length - 1)] << rowBuckets[row];
    }
    return Selections.selectNegative(selection, rowCount, selection);
  }

  private int countAtLeast(double bound) {
    int count = 0;
    while (count < entries.length && BucketBounds.decodeEntryBound(entries[count]) >= bound) {
      count++;
    }
    return count;
  }

  private TopBuckets selectFirst(int count) {
    return new TopBuckets(ranking, Arrays.copyOf(entries, count));
  }
}
