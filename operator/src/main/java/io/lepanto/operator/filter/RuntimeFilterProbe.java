package io.lepanto.operator.filter;

import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.Batches;

/**
 * Applies a {@link RuntimeFilter} for one driver. While the filter passes most rows, the probe
 * passes all of them untested, and samples again from time to time.
 */
public final class RuntimeFilterProbe {
  private static final int SAMPLE_ROW_COUNT = RowBatch.TARGET_ROW_COUNT;
  private static final int SKIPPED_ROW_COUNT = 64 * SAMPLE_ROW_COUNT;
  private static final double MAX_PASS_RATE = 0.7;

  private final KeyTest test;
  private int sampledCount;
  private int passedCount;
  private int remainingSkipCount;

  @FunctionalInterface
  private interface KeyTest {
    int selectRows(RowBatch batch, int[] selection);
  }

  /** A test of the hashes of the keys. */
  private abstract static class HashTest implements KeyTest {
    private final int[] keyColumns;
    private long[] hashes = new long[0];

    HashTest(int[] keyColumns) {
      this.keyColumns = keyColumns;
    }

    @Override
    public final int selectRows(RowBatch batch, int[] selection) {
      hashes = Batches.ensureLength(hashes, batch.getRowCount());
      batch.computeHashes(keyColumns, hashes);
      return selectHashes(hashes, batch.getRowCount(), selection);
    }

    abstract int selectHashes(long[] keyHashes, int count, int[] selection);
  }

  private RuntimeFilterProbe(KeyTest test) {
    this.test = test;
  }

  static RuntimeFilterProbe createApproximate(BloomFilter filter, int[] keyColumns) {
    return new RuntimeFilterProbe(
        new HashTest(keyColumns) {
          private int[] lowHashes = new int[0];

          @Override
          int selectHashes(long[] keyHashes, int count, int[] selection) {
            lowHashes = Batches.ensureLength(lowHashes, count);
            return filter.selectHashes(keyHashes, count, selection, lowHashes);
          }
        });
  }

  static RuntimeFilterProbe createForHashes(ExactSet set, int[] keyColumns) {
    ExactSet.Scratch scratch = new ExactSet.Scratch();
    return new RuntimeFilterProbe(
        new HashTest(keyColumns) {
          @Override
          int selectHashes(long[] keyHashes, int count, int[] selection) {
            return set.selectWords(keyHashes, count, selection, scratch);
          }
        });
  }

  static RuntimeFilterProbe createForLongs(ExactSet set, int keyColumn, boolean passesNulls) {
    ExactSet.Scratch scratch = new ExactSet.Scratch();
    return new RuntimeFilterProbe(
        (batch, selection) -> {
          LongVector keys = (LongVector) batch.getColumn(keyColumn);
          int count = set.selectWords(keys.getValues(), batch.getRowCount(), selection, scratch);
          count = Batches.removeNulls(keys, selection, count);
          return passesNulls && keys.mayHaveNulls()
              ? insertNullRows(keys, selection, count)
              : count;
        });
  }

  /** Stores the ascending indexes of all rows that may match; returns their count. */
  public int selectRows(RowBatch batch, int[] selection) {
    int rowCount = batch.getRowCount();
    if (remainingSkipCount > 0) {
      remainingSkipCount -= rowCount;
      System.arraycopy(Batches.getIdentity(rowCount), 0, selection, 0, rowCount);
      return rowCount;
    }
    int count = test.selectRows(batch, selection);
    sampledCount += rowCount;
    passedCount += count;
    if (sampledCount >= SAMPLE_ROW_COUNT) {
      remainingSkipCount = passedCount > MAX_PASS_RATE * sampledCount ? SKIPPED_ROW_COUNT : 0;
      sampledCount = 0;
      passedCount = 0;
    }
    return count;
  }

  /** Merges the rows that are NULL into a selection that has none of them, from the end. */
  private static int insertNullRows(ColumnVector keys, int[] selection, int count) {
    int mergedCount = count;
    for (int row = 0; row < keys.getSize(); row++) {
      mergedCount += keys.isNull(row) ? 1 : 0;
    }
    for (int row = keys.getSize() - 1, target = mergedCount; target > count; row--) {
      if (keys.isNull(row)) {
        selection[--target] = row;
      } else if (count > 0 && selection[count - 1] == row) {
        selection[--target] = selection[--count];
      }
    }
    return mergedCount;
  }
}
