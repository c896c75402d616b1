package io.lepanto.execution.operator.hash;

import io.lepanto.execution.operator.Batches;
import io.lepanto.execution.operator.OperatorContext;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * A linear-probing hash table from 64-bit words to ids, which joins, aggregations and filters
 * share. A word is either a whole key or the hash of one. Lookups work on batches, in branch-free
 * passes whose cache misses overlap.
 *
 * <p>Lookups may run concurrently, each with its own {@link Scratch}.
 */
public final class WordIndex {
  /** The id of an absent word. */
  public static final int ABSENT = -1;

  /** The number of words whose slots {@link #createChained} computes at once. */
  private static final int LINK_BATCH_SIZE = 2048;

  /** A table of up to this many slots fits the L2 cache, and is at most a quarter full. */
  private static final int MAX_SPARSE_SLOT_COUNT = 1 << 17;

  /** Each slot holds an id plus one, or zero if it is empty. */
  private int[] slots;

  /** The word of each id, at the id plus one, so that an empty slot needs no branch. */
  private long[] words;

  private int size;

  /** An id without a word, which stands for NULL. */
  private int nullId = ABSENT;

  /** The working arrays of one thread. */
  public static final class Scratch {
    private int[] slotIndexes = new int[0];
    private int[] pendingRows = new int[0];
    private long[] foundWords = new long[0];
  }

  /** Creates an index that holds {@code capacity} ids without growing. */
  public WordIndex(int capacity) {
    slots = new int[computeSlotCount(capacity)];
    words = new long[capacity + 1];
  }

  /** Returns an upper bound of {@link #getRetainedBytes} for a fixed {@code capacity}. */
  public static long estimateBytes(long capacity) {
    return capacity * (Long.BYTES + 4L * Integer.BYTES);
  }

  public long getRetainedBytes() {
    return (long) Integer.BYTES * slots.length + (long) Long.BYTES * words.length;
  }

  /** Removes all ids and keeps the capacity. */
  public void clear() {
    if (size > 0) {
      Arrays.fill(slots, 0);
    }
    size = 0;
    nullId = ABSENT;
  }

  /** Returns the id of NULL, or {@link #ABSENT}. */
  public int getNullId() {
    return nullId;
  }

  /** Gives NULL, which must be absent, the next id. */
  public void addNullId() {
    ensureCapacity(size + 1);
    nullId = size++;
  }

  /** Stores the id of each of {@code keys[0, count)}, or {@link #ABSENT}, in {@code ids}. */
  public void findIds(long[] keys, int count, int[] ids, Scratch scratch) {
    scratch.slotIndexes = Batches.ensureLength(scratch.slotIndexes, count);
    scratch.pendingRows = Batches.ensureLength(scratch.pendingRows, count);
    scratch.foundWords = Batches.ensureLength(scratch.foundWords, count);
    computeSlotIndexes(keys, count, scratch.slotIndexes, getHashShift());
    int pendingCount = probeFirstSlots(keys, count, ids, scratch);
    while (pendingCount > 0) {
      pendingCount = probeNextSlots(keys, pendingCount, ids, scratch);
    }
  }

  /**
   * Like {@link #findIds}, but gives each absent word the next id.
   *
   * @param nulls if not null, flags the rows that get the id of NULL, which must exist
   * @param addedRows receives the row that introduced each new id
   * @return the number of new ids
   */
  public int findOrAddIds(
      long[] keys,
      boolean @Nullable [] nulls,
      int count,
      int[] ids,
      int[] addedRows,
      Scratch scratch) {
    findIds(keys, count, ids, scratch);
    if (nulls != null) {
      replaceNulls(nulls, count, ids, nullId);
    }
    if (!Batches.hasNegative(ids, count)) {
      return 0;
    }
    int absentCount = Batches.selectNegative(ids, count, addedRows);
    if (ensureCapacity(size + absentCount)) {
      computeSlotIndexes(keys, count, scratch.slotIndexes, getHashShift());
    }
    return addWords(keys, absentCount, ids, addedRows, scratch.slotIndexes);
  }

  /** Replaces {@code ids[row]} with {@code replacement} where {@code nulls[row]} is true. */
  public static void replaceNulls(boolean[] nulls, int count, int[] ids, int replacement) {
    for (int row = 0; row < count; row++) {
      int mask = nulls[row] ? 1 : 0;
      ids[row] ^= (ids[row] ^ replacement) & -mask;
    }
  }

  /**
   * Creates an index that maps each of {@code keys[0, count)} to a row that has it, and links the
   * other rows with that word into a chain. It then supports only lookups.
   *
   * <p>Each of {@code regionCount} tasks fills its own range of slots, so none needs an atomic
   * operation or shares a cache line for long.
   *
   * @param isSkipped if not null, flags the rows to leave out
   * @param nextRows must hold {@link #ABSENT}, and receives the row that follows each in its chain
   */
  public static WordIndex createChained(
      OperatorContext context,
      int regionCount,
      long[] keys,
      int count,
      boolean @Nullable [] isSkipped,
      int[] nextRows) {
    WordIndex index = new WordIndex(count);
    System.arraycopy(keys, 0, index.words, 1, count);
    Queue<Integer> deferredRows = new ConcurrentLinkedQueue<>();
    context.runTasks(
        regionCount,
        region -> {
          int startSlot = (int) ((long) index.slots.length * region / regionCount);
          int endSlot = (int) ((long) index.slots.length * (region + 1) / regionCount);
          int[] slotIndexes = new int[Math.min(count, LINK_BATCH_SIZE)];
          int[] rows = new int[slotIndexes.length];
          for (int start = 0; start < count; start += LINK_BATCH_SIZE) {
            context.checkpoint();
            int rowCount =
                index.selectRegion(
                    start,
                    Math.min(count - start, LINK_BATCH_SIZE),
                    startSlot,
                    endSlot,
                    slotIndexes,
                    rows);
            for (int position = 0; position < rowCount; position++) {
              int row = start + rows[position];
              if ((isSkipped == null || !isSkipped[row])
                  && !index.linkRow(row, slotIndexes[rows[position]], endSlot, nextRows)) {
                deferredRows.add(row);
              }
            }
          }
        });
    for (int row : deferredRows) {
      int slotIndex = computeSlotIndex(keys[row], index.getHashShift());
      while (!index.linkRow(row, slotIndex, index.slots.length, nextRows)) {
        slotIndex = 0;
      }
    }
    return index;
  }

  /** Selects, relative to {@code start}, the rows whose first slot is in a range. */
  private int selectRegion(
      int start, int count, int startSlot, int endSlot, int[] slotIndexes, int[] rows) {
    int hashShift = getHashShift();
    for (int offset = 0; offset < count; offset++) {
      slotIndexes[offset] = computeSlotIndex(words[start + offset + 1], hashShift);
    }
    int selectedCount = 0;
    for (int offset = 0; offset < count; offset++) {
      rows[selectedCount] = offset;
      selectedCount +=
          (~(slotIndexes[offset] - startSlot) & (slotIndexes[offset] - endSlot)) >>> 31;
    }
    return selectedCount;
  }

  /** Makes {@code row} the head of its chain; returns false if that needs a slot past the end. */
  private boolean linkRow(int row, int firstSlot, int endSlot, int[] nextRows) {
    for (int slotIndex = firstSlot; slotIndex < endSlot; slotIndex++) {
      int entry = slots[slotIndex];
      if (entry == 0 || words[entry] == words[row + 1]) {
        slots[slotIndex] = row + 1;
        if (entry != 0) {
          nextRows[row] = entry - 1;
        }
        return true;
      }
    }
    return false;
  }

  /** Each loop has one random access, since a dependent second one would not overlap. */
  private int probeFirstSlots(long[] keys, int count, int[] ids, Scratch scratch) {
    int[] slotIndexes = scratch.slotIndexes;
    int[] pendingRows = scratch.pendingRows;
    long[] foundWords = scratch.foundWords;
    for (int row = 0; row < count; row++) {
      ids[row] = slots[slotIndexes[row]] - 1;
    }
    for (int row = 0; row < count; row++) {
      foundWords[row] = words[ids[row] + 1];
    }
    int pendingCount = 0;
    for (int row = 0; row < count; row++) {
      int collisionCount = countCollision(ids[row] + 1, foundWords[row] ^ keys[row]);
      pendingRows[pendingCount] = row;
      pendingCount += collisionCount;
    }
    return pendingCount;
  }

  private int probeNextSlots(long[] keys, int count, int[] ids, Scratch scratch) {
    int[] slotIndexes = scratch.slotIndexes;
    int[] pendingRows = scratch.pendingRows;
    long[] foundWords = scratch.foundWords;
    int slotMask = slots.length - 1;
    for (int index = 0; index < count; index++) {
      int row = pendingRows[index];
      int slotIndex = (slotIndexes[row] + 1) & slotMask;
      slotIndexes[row] = slotIndex;
      ids[row] = slots[slotIndex] - 1;
    }
    for (int index = 0; index < count; index++) {
      foundWords[index] = words[ids[pendingRows[index]] + 1];
    }
    int pendingCount = 0;
    for (int index = 0; index < count; index++) {
      int row = pendingRows[index];
      int collisionCount = countCollision(ids[row] + 1, foundWords[index] ^ keys[row]);
      pendingRows[pendingCount] = row;
      pendingCount += collisionCount;
    }
    return pendingCount;
  }

  /** Returns 1 if neither argument is zero, and otherwise 0. */
  private static int countCollision(int entry, long difference) {
    return (int) ((difference | -difference) >>> 63) & (-entry >>> 31);
  }

  private int addWords(long[] keys, int absentCount, int[] ids, int[] rows, int[] slotIndexes) {
    int addedCount = 0;
    int slotMask = slots.length - 1;
    for (int index = 0; index < absentCount; index++) {
      int row = rows[index];
      long key = keys[row];
      int slotIndex = slotIndexes[row];
      int entry;
      while ((entry = slots[slotIndex]) != 0 && words[entry] != key) {
        slotIndex = (slotIndex + 1) & slotMask;
      }
      if (entry == 0) {
        entry = size + addedCount + 1;
        slots[slotIndex] = entry;
        words[entry] = key;
        rows[addedCount++] = row;
      }
      ids[row] = entry - 1;
    }
    size += addedCount;
    return addedCount;
  }

  /** Returns whether the slots were rebuilt. */
  private boolean ensureCapacity(int capacity) {
    if (capacity >= words.length) {
      words = Arrays.copyOf(words, Math.max(capacity + 1, 2 * words.length));
    }
    int slotCount = computeSlotCount(capacity);
    if (slotCount <= slots.length) {
      return false;
    }
    slots = new int[slotCount];
    int hashShift = getHashShift();
    for (int id = 0; id < size; id++) {
      if (id != nullId) {
        int slotIndex = computeSlotIndex(words[id + 1], hashShift);
        while (slots[slotIndex] != 0) {
          slotIndex = (slotIndex + 1) & (slotCount - 1);
        }
        slots[slotIndex] = id + 1;
      }
    }
    return true;
  }

  private int getHashShift() {
    return Long.numberOfLeadingZeros(slots.length - 1);
  }

  private static int computeSlotCount(int capacity) {
    int halfFullCount = Integer.highestOneBit(Math.max(capacity, 16) - 1) << 2;
    return halfFullCount < MAX_SPARSE_SLOT_COUNT ? 2 * halfFullCount : halfFullCount;
  }

  private static void computeSlotIndexes(long[] keys, int count, int[] slotIndexes, int hashShift) {
    for (int row = 0; row < count; row++) {
      slotIndexes[row] = computeSlotIndex(keys[row], hashShift);
    }
  }

  /** One multiplication would cluster strided keys and bit masks, so there are two. */
  private static int computeSlotIndex(long word, int hashShift) {
    long mixed = word * 0x9e3779b97f4a7c15L;
    return (int) (((mixed ^ (mixed >>> 32)) * 0xd6e8feb86659fd93L) >>> hashShift);
  }
}
