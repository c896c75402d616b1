package io.lepanto.execution.operator.filter;

import io.lepanto.execution.operator.Batches;
import io.lepanto.execution.operator.hash.WordIndex;

/**
 * An immutable set of words. A sparse bitmap with one bit for each word rejects most absent words
 * with one multiplication and one load, and a hash table decides about the rest.
 */
final class ExactSet {
  private static final int MIN_BITS_PER_WORD = 48;
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final WordIndex index;
  private final long[] bitmap;
  private final int hashShift;

  /** The working arrays of one thread. */
  static final class Scratch {
    private final WordIndex.Scratch indexScratch = new WordIndex.Scratch();
    private long[] candidates = new long[0];
    private int[] ids = new int[0];
  }

  /** The {@code words} may repeat. */
  ExactSet(long[] words) {
    int count = words.length;
    index = new WordIndex(count);
    index.findOrAddIds(words, null, count, new int[count], new int[count], new WordIndex.Scratch());
    hashShift = Long.numberOfLeadingZeros(Math.max(count, 64L) * MIN_BITS_PER_WORD);
    bitmap = new long[(int) (-1L >>> hashShift >>> 6) + 1];
    for (long word : words) {
      long bit = (word * MULTIPLIER) >>> hashShift;
      bitmap[(int) (bit >>> 6)] |= 1L << bit;
    }
  }

  /** Stores the indexes of the {@code words[0, count)} that are present; returns their number. */
  int selectWords(long[] words, int count, int[] selection, Scratch scratch) {
    int candidateCount = selectCandidates(words, count, selection);
    scratch.candidates = Batches.ensureLength(scratch.candidates, candidateCount);
    scratch.ids = Batches.ensureLength(scratch.ids, candidateCount);
    Batches.gatherLongs(words, selection, candidateCount, scratch.candidates);
    index.findIds(scratch.candidates, candidateCount, scratch.ids, scratch.indexScratch);
    int presentCount = Batches.selectNonNegative(scratch.ids, candidateCount, scratch.ids);
    Batches.gatherInts(selection, scratch.ids, presentCount, selection);
    return presentCount;
  }

  private int selectCandidates(long[] words, int count, int[] selection) {
    int candidateCount = 0;
    // The mask changes no index, but spares the bounds check.
    int indexMask = bitmap.length - 1;
    for (int row = 0; row < count; row++) {
      long bit = (words[row] * MULTIPLIER) >>> hashShift;
      if ((bitmap[(int) (bit >>> 6) & indexMask] >>> bit & 1) != 0) {
        selection[candidateCount++] = row;
      }
    }
    return candidateCount;
  }
}
