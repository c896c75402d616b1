package io.lepanto.operator.filter;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.simd.Selections;
import io.lepanto.common.table.Partitioning;
import java.util.Arrays;
import java.util.List;

/**
 * A split-block Bloom filter of key hashes, with one piece for each node that owns hash partitions.
 *
 * <p>A block is one 64-bit word, in which a key sets one bit of each 16-bit lane. That needs a few
 * more bits for each key than a 256-bit block, but a probe in scalar code is one load and one test.
 */
final class BloomFilter {
  private final long[] blocks;

  /**
   * For each slice of each fragment, the first block of its piece in the upper half and the number
   * of blocks in the lower half. It is empty if there is only one piece.
   */
  private final long[] sliceRegions;

  private BloomFilter(long[] blocks, long[] sliceRegions) {
    this.blocks = blocks;
    this.sliceRegions = sliceRegions;
  }

  /** Returns a filter of one piece without keys. */
  static BloomFilter createEmpty(long bitCount) {
    return new BloomFilter(new long[Math.toIntExact(bitCount / Long.SIZE + 1)], new long[0]);
  }

  /** Returns a filter of one piece that passes every hash. */
  static BloomFilter createFull() {
    return new BloomFilter(new long[] {-1}, new long[0]);
  }

  /** Concatenates filters of one piece each; see {@link RuntimeFilter#combinePieces}. */
  static BloomFilter concatenatePieces(List<BloomFilter> pieces, int[] sliceOwners) {
    long[] blocks =
        new long[pieces.stream().mapToInt(piece -> piece.blocks.length).reduce(0, Math::addExact)];
    long[] regions = new long[pieces.size()];
    int offset = 0;
    for (int index = 0; index < pieces.size(); index++) {
      long[] pieceBlocks = pieces.get(index).blocks;
      System.arraycopy(pieceBlocks, 0, blocks, offset, pieceBlocks.length);
      regions[index] = ((long) offset << Integer.SIZE) | pieceBlocks.length;
      offset += pieceBlocks.length;
    }
    return new BloomFilter(
        blocks, Arrays.stream(sliceOwners).mapToLong(owner -> regions[owner]).toArray());
  }

  static BloomFilter read(BinaryReader reader) {
    return new BloomFilter(reader.readLongArray(), reader.readLongArray());
  }

  void write(BinaryWriter writer) {
    writer.writeLongArray(blocks);
    writer.writeLongArray(sliceRegions);
  }

  /** Adds {@code hashes[0, count)} to a filter of one piece. */
  void addHashes(long[] hashes, int count) {
    for (int index = 0; index < count; index++) {
      blocks[computeBlockIndex(hashes[index], blocks.length)] |= computeMask(hashes[index]);
    }
  }

  /**
   * Stores the indexes of the {@code hashes[0, count)} that may be present, and returns their
   * number. It overwrites the hashes.
   */
  int selectHashes(long[] hashes, int count, int[] selection) {
    // The passes are separate so that they vectorize, or else overlap their cache misses.
    computeBlockIndexes(hashes, count, selection);
    for (int index = 0; index < count; index++) {
      hashes[index] = computeMask(hashes[index]);
    }
    for (int index = 0; index < count; index++) {
      hashes[index] &= ~blocks[selection[index]];
    }
    for (int index = 0; index < count; index++) {
      selection[index] = (int) (((hashes[index] - 1) & ~hashes[index]) >>> Integer.SIZE);
    }
    return Selections.selectNegative(selection, count, selection);
  }

  private void computeBlockIndexes(long[] hashes, int count, int[] blockIndexes) {
    int fragmentCount = sliceRegions.length / Partitioning.SLICE_COUNT;
    if (fragmentCount == 0) {
      int blockCount = blocks.length;
      for (int index = 0; index < count; index++) {
        blockIndexes[index] = computeBlockIndex(hashes[index], blockCount);
      }
      return;
    }
    for (int index = 0; index < count; index++) {
      long hash = hashes[index];
      int fragment = Partitioning.getFragment(hash, fragmentCount);
      long region = sliceRegions[fragment * Partitioning.SLICE_COUNT + Partitioning.getSlice(hash)];
      blockIndexes[index] = (int) (region >>> Integer.SIZE) + computeBlockIndex(hash, (int) region);
    }
  }

  /** Uses bits 16 to 47 of the hash, above those of the mask and below those of the fragment. */
  private static int computeBlockIndex(long hash, int blockCount) {
    return (int) ((((hash >>> 16) & 0xffffffffL) * blockCount) >>> 32);
  }

  private static long computeMask(long hash) {
    return (1L << (hash & 15))
        | (1L << 16 << ((hash >>> 4) & 15))
        | (1L << 32 << ((hash >>> 8) & 15))
        | (1L << 48 << ((hash >>> 12) & 15));
  }
}
