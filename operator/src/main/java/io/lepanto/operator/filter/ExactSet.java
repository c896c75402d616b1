package io.lepanto.operator.filter;

import io.lepanto.common.simd.ArrayKernels;
import io.lepanto.common.simd.Selections;
import io.lepanto.operator.Batches;
import io.lepanto.operator.hash.WordIndex;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of words. A small Bloom filter, in which a word sets three bits of one int,
 * rejects most absent words with one load, and a hash table decides about the rest. A sorted batch
 * whose range has few of the words needs neither: those words are searched in the batch.
 */
final class ExactSet {
  /** Lets at most 1% of absent words pass. */
  private static final int MIN_BITS_PER_WORD = 24;

  /** One binary search in a batch costs about as much as hashing this many of its rows. */
  private static final int SEARCH_COST = 24;

  private final WordIndex index;
  private final int[] blocks;
  private final int hashShift;
  private final long[] allWords;

  /** Null until a sorted batch needs it. */
  private volatile long @Nullable [] sortedWords;

  /** The working arrays of one thread. */
  static final class Scratch {
    private final WordIndex.Scratch indexScratch = new WordIndex.Scratch();
    private int[] hashes = new int[0];
    private long[] candidates = new long[0];
    private int[] ids = new int[0];
  }

  /** The {@code words} may repeat. */
  ExactSet(long[] words) {
    allWords = words;
    int count = words.length;
    int[] hashes = new int[count];
    index = new WordIndex(count);
    index.findOrAddIds(words, null, count, hashes, new int[count], new WordIndex.Scratch());
    hashShift =
        Integer.numberOfLeadingZeros(Math.max(count, 64) * MIN_BITS_PER_WORD / Integer.SIZE);
    blocks = new int[1 << -hashShift];
    WordIndex.computeHashes(words, count, hashes);
    for (int hash : hashes) {
      blocks[hash >>> hashShift] |= Selections.computeBlockMask(hash);
    }
  }

  /** Stores the indexes of the {@code words[0, count)} that are present; returns their number. */
  int selectWords(long[] words, int count, int[] selection, Scratch scratch) {
    if (count > SEARCH_COST && ArrayKernels.isSorted(words, count)) {
      long[] members = getSortedWords();
      int start = countBelow(members, members.length, words[0]);
      int limit = start + count / SEARCH_COST;
      if (limit >= members.length || members[limit] > words[count - 1]) {
        return searchMembers(members, start, words, count, selection);
      }
    }
    scratch.hashes = Batches.ensureLength(scratch.hashes, count);
    WordIndex.computeHashes(words, count, scratch.hashes);
    loadBlocks(scratch.hashes, count, selection);
    int candidateCount = Selections.selectCovered(selection, scratch.hashes, count, selection);
    scratch.candidates = Batches.ensureLength(scratch.candidates, candidateCount);
    scratch.ids = Batches.ensureLength(scratch.ids, candidateCount);
    Batches.gatherLongs(words, selection, candidateCount, scratch.candidates);
    index.findIds(scratch.candidates, candidateCount, scratch.ids, scratch.indexScratch);
    int presentCount = Selections.selectNonNegative(scratch.ids, candidateCount, scratch.ids);
    Batches.gatherInts(selection, scratch.ids, presentCount, selection);
    return presentCount;
  }

  private long[] getSortedWords() {
    long[] sorted = sortedWords;
    if (sorted == null) {
      sorted = allWords.clone();
      Arrays.sort(sorted);
      sortedWords = sorted;
    }
    return sorted;
  }

  private static int searchMembers(
      long[] members, int start, long[] words, int count, int[] selection) {
    int selectedCount = 0;
    int row = 0;
    for (int index = start; index < members.length && members[index] <= words[count - 1]; index++) {
      for (row = Math.max(row, countBelow(words, count, members[index]));
          row < count && words[row] == members[index];
          row++) {
        selection[selectedCount++] = row;
      }
    }
    return selectedCount;
  }

  /** Returns how many of the ascending {@code values[0, count)} are below {@code bound}. */
  private static int countBelow(long[] values, int count, long bound) {
    int start = 0;
    for (int length = count; length > 0; length >>>= 1) {
      start += values[start + (length - 1) / 2] < bound ? (length + 1) >>> 1 : 0;
    }
    return start;
  }

  private void loadBlocks(int[] hashes, int count, int[] loadedBlocks) {
    // The mask changes no index, but spares the bounds check.
    for (int row = 0, shift = hashShift; row < count; row++) {
      loadedBlocks[row] = blocks[(hashes[row] >>> shift) & (blocks.length - 1)];
    }
  }
}
