package io.lepanto.operator.sort;

import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.DecimalVector;
import io.lepanto.common.vector.RowBatch;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;

/**
 * Sorts the rows of one batch, stably.
 *
 * <p>It sorts by one column at a time, and then each range of ties by what follows. A pass packs
 * the significant bits of each value and its position into one long and sorts those primitives.
 */
public final class BatchSorter {
  private static final int MAX_INSERTION_SORT_COUNT = 3;

  /** A string's word has this many of its bytes, and then its remaining length up to one more. */
  private static final int WORD_PREFIX_BYTES = 7;

  /** Bounds the recursion, which is one level deeper for each word. */
  private static final int MAX_DEPTH = 64;

  private static final VarHandle BIG_ENDIAN_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final Runnable checkpoint;
  private final RowBatch batch;
  private final List<SortColumn> ordering;
  private final RowComparator comparator;
  private final int[] rows;
  private final int[] rowScratch;
  private final long[] words;
  private final RadixSorter wordSorter = new RadixSorter();

  private BatchSorter(RowBatch batch, List<SortColumn> ordering, Runnable checkpoint) {
    this.checkpoint = checkpoint;
    this.batch = batch;
    this.ordering = ordering;
    comparator = new RowComparator(ordering);
    rows = new int[batch.getRowCount()];
    for (int row = 0; row < rows.length; row++) {
      rows[row] = row;
    }
    rowScratch = new int[rows.length];
    words = new long[rows.length];
  }

  /**
   * Returns the indexes of the rows of {@code batch} in order, calling {@code checkpoint} between
   * passes.
   */
  public static int[] sortRows(RowBatch batch, List<SortColumn> ordering, Runnable checkpoint) {
    BatchSorter sorter = new BatchSorter(batch, ordering, checkpoint);
    sorter.sortRange(0, batch.getRowCount(), 0, 0, 0);
    return sorter.rows;
  }

  /** Returns the working memory of {@link #sortRows}. */
  static long estimateBytes(int rowCount) {
    return (long) rowCount * 2 * (Integer.BYTES + Long.BYTES);
  }

  /** Sorts rows that are tied before {@code keyIndex}, and before {@code byteOffset} within it. */
  private void sortRange(int start, int end, int keyIndex, int byteOffset, int depth) {
    if (end - start < 2 || keyIndex == ordering.size()) {
      return;
    }
    if (end - start >= RowBatch.TARGET_ROW_COUNT) {
      checkpoint.run();
    }
    SortColumn key = ordering.get(keyIndex);
    ColumnVector column = batch.getColumn(key.columnIndex());
    if (end - start <= MAX_INSERTION_SORT_COUNT
        || depth >= MAX_DEPTH
        || (column instanceof DecimalVector decimals && !decimals.isCompact())) {
      sortByComparison(start, end);
      return;
    }
    if (column.mayHaveNulls()) {
      int boundary = partitionRows(column.getNulls(), key.nullsFirst(), start, end);
      if (key.nullsFirst()) {
        sortRange(start, boundary, keyIndex + 1, 0, depth + 1);
        start = boundary;
      } else {
        sortRange(boundary, end, keyIndex + 1, 0, depth + 1);
        end = boundary;
      }
    }
    int positionBits = Integer.SIZE - Integer.numberOfLeadingZeros(end - start);
    boolean isTruncated =
        sortByWord(column, key.isDescending(), start, end, byteOffset, positionBits);
    for (int tieStart = start, tieEnd; tieStart < end; tieStart = tieEnd) {
      tieEnd = tieStart + 1;
      while (tieEnd < end && (words[tieEnd] ^ words[tieStart]) >>> positionBits == 0) {
        tieEnd++;
      }
      if (tieEnd - tieStart == 1) {
        continue;
      }
      if (isTruncated) {
        sortRange(tieStart, tieEnd, keyIndex, byteOffset, depth + 1);
      } else if (column instanceof BytesVector strings
          && strings.getLengths()[rows[tieStart]] > byteOffset + WORD_PREFIX_BYTES) {
        sortRange(tieStart, tieEnd, keyIndex, byteOffset + WORD_PREFIX_BYTES, depth + 1);
      } else {
        sortRange(tieStart, tieEnd, keyIndex + 1, 0, depth + 1);
      }
    }
  }

  /** Moves the rows whose flag is {@code leadingFlag} to the front, and returns where they end. */
  private int partitionRows(boolean[] flags, boolean leadingFlag, int start, int end) {
    int boundary = start;
    int trailingCount = 0;
    for (int index = start; index < end; index++) {
      int row = rows[index];
      if (flags[row] == leadingFlag) {
        rows[boundary++] = row;
      } else {
        rowScratch[trailingCount++] = row;
      }
    }
    System.arraycopy(rowScratch, 0, rows, boundary, trailingCount);
    return boundary;
  }

  /** Returns whether low bits of the words had to be dropped to make room for the positions. */
  private boolean sortByWord(
      ColumnVector column,
      boolean isDescending,
      int start,
      int end,
      int byteOffset,
      int positionBits) {
    long[] values = column.getComparableLongs();
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int index = start; index < end; index++) {
      long word =
          values == null
              ? computeStringWord((BytesVector) column, rows[index], byteOffset)
              : values[rows[index]];
      words[index] = isDescending ? ~word : word;
      minimum = Math.min(minimum, words[index]);
      maximum = Math.max(maximum, words[index]);
    }
    int droppedBits = Math.max(0, positionBits + 1 - Long.numberOfLeadingZeros(maximum - minimum));
    for (int index = start; index < end; index++) {
      words[index] = ((words[index] - minimum) >>> droppedBits << positionBits) | (index - start);
    }
    int keyBits = Long.SIZE - Long.numberOfLeadingZeros((maximum - minimum) >>> droppedBits);
    wordSorter.sortWords(words, start, end, positionBits, positionBits + keyBits);
    System.arraycopy(rows, start, rowScratch, 0, end - start);
    for (int index = start; index < end; index++) {
      rows[index] = rowScratch[(int) (words[index] & ((1L << positionBits) - 1))];
    }
    return droppedBits > 0;
  }

  private static long computeStringWord(BytesVector strings, int row, int byteOffset) {
    int start = strings.getStarts()[row] + byteOffset;
    int length = Math.min(strings.getLengths()[row] - byteOffset, WORD_PREFIX_BYTES + 1);
    if (start <= strings.getData().length - Long.BYTES) {
      long prefixMask = ~(-1L >>> (Byte.SIZE * Math.min(length, WORD_PREFIX_BYTES)));
      return (((long) BIG_ENDIAN_LONG.get(strings.getData(), start) & prefixMask) | length)
          ^ Long.MIN_VALUE;
    }
    long word = length;
    for (int index = 0; index < Math.min(length, WORD_PREFIX_BYTES); index++) {
      word |=
          (strings.getData()[start + index] & 0xffL) << (Byte.SIZE * (WORD_PREFIX_BYTES - index));
    }
    return word ^ Long.MIN_VALUE;
  }

  private void sortByComparison(int start, int end) {
    if (end - start <= MAX_INSERTION_SORT_COUNT) {
      for (int index = start + 1; index < end; index++) {
        int row = rows[index];
        int target = index;
        for (; target > start && isBefore(row, rows[target - 1]); target--) {
          rows[target] = rows[target - 1];
        }
        rows[target] = row;
      }
      return;
    }
    if (end - start >= RowBatch.TARGET_ROW_COUNT) {
      checkpoint.run();
    }
    int middle = (start + end) >>> 1;
    sortByComparison(start, middle);
    sortByComparison(middle, end);
    System.arraycopy(rows, start, rowScratch, start, middle - start);
    for (int target = start, left = start, right = middle; left < middle; target++) {
      boolean takesRight = right < end && isBefore(rows[right], rowScratch[left]);
      rows[target] = takesRight ? rows[right++] : rowScratch[left++];
    }
  }

  private boolean isBefore(int leftRow, int rightRow) {
    return comparator.compareRows(batch, leftRow, batch, rightRow) < 0;
  }
}
