package io.lepanto.execution.operator.join;

import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.execution.operator.Batches;
import io.lepanto.execution.operator.OperatorContext;
import io.lepanto.execution.operator.hash.Keys;
import io.lepanto.execution.operator.hash.WordIndex;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The build rows of a join, in contiguous columns, with a chain of rows for each key.
 *
 * <p>Chains are found by one 64-bit word: the key itself if it is a single long, and otherwise its
 * hash. Words in a narrow range index an array directly. A join without keys has one chain. Only
 * the match flags change after construction.
 */
final class JoinTable {
  /** The end of a chain. */
  static final int NO_ROW = WordIndex.ABSENT;

  /** Every task that builds the index reads all words, so there are only a few. */
  private static final int MAX_BUILD_TASK_COUNT = 8;

  private static final int MIN_ROWS_PER_BUILD_TASK = 50_000;

  /** A direct array may be this long for any number of rows, since it still fits the L2 cache. */
  private static final int MIN_DIRECT_LIMIT = 1 << 16;

  private static final int DIRECT_SLOTS_PER_ROW = 6;

  private final List<JoinSpecification.Key> keys;
  private final RowBatch rows;
  private final RowBatch keyRows;
  private final boolean isSingleLong;
  private final int[] nextRows;
  private final boolean[] isMatched;

  /** The chain of a single long key that is NULL, if NULLs are equal. */
  private final int nullHead;

  /** Null if the table is direct. */
  private final @Nullable WordIndex index;

  /** The head of word w at {@code w - directBase}, between two {@link #NO_ROW} sentinels. */
  private final int[] directHeads;

  private final long directBase;
  private final boolean hasDuplicates;
  private final boolean hasCollisions;

  /** Builds the table of {@code rows}, which must not change afterwards. */
  JoinTable(OperatorContext context, JoinSpecification specification, RowBatch rows) {
    int rowCount = rows.getRowCount();
    int[] keyColumns = specification.getBuildKeyColumns();
    this.keys = specification.keys();
    this.rows = rows;
    keyRows = rows.selectColumns(keyColumns);
    isSingleLong = Keys.isSingleLong(keyRows.getRepresentations());
    nextRows = new int[rowCount];
    Arrays.fill(nextRows, NO_ROW);
    isMatched = new boolean[specification.type().tracksRightMatches() ? rowCount : 0];

    long[] words =
        isSingleLong ? ((LongVector) keyRows.getColumn(0)).getValues() : new long[rowCount];
    if (!isSingleLong) {
      rows.computeHashes(keyColumns, words);
    }
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int row = 0; row < rowCount; row++) {
      minimum = Math.min(minimum, words[row]);
      maximum = Math.max(maximum, words[row]);
    }
    long directLimit = Math.max(MIN_DIRECT_LIMIT, (long) DIRECT_SLOTS_PER_ROW * rowCount);
    boolean isDirect =
        minimum > Long.MIN_VALUE
            && maximum < Long.MAX_VALUE
            && rowCount > 0
            && Long.compareUnsigned(maximum - minimum, directLimit) < 0;

    directBase = minimum - 1;
    directHeads = new int[isDirect ? (int) (maximum - minimum) + 3 : 0];
    Arrays.fill(directHeads, NO_ROW);
    boolean[] isSkipped = findRowsOutsideWords();
    if (isDirect) {
      index = null;
      linkDirectRows(words, isSkipped);
    } else {
      int taskCount =
          Math.clamp(
              rowCount / MIN_ROWS_PER_BUILD_TASK,
              1,
              Math.min(context.getDriverCount(), MAX_BUILD_TASK_COUNT));
      index = WordIndex.createChained(context, taskCount, words, rowCount, isSkipped, nextRows);
    }
    nullHead = isSingleLong && keys.getFirst().nullsAreEqual() ? linkNullRows() : NO_ROW;
    hasDuplicates = findDuplicates();
    hasCollisions = hasDuplicates && !hasExactWords() && findCollisions();
  }

  /** Returns an upper bound of the memory of a table, given {@link RowBatch#getSizeInBytes}. */
  static long estimateBytes(long rowCount, long sizeInBytes) {
    return 3 * sizeInBytes / 2 + rowCount * (Integer.BYTES + 1) + WordIndex.estimateBytes(rowCount);
  }

  RowBatch getRows() {
    return rows;
  }

  RowBatch getKeyRows() {
    return keyRows;
  }

  /** Returns the row that follows each row in its chain. */
  int[] getNextRows() {
    return nextRows;
  }

  /** Returns a flag for each row, which drivers only ever set and read after all have ended. */
  boolean[] getMatchFlags() {
    return isMatched;
  }

  /** Returns whether equal words imply equal keys, so that keys need no comparison. */
  boolean hasExactWords() {
    return isSingleLong || keys.isEmpty();
  }

  /** Returns whether any chain has more than one row. */
  boolean hasDuplicates() {
    return hasDuplicates;
  }

  /** Returns whether any chain has different keys. */
  boolean hasCollisions() {
    return hasCollisions;
  }

  /** The working arrays of one driver. */
  static final class Scratch {
    private final WordIndex.Scratch indexScratch = new WordIndex.Scratch();
    private long[] hashes = new long[0];
  }

  /** Stores the first row of the chain for each row of {@code probeKeys}, or {@link #NO_ROW}. */
  void findHeads(RowBatch probeKeys, int[] heads, Scratch scratch) {
    int rowCount = probeKeys.getRowCount();
    long[] words;
    if (isSingleLong) {
      words = ((LongVector) probeKeys.getColumn(0)).getValues();
    } else {
      words = Batches.ensureLength(scratch.hashes, rowCount);
      scratch.hashes = words;
      probeKeys.computeHashes(IntStream.range(0, keys.size()).toArray(), words);
    }
    int lookupCount = areAllEqual(words, rowCount) ? 1 : rowCount;
    if (index == null) {
      findDirectHeads(words, lookupCount, heads);
    } else {
      index.findIds(words, lookupCount, heads, scratch.indexScratch);
    }
    if (lookupCount < rowCount) {
      Arrays.fill(heads, 1, rowCount, heads[0]);
    }
    for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
      ColumnVector column = probeKeys.getColumn(keyIndex);
      if (hasNullsOutsideWords(column, keyIndex)) {
        WordIndex.replaceNulls(column.getNulls(), rowCount, heads, nullHead);
      }
    }
  }

  private void findDirectHeads(long[] words, int rowCount, int[] heads) {
    long upperSentinel = directBase + directHeads.length - 1;
    for (int row = 0; row < rowCount; row++) {
      long word = Math.min(Math.max(words[row], directBase), upperSentinel);
      heads[row] = directHeads[(int) (word - directBase)];
    }
  }

  /** Flags the rows that cannot match, and those of the NULL chain; null if there are none. */
  private boolean @Nullable [] findRowsOutsideWords() {
    boolean[] flags = null;
    for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
      ColumnVector column = keyRows.getColumn(keyIndex);
      if (hasNullsOutsideWords(column, keyIndex)) {
        flags = flags == null ? new boolean[nextRows.length] : flags;
        for (int row = 0; row < flags.length; row++) {
          flags[row] |= column.isNull(row);
        }
      }
    }
    return flags;
  }

  private boolean hasNullsOutsideWords(ColumnVector column, int keyIndex) {
    return column.mayHaveNulls() && (isSingleLong || !keys.get(keyIndex).nullsAreEqual());
  }

  private void linkDirectRows(long[] words, boolean @Nullable [] isSkipped) {
    for (int row = 0; row < nextRows.length; row++) {
      if (isSkipped == null || !isSkipped[row]) {
        int slotIndex = (int) (words[row] - directBase);
        nextRows[row] = directHeads[slotIndex];
        directHeads[slotIndex] = row;
      }
    }
  }

  private int linkNullRows() {
    int head = NO_ROW;
    ColumnVector column = keyRows.getColumn(0);
    for (int row = 0; row < nextRows.length && column.mayHaveNulls(); row++) {
      if (column.isNull(row)) {
        nextRows[row] = head;
        head = row;
      }
    }
    return head;
  }

  private boolean findDuplicates() {
    int commonBits = NO_ROW;
    for (int nextRow : nextRows) {
      commonBits &= nextRow;
    }
    return commonBits != NO_ROW;
  }

  private boolean findCollisions() {
    for (int row = 0; row < nextRows.length; row++) {
      if (nextRows[row] != NO_ROW && !Keys.areEqual(keyRows, row, keyRows, nextRows[row])) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether {@code words[0, count)} are one value, as keys that follow the sort order are.
   */
  private static boolean areAllEqual(long[] words, int count) {
    if (count < 2 || words[0] != words[count - 1]) {
      return false;
    }
    long firstWord = words[0];
    long difference = 0;
    for (int row = 0; row < count; row++) {
      difference |= words[row] ^ firstWord;
    }
    return difference == 0;
  }
}
