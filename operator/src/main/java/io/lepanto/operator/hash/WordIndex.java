package io.lepanto.operator.hash;

import io.lepanto.common.simd.ArrayKernels;
import io.lepanto.common.simd.Selections;
import io.lepanto.operator.Batches;
import io.lepanto.operator.OperatorContext;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * A linear-probing hash table from 64-bit words to ids, which joins, aggregations and filters
 * share. A word is either a whole key or the hash of one.
 *
 * <p>The upper bits of a word's 32-bit hash are its first slot. The other bits are a tag that the
 * slot stores above the id, so a lookup reads a stored word only when it almost certainly matches.
 * Lookups work on batches, in passes that have one random access each, so that cache misses
 * overlap. They may run concurrently, each with its own {@link Scratch}.
 */
public final class WordIndex {
  /** The id of an absent word. */
  public static final int ABSENT = -1;

  /** A table of up to this many slots is at most a quarter full, and a larger one half full. */
  private static final int MAX_SPARSE_SLOT_COUNT = 1 << 17;

  /** The number of words that a task of {@link #createChained} hashes at once. */
  private static final int LINK_BATCH_SIZE = 2048;

  /** Zero if empty, and otherwise a tag above {@code slotBits} bits with an id plus one. */
  private int[] slots;

  /** The binary logarithm of the number of slots. */
  private int slotBits;

  /** The word of each id, at the id plus one, so that an empty slot needs no branch. */
  private long[] words;

  private int size;

  /** An id without a word, which stands for NULL. */
  private int nullId = ABSENT;

  /** The working arrays of one thread. */
  public static final class Scratch {
    /** For each row, its hash, in whose upper bits a lookup leaves the slot at which it ended. */
    private int[] positions = new int[0];

    private int[] pendingRows = new int[0];
    private long[] foundWords = new long[0];
  }

  /** Creates an index that holds {@code capacity} ids without growing. */
  public WordIndex(int capacity) {
    slotBits = computeSlotBits(capacity);
    slots = new int[1 << slotBits];
    words = new long[capacity + 1];
  }

  /**
   * Creates an index that maps each of {@code keys[0, count)} to a row that has it, and links the
   * other rows with that word into a chain. It then supports only lookups.
   *
   * <p>Each of {@code regionCount} tasks fills its own range of slots, so none needs an atomic
   * operation.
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
          int[] hashes = new int[Math.min(count, LINK_BATCH_SIZE)];
          long[] batchKeys = new long[hashes.length];
          int[] offsets = new int[hashes.length];
          int[] entries = new int[hashes.length];
          for (int start = 0; start < count; start += LINK_BATCH_SIZE) {
            context.checkpoint();
            int batchSize = Math.min(count - start, LINK_BATCH_SIZE);
            System.arraycopy(keys, start, batchKeys, 0, batchSize);
            computeHashes(batchKeys, batchSize, hashes);
            int selectedCount = index.selectRegion(hashes, batchSize, startSlot, endSlot, offsets);
            Batches.gatherInts(hashes, offsets, selectedCount, hashes);
            // The entries may be stale when their row is linked, but loading them fills the cache.
            index.loadFirstSlots(hashes, selectedCount, entries);
            for (int selected = 0; selected < selectedCount; selected++) {
              int row = start + offsets[selected];
              if ((isSkipped == null || !isSkipped[row])
                  && !index.linkRow(row, hashes[selected], endSlot, nextRows)) {
                deferredRows.add(row);
              }
            }
          }
        });
    for (int row : deferredRows) {
      int hash = computeHash(keys[row]);
      index.storeLink(row, hash, index.findSlot(keys[row], hash), nextRows);
    }
    return index;
  }

  /** Returns an upper bound of {@link #getRetainedBytes} for a large, fixed {@code capacity}. */
  public static long estimateBytes(long capacity) {
    return capacity * (Long.BYTES + 4L * Integer.BYTES);
  }

  public long getRetainedBytes() {
    return (long) Integer.BYTES * slots.length + (long) Long.BYTES * words.length;
  }

  /** Returns the number of ids. */
  public int getSize() {
    return size;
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
    scratch.positions = Batches.ensureLength(scratch.positions, count);
    scratch.pendingRows = Batches.ensureLength(scratch.pendingRows, count);
    computeHashes(keys, count, scratch.positions);
    loadFirstSlots(scratch.positions, count, ids);
    int pendingCount = selectOtherTags(scratch.positions, count, ids, scratch.pendingRows);
    while (pendingCount > 0) {
      pendingCount = loadNextSlots(scratch.positions, pendingCount, ids, scratch.pendingRows);
    }
    scratch.foundWords = Batches.ensureLength(scratch.foundWords, count);
    loadWords(ids, count, scratch.foundWords);
    verifyWords(keys, scratch.positions, scratch.foundWords, count, ids);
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
      ArrayKernels.replaceFlagged(ids, nulls, count, nullId);
    }
    if (!ArrayKernels.hasNegative(ids, count)) {
      return 0;
    }
    int absentCount = Selections.selectNegative(ids, count, addedRows);
    if (ensureCapacity(size + absentCount)) {
      computeHashes(keys, count, scratch.positions);
    }
    return addWords(keys, absentCount, ids, addedRows, scratch.positions);
  }

  private void loadFirstSlots(int[] positions, int count, int[] entries) {
    // The mask changes no index, but spares the bounds check.
    for (int row = 0, shift = -slotBits; row < count; row++) {
      entries[row] = slots[(positions[row] >>> shift) & (slots.length - 1)];
    }
  }

  private int selectOtherTags(int[] positions, int count, int[] entries, int[] pendingRows) {
    for (int row = 0, bits = slotBits; row < count; row++) {
      pendingRows[row] = testOtherTag(entries[row], positions[row], bits);
    }
    return Selections.selectNegative(pendingRows, count, pendingRows);
  }

  private int loadNextSlots(int[] positions, int count, int[] entries, int[] pendingRows) {
    int bits = slotBits;
    int pendingCount = 0;
    // The slot usually shares a cache line with the one before it.
    for (int index = 0; index < count; index++) {
      int row = pendingRows[index];
      int position = positions[row] + (1 << -bits);
      int entry = slots[position >>> -bits];
      positions[row] = position;
      entries[row] = entry;
      pendingRows[pendingCount] = row;
      pendingCount += testOtherTag(entry, position, bits) >>> 31;
    }
    return pendingCount;
  }

  /** Returns a negative value if {@code entry} is occupied and lacks the tag of its position. */
  private static int testOtherTag(int entry, int position, int slotBits) {
    int tagDifference = (entry ^ (position << slotBits)) >>> slotBits;
    return -tagDifference & -(entry & ((1 << slotBits) - 1));
  }

  /** Turns entries into ids, and loads the word of each. */
  private void loadWords(int[] entries, int count, long[] foundWords) {
    int idMask = slots.length - 1;
    for (int row = 0; row < count; row++) {
      entries[row] = (entries[row] & idMask) - 1;
    }
    for (int row = 0; row < count; row++) {
      foundWords[row] = words[entries[row] + 1];
    }
  }

  /** Continues the rare lookups that stopped at the tag of another word. */
  private void verifyWords(long[] keys, int[] positions, long[] foundWords, int count, int[] ids) {
    for (int row = 0; row < count; row++) {
      foundWords[row] = ((foundWords[row] ^ keys[row]) & (~ids[row] >> 31));
    }
    if (ArrayKernels.areAllZero(foundWords, count)) {
      return;
    }
    for (int row = 0; row < count; row++) {
      if (foundWords[row] != 0) {
        ids[row] = (slots[findSlot(keys[row], positions[row])] & (slots.length - 1)) - 1;
      }
    }
  }

  /** Returns the first slot from {@code position} on that is empty or has {@code word}. */
  private int findSlot(long word, int position) {
    int slotIndex = position >>> -slotBits;
    while (isOtherWord(slots[slotIndex], word, position)) {
      slotIndex = (slotIndex + 1) & (slots.length - 1);
    }
    return slotIndex;
  }

  private boolean isOtherWord(int entry, long word, int position) {
    return entry != 0
        && ((entry ^ (position << slotBits)) >>> slotBits != 0
            || words[entry & (slots.length - 1)] != word);
  }

  private int addWords(long[] keys, int absentCount, int[] ids, int[] rows, int[] positions) {
    int addedCount = 0;
    for (int index = 0; index < absentCount; index++) {
      int row = rows[index];
      // The lookup ended at an empty slot, which is usually empty still.
      int slotIndex = positions[row] >>> -slotBits;
      if (slots[slotIndex] != 0) {
        slotIndex = findSlot(keys[row], positions[row]);
      }
      int wordIndex = slots[slotIndex] & (slots.length - 1);
      if (wordIndex == 0) {
        wordIndex = size + addedCount + 1;
        slots[slotIndex] = (positions[row] << slotBits) | wordIndex;
        words[wordIndex] = keys[row];
        rows[addedCount++] = row;
      }
      ids[row] = wordIndex - 1;
    }
    size += addedCount;
    return addedCount;
  }

  /** Stores the indexes of the hashes whose first slot is in a range; returns their number. */
  private int selectRegion(int[] hashes, int count, int startSlot, int endSlot, int[] selection) {
    for (int index = 0, shift = -slotBits; index < count; index++) {
      int slotIndex = hashes[index] >>> shift;
      selection[index] = ~(slotIndex - startSlot) & (slotIndex - endSlot);
    }
    return Selections.selectNegative(selection, count, selection);
  }

  /** Makes {@code row} the head of its chain; returns false if that needs a slot past the end. */
  private boolean linkRow(int row, int hash, int endSlot, int[] nextRows) {
    for (int slotIndex = hash >>> -slotBits; slotIndex < endSlot; slotIndex++) {
      if (!isOtherWord(slots[slotIndex], words[row + 1], hash)) {
        storeLink(row, hash, slotIndex, nextRows);
        return true;
      }
    }
    return false;
  }

  private void storeLink(int row, int hash, int slotIndex, int[] nextRows) {
    // Tasks share the cache lines of nextRows, so unique keys leave them unwritten.
    if (slots[slotIndex] != 0) {
      nextRows[row] = (slots[slotIndex] & (slots.length - 1)) - 1;
    }
    slots[slotIndex] = (hash << slotBits) | (row + 1);
  }

  /** Returns whether the slots were rebuilt. */
  private boolean ensureCapacity(int capacity) {
    if (capacity >= words.length) {
      words = Arrays.copyOf(words, Math.max(capacity + 1, 2 * words.length));
    }
    if (computeSlotBits(capacity) <= slotBits) {
      return false;
    }
    slotBits = computeSlotBits(capacity);
    slots = new int[1 << slotBits];
    for (int id = 0; id < size; id++) {
      if (id != nullId) {
        int hash = computeHash(words[id + 1]);
        int slotIndex = hash >>> -slotBits;
        while (slots[slotIndex] != 0) {
          slotIndex = (slotIndex + 1) & (slots.length - 1);
        }
        slots[slotIndex] = (hash << slotBits) | (id + 1);
      }
    }
    return true;
  }

  private static int computeSlotBits(int capacity) {
    int halfFullBits = Integer.SIZE + 1 - Integer.numberOfLeadingZeros(Math.max(capacity, 16) - 1);
    return 1 << halfFullBits < MAX_SPARSE_SLOT_COUNT ? halfFullBits + 1 : halfFullBits;
  }

  /** Stores a 32-bit hash of each word. With equal indexes in both arrays, the loop vectorizes. */
  public static void computeHashes(long[] keys, int count, int[] hashes) {
    for (int index = 0; index < count; index++) {
      hashes[index] = computeHash(keys[index]);
    }
  }

  /** One multiplication would cluster strided keys and bit masks, so there are two. */
  public static int computeHash(long word) {
    long mixed = word * 0x9e3779b97f4a7c15L;
    return (int) (((mixed ^ (mixed >>> 32)) * 0xd6e8feb86659fd93L) >>> 32);
  }
}
