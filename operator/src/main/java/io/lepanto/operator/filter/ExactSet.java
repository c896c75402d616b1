package io.lepanto.operator.filter;

import io.lepanto.common.simd.Selections;
import io.lepanto.operator.Batches;
import io.lepanto.operator.hash.WordIndex;

/**
 * An immutable set of words. A small Bloom filter, in which a word sets three bits of one int,
 * rejects most absent words with one load, and a hash table decides about the rest.
 */
final class ExactSet {
  /** Lets at most 1% of absent words pass. */
  private static final int MIN_BITS_PER_WORD = 24;

  private final WordIndex index;
  private final int[] blocks;
  private final int hashShift;

  /** The working arrays of one thread. */
  static final class Scratch {
    private final WordIndex.Scratch indexScratch = new WordIndex.Scratch();
    private int[] hashes = new int[0];
    private long[] candidates = new long[0];
    private int[] ids = new int[0];
  }

  /** The {@code words} may repeat. */
  ExactSet(long[] words) {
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

  private void loadBlocks(int[] hashes, int count, int[] loadedBlocks) {
    // The mask changes no index, but spares the bounds check.
    for (int row = 0, shift = hashShift; row < count; row++) {
      loadedBlocks[row] = blocks[(hashes[row] >>> shift) & (blocks.length - 1)];
    }
  }
}
