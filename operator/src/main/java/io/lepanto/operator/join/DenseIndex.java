package io.lepanto.operator.join;

import static io.lepanto.operator.join.JoinTable.NO_ROW;

import io.lepanto.common.simd.ArrayKernels;
import io.lepanto.common.simd.Selections;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.Batches;
import io.lepanto.operator.OperatorContext;
import io.lepanto.operator.hash.WordIndex;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the chains of long keys that mostly lie in a narrow range, without hashing. A bitmap of the
 * range gives each key its rank, and the rank its chain. Keys that arrive in order, as those of a
 * primary-key scan do, therefore read memory in order, like a merge join. The few keys outside the
 * range go to a hash table. Immutable.
 */
final class DenseIndex {
  /** A range may be this wide for any number of rows, since its bitmap fits the L2 cache. */
  private static final int MIN_RANGE_LIMIT = 1 << 18;

  /** The bitmap and its ranks take two bits for each value of the range. */
  private static final int RANGE_PER_ROW = 32;

  private static final int MAX_RANGE_LIMIT = 1 << 29;
  private static final int SAMPLE_COUNT = 33;

  /** The offset of a key is its distance from this. The first and last offsets have no key. */
  private final long base;

  private final int lastOffset;

  /** For each 32 offsets, their bitmap below the number of keys at earlier offsets. */
  private final long[] blocks;

  /** The head of the chain of each rank, counted from 1. */
  private final int[] heads;

  private final WordIndex outliers = new WordIndex(0);
  private int[] outlierHeads = new int[0];

  /** The working arrays of one thread. */
  static final class Scratch {
    private final WordIndex.Scratch indexScratch = new WordIndex.Scratch();
    private long[] words = new long[0];
    private int[] rows = new int[0];
    private int[] ids = new int[0];
  }

  private DenseIndex(long minimum, long maximum, int rowCount) {
    base = minimum - 1;
    lastOffset = (int) (maximum - base) + 1;
    blocks = new long[(lastOffset >>> 5) + 1];
    heads = new int[rowCount + 1];
    Arrays.fill(heads, NO_ROW);
  }

  /**
   * Indexes the keys that are not NULL, or returns null if they are not dense.
   *
   * @param nextRows must hold {@link JoinTable#NO_ROW}, and receives the successor of each row
   */
  static @Nullable DenseIndex create(OperatorContext context, LongVector keys, int[] nextRows) {
    int rowCount = nextRows.length;
    if (rowCount == 0) {
      return null;
    }
    long[] words = keys.getValues();
    long limit = Math.clamp((long) RANGE_PER_ROW * rowCount, MIN_RANGE_LIMIT, MAX_RANGE_LIMIT);
    long[] samples = new long[SAMPLE_COUNT];
    Arrays.setAll(samples, index -> words[(int) ((long) rowCount * index / samples.length)]);
    Arrays.sort(samples);

    long median = samples[samples.length / 2];
    if (median < Long.MIN_VALUE / 2
        || median > Long.MAX_VALUE / 2
        || samples[samples.length / 8] < median - limit
        || samples[samples.length - 1 - samples.length / 8] > median + limit) {
      return null;
    }
    long[] extremes = ArrayKernels.findExtremes(words, rowCount);
    long minimum = extremes[0];
    long maximum = extremes[1];
    if (minimum < median - limit || maximum > median + limit) {
      minimum = median;
      maximum = median;
      for (int row = 0; row < rowCount; row++) {
        if (words[row] >= median - limit && words[row] <= median + limit) {
          minimum = Math.min(minimum, words[row]);
          maximum = Math.max(maximum, words[row]);
        }
      }
    }
    DenseIndex index = new DenseIndex(minimum, maximum, rowCount);
    index.addKeys(context, keys, nextRows);
    return index;
  }

  /** Stores the head of the chain of each of the first {@code count} keys, or {@code NO_ROW}. */
  void findHeads(LongVector keys, int count, int[] foundHeads, Scratch scratch) {
    long[] words = keys.getValues();
    findRanks(words, count, foundHeads, scratch);
    Batches.gatherInts(heads, foundHeads, count, foundHeads);
    if (outlierHeads.length > 0) {
      int outlierCount = gatherOutliers(words, keys.getNulls(), count, scratch);
      outliers.findIds(scratch.words, outlierCount, scratch.ids, scratch.indexScratch);
      for (int index = 0; index < outlierCount; index++) {
        foundHeads[scratch.rows[index]] = outlierHeads[scratch.ids[index] + 1];
      }
    }
  }

  private void addKeys(OperatorContext context, LongVector keys, int[] nextRows) {
    int batchSize = Math.min(nextRows.length, RowBatch.TARGET_ROW_COUNT);
    LongVector batch = new LongVector();
    int[] offsets = new int[batchSize];
    for (int start = 0; start < nextRows.length; start += batchSize) {
      context.checkpoint();
      int count = copyBatch(keys, start, batchSize, batch);
      computeOffsets(batch.getValues(), count, offsets);
      setBits(offsets, count);
    }
    // A NULL may leave a bit without a row, whose chain is then empty.
    blocks[0] &= ~1L;
    blocks[lastOffset >>> 5] &= ~(1L << (lastOffset & 31));
    countRanks();
    Scratch scratch = new Scratch();
    for (int start = 0; start < nextRows.length; start += batchSize) {
      context.checkpoint();
      int count = copyBatch(keys, start, batchSize, batch);
      findRanks(batch.getValues(), count, offsets, scratch);
      if (batch.mayHaveNulls()) {
        ArrayKernels.replaceFlagged(offsets, batch.getNulls(), count, 0);
      }
      linkRows(offsets, start, count, nextRows);
      linkOutliers(batch, start, nextRows, scratch);
    }
  }

  private static int copyBatch(LongVector keys, int start, int batchSize, LongVector batch) {
    batch.clear();
    batch.appendRange(keys, start, Math.min(batchSize, keys.getSize() - start));
    return batch.getSize();
  }

  private void setBits(int[] offsets, int count) {
    for (int row = 0; row < count; row++) {
      blocks[offsets[row] >>> 5] |= 1L << (offsets[row] & 31);
    }
  }

  private void countRanks() {
    long keyCount = 0;
    for (int block = 0; block < blocks.length; block++) {
      long bitmap = blocks[block];
      blocks[block] = (keyCount << Integer.SIZE) | bitmap;
      keyCount += Long.bitCount(bitmap);
    }
  }

  private void linkRows(int[] ranks, int start, int count, int[] nextRows) {
    for (int index = 0; index < count; index++) {
      int rank = ranks[index];
      if (rank > 0) {
        nextRows[start + index] = heads[rank];
        heads[rank] = start + index;
      }
    }
  }

  private void linkOutliers(LongVector batch, int start, int[] nextRows, Scratch scratch) {
    int count = gatherOutliers(batch.getValues(), batch.getNulls(), batch.getSize(), scratch);
    if (count == 0) {
      return;
    }
    outliers.findOrAddIds(
        scratch.words, null, count, scratch.ids, new int[count], scratch.indexScratch);
    int length = outlierHeads.length;
    if (length <= outliers.getSize()) {
      outlierHeads = Arrays.copyOf(outlierHeads, 2 * outliers.getSize() + 1);
      Arrays.fill(outlierHeads, length, outlierHeads.length, NO_ROW);
    }
    for (int index = 0; index < count; index++) {
      int row = start + scratch.rows[index];
      nextRows[row] = outlierHeads[scratch.ids[index] + 1];
      outlierHeads[scratch.ids[index] + 1] = row;
    }
  }

  /** Stores the rows outside the range and their words in {@code scratch}; returns their count. */
  private int gatherOutliers(long[] words, boolean[] nulls, int count, Scratch scratch) {
    scratch.rows = Batches.ensureLength(scratch.rows, count);
    scratch.ids = Batches.ensureLength(scratch.ids, count);
    int outlierCount =
        Selections.selectRange(
            words, nulls, count, base + lastOffset, base, Batches.getIdentity(count), scratch.rows);
    Batches.gatherLongs(words, scratch.rows, outlierCount, scratch.words);
    return outlierCount;
  }

  /** Stores the rank of each word, counted from 1, or 0 if the bitmap lacks it. */
  private void findRanks(long[] words, int count, int[] ranks, Scratch scratch) {
    scratch.words = Batches.ensureLength(scratch.words, count);
    computeOffsets(words, count, ranks);
    loadBlocks(ranks, count, scratch.words);
    ArrayKernels.convertToRanks(scratch.words, count, ranks);
  }

  private void computeOffsets(long[] words, int count, int[] offsets) {
    long low = base;
    long high = base + lastOffset;
    for (int row = 0; row < count; row++) {
      offsets[row] = (int) (Math.min(Math.max(words[row], low), high) - low);
    }
  }

  private void loadBlocks(int[] offsets, int count, long[] loadedBlocks) {
    for (int row = 0; row < count; row++) {
      loadedBlocks[row] = blocks[offsets[row] >>> 5];
    }
  }
}
