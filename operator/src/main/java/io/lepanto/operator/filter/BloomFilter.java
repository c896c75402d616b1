package io.lepanto.operator.filter;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.simd.Selections;
import io.lepanto.common.table.Partitioning;
import io.lepanto.operator.Batches;
import java.util.Arrays;
import java.util.List;

/**
 * A split-block Bloom filter of key hashes, with one piece for each node that owns hash partitions.
 *
 * <p>A block is one int, in which a key sets three bits. That needs a few more bits for each key
 * than a 256-bit block, but a probe is one load and a vectorized test.
 */
final class BloomFilter {
  private final int[] blocks;

  /**
   * For each slice of each fragment, the first block of its piece in the upper half and the number
   * of blocks in the lower half. It is empty if there is only one piece.
   */
  private final long[] sliceRegions;

  private BloomFilter(int[] blocks, long[] sliceRegions) {
    this.blocks = blocks;
    this.sliceRegions = sliceRegions;
  }

  /** Returns a filter of one piece without keys. */
  static BloomFilter createEmpty(long bitCount) {
    return new BloomFilter(new int[Math.toIntExact(bitCount / Integer.SIZE + 1)], new long[0]);
  }

  /** Returns a filter of one piece that passes every hash. */
  static BloomFilter createFull() {
    return new BloomFilter(new int[] {-1}, new long[0]);
  }

  /** Concatenates filters of one piece each; see {@link RuntimeFilter#combinePieces}. */
  static BloomFilter concatenatePieces(List<BloomFilter> pieces, int[] sliceOwners) {
    int[] blocks =
        new int[pieces.stream().mapToInt(piece -> piece.blocks.length).reduce(0, Math::addExact)];
    long[] regions = new long[pieces.size()];
    int offset = 0;
    for (int index = 0; index < pieces.size(); index++) {
      int[] pieceBlocks = pieces.get(index).blocks;
      System.arraycopy(pieceBlocks, 0, blocks, offset, pieceBlocks.length);
      regions[index] = ((long) offset << Integer.SIZE) | pieceBlocks.length;
      offset += pieceBlocks.length;
    }
    return new BloomFilter(
        blocks, Arrays.stream(sliceOwners).mapToLong(owner -> regions[owner]).toArray());
  }

  static BloomFilter read(BinaryReader reader) {
    int[] blocks = new int[reader.readVarInt()];
    for (int index = 0; index < blocks.length; index++) {
      blocks[index] = reader.readInt();
    }
    return new BloomFilter(blocks, reader.readLongArray());
  }

  void write(BinaryWriter writer) {
    writer.writeVarInt(blocks.length);
    for (int block : blocks) {
      writer.writeInt(block);
    }
    writer.writeLongArray(sliceRegions);
  }

  /** Adds {@code hashes[0, count)} to a filter of one piece. */
  void addHashes(long[] hashes, int count) {
    for (int index = 0; index < count; index++) {
      blocks[computeBlockIndex(hashes[index], blocks.length)] |=
          Selections.computeBlockMask((int) hashes[index]);
    }
  }

  /**
   * Stores the indexes of the {@code hashes[0, count)} that may be present, and returns their
   * number.
   *
   * @param lowHashes a working array of {@code count} elements
   */
  int selectHashes(long[] hashes, int count, int[] selection, int[] lowHashes) {
    // The passes are separate so that they vectorize, or else overlap their cache misses.
    computeBlockIndexes(hashes, count, selection);
    Batches.gatherInts(blocks, selection, count, selection);
    for (int index = 0; index < count; index++) {
      lowHashes[index] = (int) hashes[index];
    }
    return Selections.selectCovered(selection, lowHashes, count, selection);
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
      blockIndexes[index] =
          Partitioning.getFragment(hashes[index], fragmentCount) * Partitioning.SLICE_COUNT
              + Partitioning.getSlice(hashes[index]);
    }
    for (int index = 0; index < count; index++) {
      long region = sliceRegions[blockIndexes[index]];
      blockIndexes[index] =
          (int) (region >>> Integer.SIZE) + computeBlockIndex(hashes[index], (int) region);
    }
  }

  /** Uses bits 16 to 47 of the hash, above those of the mask and below those of the fragment. */
  private static int computeBlockIndex(long hash, int blockCount) {
    return (int) ((((hash >>> 16) & 0xffffffffL) * blockCount) >>> 32);
  }
}
