package io.lepanto.storage.table;

import io.lepanto.common.type.ByteString;
import io.lepanto.storage.KeyRange;
import io.lepanto.storage.segment.Segment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * An ordered map from the keys of one memtable slice to their newest rows: a two-level tree of
 * primitive arrays. Searches compare {@link Segment#computeKeyWord key words}, and read whole keys
 * only on ties. One thread writes, by replacing leaves with modified copies, so any number of
 * threads may read without locks.
 */
final class KeyIndex {
  static final int NO_ROW = -1;

  private static final int LEAF_CAPACITY = 32;
  private static final int SPARE_ENTRY_COUNT = 8;
  private static final int INITIAL_KEY_CAPACITY = 8;
  private static final VarHandle LEAVES = MethodHandles.arrayElementVarHandle(Leaf[].class);

  private final ByteArena keys = new ByteArena();

  /** The range of each row's key. A row is stored here before any leaf refers to it. */
  private volatile long[] keyRanges = new long[0];

  /**
   * The greatest word of any key. A search above it, as for an ascending key, reads nothing else.
   */
  private long maximumWord = Long.MIN_VALUE;

  private volatile Root root = new Root(Leaf.EMPTY, new Leaf[] {Leaf.EMPTY});

  /**
   * Entries in key order. The first {@code size} elements of the arrays never change, so a leaf
   * that only adds a last entry shares them.
   */
  private record Leaf(long[] words, int[] rows, int size) {
    static final Leaf EMPTY = new Leaf(new long[0], new int[0], 0);

    Leaf copyRange(int from, int to) {
      return new Leaf(
          Arrays.copyOfRange(words, from, to), Arrays.copyOfRange(rows, from, to), to - from);
    }

    Leaf insertEntry(int position, long word, int row) {
      long[] newWords = words;
      int[] newRows = rows;
      if (position < size || size == rows.length) {
        newWords = Arrays.copyOf(words, size + SPARE_ENTRY_COUNT);
        newRows = Arrays.copyOf(rows, size + SPARE_ENTRY_COUNT);
        System.arraycopy(words, position, newWords, position + 1, size - position);
        System.arraycopy(rows, position, newRows, position + 1, size - position);
      }
      newWords[position] = word;
      newRows[position] = row;
      return new Leaf(newWords, newRows, size + 1);
    }
  }

  /** The leaves, and in {@code separators} the first key of each leaf but the first. */
  private record Root(Leaf separators, Leaf[] leaves) {
    Leaf getLeaf(int leafIndex) {
      return (Leaf) LEAVES.getAcquire(leaves, leafIndex);
    }
  }

  /** A position in key order. It sees at least the keys that were present at its creation. */
  final class Cursor {
    private final Root tree = root;
    private int leafIndex;
    private Leaf leaf;
    private int position;

    private Cursor(ByteString key) {
      long word = Segment.computeKeyWord(key);
      leafIndex = findLeaf(tree, word, key);
      leaf = tree.getLeaf(leafIndex);
      int found = searchLeaf(leaf, word, key);
      position = (found < 0 ? ~found : found) - 1;
    }

    /** Moves to the first or next entry, and returns false if there is none. */
    boolean advance() {
      position++;
      if (position >= leaf.size() && leafIndex + 1 < tree.leaves().length) {
        leaf = tree.getLeaf(++leafIndex);
        position = 0;
      }
      return position < leaf.size();
    }

    /** Moves to the previous entry, and returns false if there is none. */
    boolean retreat() {
      position--;
      if (position < 0 && leafIndex > 0) {
        leaf = tree.getLeaf(--leafIndex);
        position = leaf.size() - 1;
      }
      return position >= 0;
    }

    int getRow() {
      return leaf.rows()[position];
    }

    ByteString getKey() {
      return keys.copyRange(keyRanges[getRow()]);
    }

    boolean isBefore(ByteString key) {
      return keys.compareRange(keyRanges[getRow()], key) < 0;
    }
  }

  /** Returns a cursor that is just before the first key at or after {@code key}. */
  Cursor seekKey(ByteString key) {
    return new Cursor(key);
  }

  /** Returns a cursor that is just after the last key below the end of {@code range}. */
  Cursor seekEnd(KeyRange range) {
    Cursor cursor = new Cursor(range.high());
    if (range.endsInSlice()) {
      cursor.position++;
    } else {
      cursor.leafIndex = cursor.tree.leaves().length - 1;
      cursor.leaf = cursor.tree.getLeaf(cursor.leafIndex);
      cursor.position = cursor.leaf.size();
    }
    return cursor;
  }

  long getMaximumWord() {
    return maximumWord;
  }

  /** Returns the newest row of {@code key}, or {@link #NO_ROW}. */
  int findRow(ByteString key) {
    long word = Segment.computeKeyWord(key);
    if (word > maximumWord) {
      return NO_ROW;
    }
    Root tree = root;
    Leaf leaf = tree.getLeaf(findLeaf(tree, word, key));
    int position = searchLeaf(leaf, word, key);
    return position < 0 ? NO_ROW : leaf.rows()[position];
  }

  /**
   * Makes {@code row}, which is one above the last, the newest of {@code key}.
   *
   * @param previousRows receives the key's previous row at index {@code row}, before any reader can
   *     find {@code row}
   */
  void putRow(ByteString key, int row, int[] previousRows) {
    long[] ranges = keyRanges;
    if (row == ranges.length) {
      ranges = Arrays.copyOf(ranges, Math.max(INITIAL_KEY_CAPACITY, row + row / 2));
      keyRanges = ranges;
    }
    ranges[row] = keys.appendBytes(key.getBytes(), 0, key.getLength());
    Root tree = root;
    long word = Segment.computeKeyWord(key);
    boolean isLast = word > maximumWord;
    maximumWord = Math.max(maximumWord, word);
    int leafIndex = isLast ? tree.leaves().length - 1 : findLeaf(tree, word, key);
    Leaf leaf = tree.getLeaf(leafIndex);
    int position = isLast ? ~leaf.size() : searchLeaf(leaf, word, key);
    previousRows[row] = position < 0 ? NO_ROW : leaf.rows()[position];
    if (position < 0) {
      leaf = leaf.insertEntry(~position, word, row);
    } else {
      leaf = new Leaf(leaf.words(), leaf.rows().clone(), leaf.size());
      leaf.rows()[position] = row;
    }
    if (leaf.size() <= Math.max(LEAF_CAPACITY, tree.leaves().length / 4)) {
      LEAVES.setRelease(tree.leaves(), leafIndex, leaf);
    } else {
      root = splitLeaf(tree, leafIndex, leaf);
    }
  }

  /** A split copies the root, which is why leaves grow with it: both stay near the square root. */
  private static Root splitLeaf(Root tree, int leafIndex, Leaf leaf) {
    int middle = leaf.size() / 2;
    Leaf[] leaves = Arrays.copyOf(tree.leaves(), tree.leaves().length + 1);
    System.arraycopy(leaves, leafIndex, leaves, leafIndex + 1, tree.leaves().length - leafIndex);
    leaves[leafIndex] = leaf.copyRange(0, middle);
    leaves[leafIndex + 1] = leaf.copyRange(middle, leaf.size());
    return new Root(
        tree.separators().insertEntry(leafIndex, leaf.words()[middle], leaf.rows()[middle]),
        leaves);
  }

  private int findLeaf(Root tree, long word, ByteString key) {
    int position = searchLeaf(tree.separators(), word, key);
    return position < 0 ? ~position : position + 1;
  }

  /** Searches as {@link Arrays#binarySearch} does, trying the end first since keys often ascend. */
  private int searchLeaf(Leaf leaf, long word, ByteString key) {
    int low = 0;
    int high = leaf.size() - 1;
    for (int probe = high; low <= high; probe = (low + high) >>> 1) {
      long probedWord = leaf.words()[probe];
      int order =
          probedWord == word
              ? keys.compareRange(keyRanges[leaf.rows()[probe]], key)
              : Long.compare(probedWord, word);
      if (order == 0) {
        return probe;
      } else if (order < 0) {
        low = probe + 1;
      } else {
        high = probe - 1;
      }
    }
    return ~low;
  }
}
