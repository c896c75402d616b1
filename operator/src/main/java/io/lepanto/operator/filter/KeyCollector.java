package io.lepanto.operator.filter;

import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.Batches;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** Extracts the words and the ranges of the keys of a build side. Not thread-safe. */
final class KeyCollector implements BatchConsumer {
  private final int[] keyColumns;
  private final boolean isSingleLong;
  private final boolean keepsNulls;
  private final ObjIntConsumer<long[]> wordConsumer;
  private final KeyRange[] ranges;
  private long[] words = new long[0];
  private int[] selection = new int[0];

  /**
   * Creates a collector. The word of a single long is its value, and a NULL shows only in its
   * range. The word of any other key is its hash.
   *
   * @param wordConsumer receives an array, which it may overwrite, and the number of words in it
   */
  KeyCollector(
      int[] keyColumns,
      boolean isSingleLong,
      boolean keepsNulls,
      ObjIntConsumer<long[]> wordConsumer) {
    this.keyColumns = keyColumns;
    this.isSingleLong = isSingleLong;
    this.keepsNulls = keepsNulls;
    this.wordConsumer = wordConsumer;
    ranges = new KeyRange[keyColumns.length];
    Arrays.fill(ranges, KeyRange.EMPTY);
  }

  List<KeyRange> getRanges() {
    return List.of(ranges);
  }

  @Override
  public void accept(RowBatch batch) {
    int rowCount = batch.getRowCount();
    words = Batches.ensureLength(words, rowCount);
    selection = Batches.ensureLength(selection, rowCount);
    System.arraycopy(Batches.getIdentity(rowCount), 0, selection, 0, rowCount);
    int count = rowCount;
    for (int keyIndex = 0;
        (isSingleLong || !keepsNulls) && keyIndex < keyColumns.length;
        keyIndex++) {
      count = Batches.removeNulls(batch.getColumn(keyColumns[keyIndex]), selection, count);
    }
    if (isSingleLong) {
      Batches.gatherLongs(
          ((LongVector) batch.getColumn(keyColumns[0])).getValues(), selection, count, words);
      ranges[0] =
          ranges[0].mergeWith(KeyRange.measureLongs(words, count, keepsNulls && count < rowCount));
    } else {
      batch.computeHashes(keyColumns, words);
      Batches.gatherLongs(words, selection, count, words);
      for (int keyIndex = 0; keyIndex < keyColumns.length; keyIndex++) {
        ranges[keyIndex] =
            ranges[keyIndex].mergeWith(
                KeyRange.measureRows(batch.getColumn(keyColumns[keyIndex]), selection, count));
      }
    }
    wordConsumer.accept(words, count);
  }

  @Override
  public void finish() {}
}
