package io.lepanto.operator.join;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.simd.ArrayKernels;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.Batches;
import io.lepanto.operator.OperatorContext;
import io.lepanto.operator.hash.Keys;
import io.lepanto.operator.hash.WordIndex;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The build rows of a join, in contiguous columns, with a chain of rows for each key.
 *
 * <p>Chains are found by one 64-bit word: the key itself if it is a single long, and otherwise its
 * hash. Keys in a narrow range need no hash table. A join without keys has one chain. Only the
 * match flags and the range index change after construction.
 */
final class JoinTable {
  /** The end of a chain. */
  static final int NO_ROW = WordIndex.ABSENT;

  /** Every task that builds the index reads all words, so there are only a few. */
  private static final int MAX_BUILD_TASK_COUNT = 8;

  private static final int MIN_ROWS_PER_BUILD_TASK = 50_000;

  /** A string column with at most this many values is pooled, which later operators gain from. */
  private static final int MAX_POOLED_VALUE_COUNT = 256;

  private final List<JoinSpecification.Key> keys;
  private final RowBatch rows;
  private final RowBatch keyRows;
  private final boolean isSingleLong;
  private final int[] nextRows;
  private final boolean[] isMatched;

  /** The chain of a single long key that is NULL, if NULLs are equal. */
  private final int nullHead;

  /** Exactly one of the two indexes is null. */
  private final @Nullable DenseIndex denseIndex;

  private final @Nullable WordIndex index;

  private final boolean hasDuplicates;
  private final boolean hasCollisions;

  private @Nullable RangeIndex rangeIndex;
  private boolean hasDerivedRanges;
  private long probeRowCount;

  /** Builds the table of {@code rows}, which must not change afterwards. */
  JoinTable(OperatorContext context, JoinSpecification specification, RowBatch rows) {
    int rowCount = rows.getRowCount();
    int[] keyColumns = specification.getBuildKeyColumns();
    this.keys = specification.keys();
    this.rows = rows;
    for (int column = 0; column < rows.getColumnCount(); column++) {
      if (rows.getColumn(column) instanceof BytesVector strings) {
        strings.tryPoolValues(MAX_POOLED_VALUE_COUNT);
      }
    }
    keyRows = rows.selectColumns(keyColumns);
    isSingleLong = Keys.isSingleLong(keyRows.getRepresentations());
    nextRows = new int[rowCount];
    Arrays.fill(nextRows, NO_ROW);
    isMatched = new boolean[specification.type().tracksRightMatches() ? rowCount : 0];

    denseIndex =
        isSingleLong
            ? DenseIndex.create(context, (LongVector) keyRows.getColumn(0), nextRows)
            : null;
    if (denseIndex != null) {
      index = null;
    } else {
      long[] words =
          isSingleLong ? ((LongVector) keyRows.getColumn(0)).getValues() : new long[rowCount];
      if (!isSingleLong) {
        rows.computeHashes(keyColumns, words);
      }
      boolean[] isSkipped = findRowsOutsideWords();
      int taskCount =
          Math.clamp(
              rowCount / MIN_ROWS_PER_BUILD_TASK,
              1,
              Math.min(context.getDriverCount(), MAX_BUILD_TASK_COUNT));
      index = WordIndex.createChained(context, taskCount, words, rowCount, isSkipped, nextRows);
    }
    nullHead = isSingleLong && keys.getFirst().nullsAreEqual() ? linkNullRows() : NO_ROW;
    hasDuplicates =
        rowCount > 0
            && (nextRows[0] != NO_ROW
                || !Arrays.equals(nextRows, 1, rowCount, nextRows, 0, rowCount - 1));
    hasCollisions = hasDuplicates && !hasExactWords() && findCollisions();
  }

  /** Returns an upper bound of the memory of a table, given {@link RowBatch#getSizeInBytes}. */
  static long estimateBytes(long rowCount, long sizeInBytes) {
    return 3 * sizeInBytes / 2 + rowCount * (Integer.BYTES + 1) + WordIndex.estimateBytes(rowCount);
  }

  /**
   * Returns the ranges of a join without keys, or null. It derives them once enough rows have
   * probed.
   */
  synchronized @Nullable RangeIndex findRangeIndex(
      JoinSpecification specification, int batchRowCount) {
    probeRowCount += batchRowCount;
    if (!hasDerivedRanges
        && probeRowCount >= RangeIndex.MIN_PROBE_ROW_COUNT
        && rows.getRowCount() >= RangeIndex.MIN_BUILD_ROW_COUNT) {
      rangeIndex = RangeIndex.create(specification, rows);
      hasDerivedRanges = true;
    }
    return rangeIndex;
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
    private final DenseIndex.Scratch denseScratch = new DenseIndex.Scratch();
    private long[] hashes = new long[0];
  }

  /**
   * Stores the first row of the chain for each row of {@code probeKeys}, or {@link #NO_ROW}.
   * Returns true only if it found that there are rows and all have the same key.
   */
  boolean findHeads(RowBatch probeKeys, int[] heads, Scratch scratch) {
    int rowCount = probeKeys.getRowCount();
    long[] words;
    if (isSingleLong) {
      words = ((LongVector) probeKeys.getColumn(0)).getValues();
    } else {
      words = Batches.ensureLength(scratch.hashes, rowCount);
      scratch.hashes = words;
      probeKeys.computeHashes(IntStream.range(0, keys.size()).toArray(), words);
    }
    // Keys that follow the sort order of their table are often one value.
    boolean isOneKey = isSingleLong && ((LongVector) probeKeys.getColumn(0)).isConstant();
    int lookupCount = isOneKey ? 1 : rowCount;
    if (denseIndex != null) {
      denseIndex.findHeads(
          (LongVector) probeKeys.getColumn(0), lookupCount, heads, scratch.denseScratch);
    } else {
      requireNonNull(index).findIds(words, lookupCount, heads, scratch.indexScratch);
    }
    if (lookupCount < rowCount) {
      Arrays.fill(heads, 1, rowCount, heads[0]);
    }
    for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
      ColumnVector column = probeKeys.getColumn(keyIndex);
      if (hasNullsOutsideWords(column, keyIndex)) {
        ArrayKernels.replaceFlagged(heads, column.getNulls(), rowCount, nullHead);
      }
    }
    return isOneKey;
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

  private boolean findCollisions() {
    for (int row = 0; row < nextRows.length; row++) {
      if (nextRows[row] != NO_ROW && !Keys.areEqual(keyRows, row, keyRows, nextRows[row])) {
        return true;
      }
    }
    return false;
  }
}
