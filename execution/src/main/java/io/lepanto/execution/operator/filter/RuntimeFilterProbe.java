package io.lepanto.execution.operator.filter;

import io.lepanto.common.vector.RowBatch;
import io.lepanto.execution.operator.Batches;
import io.lepanto.execution.operator.hash.WordIndex;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link RuntimeFilter} for one driver. While the filter passes most rows, the probe
 * passes all of them untested, and samples again from time to time.
 */
public final class RuntimeFilterProbe {
  private static final int SAMPLE_ROW_COUNT = 2 * RowBatch.TARGET_ROW_COUNT;
  private static final int SKIPPED_ROW_COUNT = 32 * SAMPLE_ROW_COUNT;
  private static final double MAX_PASS_RATE = 0.7;

  private final BloomFilter bloomFilter;
  private final @Nullable WordIndex exactIndex;
  private final int[] keyColumns;
  private final WordIndex.Scratch scratch = new WordIndex.Scratch();
  private @Nullable RowBatch selectedKeys;
  private long[] hashes = new long[0];
  private long[] masks = new long[0];
  private int[] ids = new int[0];
  private int[] passedRows = new int[0];
  private int sampledCount;
  private int passedCount;
  private int remainingSkipCount;

  RuntimeFilterProbe(BloomFilter bloomFilter, @Nullable WordIndex exactIndex, int[] keyColumns) {
    this.bloomFilter = bloomFilter;
    this.exactIndex = exactIndex;
    this.keyColumns = keyColumns;
  }

  /** Stores the ascending indexes of all rows that may match; returns their count. */
  public int selectRows(RowBatch batch, int[] selection) {
    int rowCount = batch.getRowCount();
    if (skipRows(rowCount)) {
      System.arraycopy(Batches.getIdentity(rowCount), 0, selection, 0, rowCount);
      return rowCount;
    }
    return selectKeys(batch, keyColumns, selection);
  }

  /**
   * Compacts the ascending {@code selection[0, count)} to the rows that may match; returns the new
   * count.
   */
  public int filterSelection(RowBatch batch, int[] selection, int count) {
    if (skipRows(count)) {
      return count;
    }
    if (count == batch.getRowCount()) {
      return selectKeys(batch, keyColumns, selection);
    }
    RowBatch keys = batch.selectColumns(keyColumns);
    if (selectedKeys == null) {
      selectedKeys = RowBatch.create(keys.getRepresentations());
    }
    selectedKeys.gather(keys, selection, count);
    passedRows = Batches.ensureLength(passedRows, count);
    int selectedCount =
        selectKeys(selectedKeys, IntStream.range(0, keyColumns.length).toArray(), passedRows);
    Batches.gatherInts(selection, passedRows, selectedCount, selection);
    return selectedCount;
  }

  private boolean skipRows(int count) {
    if (remainingSkipCount <= 0) {
      return false;
    }
    remainingSkipCount -= count;
    return true;
  }

  private int selectKeys(RowBatch batch, int[] columns, int[] selection) {
    int rowCount = batch.getRowCount();
    hashes = Batches.ensureLength(hashes, rowCount);
    masks = Batches.ensureLength(masks, rowCount);
    batch.computeHashes(columns, hashes);
    int count = bloomFilter.selectHashes(hashes, rowCount, masks, selection);
    if (exactIndex != null) {
      for (int index = 0; index < count; index++) {
        hashes[index] = hashes[selection[index]];
      }
      ids = Batches.ensureLength(ids, count);
      exactIndex.findIds(hashes, count, ids, scratch);
      count = Batches.selectNonNegative(ids, count, ids);
      Batches.gatherInts(selection, ids, count, selection);
    }
    sampledCount += rowCount;
    passedCount += count;
    if (sampledCount >= SAMPLE_ROW_COUNT) {
      remainingSkipCount = passedCount > MAX_PASS_RATE * sampledCount ? SKIPPED_ROW_COUNT : 0;
      sampledCount = 0;
      passedCount = 0;
    }
    return count;
  }
}
