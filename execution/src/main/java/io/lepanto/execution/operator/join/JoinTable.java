package io.lepanto.execution.operator.join;

import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.execution.operator.Batches;
import io.lepanto.execution.operator.OperatorContext;
import io.lepanto.execution.operator.hash.Keys;
import io.lepanto.execution.operator.hash.WordIndex;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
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

  private static final int TASK_ROW_COUNT = 4 * RowBatch.TARGET_ROW_COUNT;
  private static final int MIN_PARALLEL_ROW_COUNT = 4 * TASK_ROW_COUNT;

  /** A direct array may be this long for any number of rows, since it still fits the L2 cache. */
  private static final int MIN_DIRECT_LIMIT = 1 << 16;

  private static final int DIRECT_SLOTS_PER_ROW = 6;
  private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(int[].class);

  private final List<JoinSpecification.Key> keys;
  private final RowBatch rows;
  private final RowBatch keyRows;
  private final boolean isSingleLong;
  private final int[] nextRows;
  private final boolean[] isMatched;
  private final AtomicInteger nullHead = new AtomicInteger(NO_ROW);

  /** Null if the table is direct. */
  private final @Nullable WordIndex index;

  /** The head of word w at {@code w - directBase}, between two {@link #NO_ROW} sentinels. */
  private final int[] directHeads;

  private final long directBase;
  private volatile boolean hasDuplicates;
  private volatile boolean hasCollisions;

  /** Builds the table of {@code rows}, which must not change afterwards. */
  JoinTable(OperatorContext context, JoinSpecification specification, RowBatch rows) {
    int rowCount = rows.getRowCount();
    int[] keyColumns = specification.getBuildKeyColumns();
    this.keys = specification.keys();
    this.rows = rows;
    keyRows = rows.selectColumns(keyColumns);
    isSingleLong = Keys.isSingleLong(keyRows.getRepresentations());
    nextRows = new int[rowCount];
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
    index = isDirect ? null : new WordIndex(rowCount);
    directBase = minimum - 1;
    directHeads = new int[isDirect ? (int) (maximum - minimum) + 3 : 0];
    Arrays.fill(directHeads, NO_ROW);
    linkRows(context, words);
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
    if (index == null) {
      findDirectHeads(words, rowCount, heads);
    } else {
      index.findIds(words, rowCount, heads, scratch.indexScratch);
    }
    for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
      ColumnVector column = probeKeys.getColumn(keyIndex);
      if (column.mayHaveNulls() && (isSingleLong || !keys.get(keyIndex).nullsAreEqual())) {
        WordIndex.replaceNulls(column.getNulls(), rowCount, heads, nullHead.get());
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

  private void linkRows(OperatorContext context, long[] words) {
    int rowCount = rows.getRowCount();
    int taskCount = Math.ceilDiv(rowCount, TASK_ROW_COUNT);
    boolean isShared = context.getDriverCount() > 1 && rowCount >= MIN_PARALLEL_ROW_COUNT;
    IntConsumer task =
        taskIndex -> {
          int start = taskIndex * TASK_ROW_COUNT;
          linkRange(words, start, Math.min(rowCount, start + TASK_ROW_COUNT), isShared);
        };
    if (isShared) {
      context.runTasks(taskCount, task);
    } else {
      for (int taskIndex = 0; taskIndex < taskCount; taskIndex++) {
        context.checkpoint();
        task.accept(taskIndex);
      }
    }
  }

  private void linkRange(long[] words, int start, int end, boolean isShared) {
    boolean mayHaveNulls =
        IntStream.range(0, keys.size()).anyMatch(key -> keyRows.getColumn(key).mayHaveNulls());
    int commonBits = NO_ROW;
    for (int row = start; row < end; row++) {
      int nextRow;
      if (mayHaveNulls && hasUnmatchableNull(row)) {
        nextRow = NO_ROW;
      } else if (mayHaveNulls && isSingleLong && keyRows.getColumn(0).isNull(row)) {
        nextRow = nullHead.getAndSet(row);
      } else {
        nextRow = replaceHead(words[row], row, isShared);
      }
      nextRows[row] = nextRow;
      commonBits &= nextRow;
    }
    if (commonBits != NO_ROW) {
      hasDuplicates = true;
      for (int row = start; row < end && !hasExactWords(); row++) {
        if (nextRows[row] != NO_ROW && !Keys.areEqual(keyRows, row, keyRows, nextRows[row])) {
          hasCollisions = true;
        }
      }
    }
  }

  private int replaceHead(long word, int row, boolean isShared) {
    if (index != null) {
      return index.replaceId(word, row, isShared);
    }
    int slotIndex = (int) (word - directBase);
    if (isShared) {
      return (int) SLOT.getAndSet(directHeads, slotIndex, row);
    }
    int previousHead = directHeads[slotIndex];
    directHeads[slotIndex] = row;
    return previousHead;
  }

  private boolean hasUnmatchableNull(int row) {
    for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
      if (keyRows.getColumn(keyIndex).isNull(row) && !keys.get(keyIndex).nullsAreEqual()) {
        return true;
      }
    }
    return false;
  }
}
