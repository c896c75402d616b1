package io.lepanto.common.simd;

import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * The loops that the JIT compiler does not vectorize by itself. This class loads only if the Vector
 * API is present. A {@code count} is a multiple of {@link SimdSupport#STEP_SIZE} unless stated.
 *
 * <p>The API is a hundred times slower until it is compiled, so no kernel has a branch other than
 * its loop: one that is first taken in a query would send the kernel back to the interpreter.
 *
 * <p>A vector that a loop carries is never the receiver of an operation. The compiler does not know
 * its class, and without a clean profile it keeps the slow code for good. See
 * journal/first-query.md.
 */
final class SimdKernels {
  static final int VECTOR_BYTES = 64;
  static final int LONG_LANES = 8;

  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_512;
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_512;
  private static final VectorSpecies<Integer> HALF_INTS = IntVector.SPECIES_256;
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_512;
  private static final int INT_LANES = 16;
  private static final int[] LANE_INDEXES = IntStream.range(0, INT_LANES).toArray();

  /** For each width in bits, the source byte of each byte of eight unpacked values. */
  private static final byte[] UNPACK_SOURCES =
      createShuffles(
          Long.SIZE, (width, index) -> index / Long.BYTES * width / Byte.SIZE + index % Long.BYTES);

  /** For each width in bytes, the source byte of each byte of eight packed values. */
  private static final byte[] PACK_SOURCES =
      createShuffles(
          Long.BYTES,
          (width, index) ->
              width == 0 ? 0 : (index / width * Long.BYTES + index % width) % VECTOR_BYTES);

  /** For each width, the bit within its first byte at which each of eight values starts. */
  private static final long[] SHIFTS =
      LongStream.range(0, (Long.SIZE + 1L) * LONG_LANES)
          .map(index -> ((index / LONG_LANES) * (index % LONG_LANES)) % Byte.SIZE)
          .toArray();

  private SimdKernels() {}

  static boolean hasNativeVectors() {
    return ByteVector.SPECIES_PREFERRED.vectorByteSize() >= VECTOR_BYTES;
  }

  /** Selects the rows that are not flagged and whose value plus {@code bias} is within a limit. */
  static int selectAtMost(
      long[] values, boolean[] flags, int count, long bias, long limit, int[] rows, int[] output) {
    int outputCount = 0;
    for (int index = 0; index < count; index += INT_LANES) {
      LongVector low = LongVector.fromArray(LONGS, values, index).add(bias);
      LongVector high = LongVector.fromArray(LONGS, values, index + LONG_LANES).add(bias);
      long bits =
          (low.compare(VectorOperators.LE, limit).toLong()
                  | (high.compare(VectorOperators.LE, limit).toLong() << LONG_LANES))
              & ~VectorMask.fromArray(INTS, flags, index).toLong();
      IntVector.fromArray(INTS, rows, index)
          .compress(VectorMask.fromLong(INTS, bits))
          .intoArray(output, outputCount);
      outputCount += Long.bitCount(bits);
    }
    return outputCount;
  }

  /** Selects the flagged rows, or the others if {@code inversion} is -1 instead of 0. */
  static int selectFlagged(boolean[] flags, int count, int inversion, int[] rows, int[] output) {
    int outputCount = 0;
    for (int index = 0; index < count; index += INT_LANES) {
      long bits = (VectorMask.fromArray(INTS, flags, index).toLong() ^ inversion) & 0xffff;
      IntVector.fromArray(INTS, rows, index)
          .compress(VectorMask.fromLong(INTS, bits))
          .intoArray(output, outputCount);
      outputCount += Long.bitCount(bits);
    }
    return outputCount;
  }

  /** Selects the indexes of the negative values, or the others if {@code inversion} is -1. */
  static int selectNegative(int[] values, int count, int inversion, int[] output) {
    IntVector lanes = IntVector.fromArray(INTS, LANE_INDEXES, 0);
    int outputCount = 0;
    for (int index = 0; index < count; index += INT_LANES) {
      VectorMask<Integer> mask =
          IntVector.fromArray(INTS, values, index).lanewise(VectorOperators.XOR, inversion).lt(0);
      lanes.add(index).compress(mask).intoArray(output, outputCount);
      outputCount += mask.trueCount();
    }
    return outputCount;
  }

  /** Appends the indexes of one value at {@code output[outputCount]}; returns the new count. */
  static int selectEqual(int[] values, int count, int value, int[] output, int outputCount) {
    IntVector lanes = IntVector.fromArray(INTS, LANE_INDEXES, 0);
    for (int index = 0; index < count; index += INT_LANES) {
      VectorMask<Integer> mask = IntVector.fromArray(INTS, values, index).eq(value);
      lanes.add(index).compress(mask).intoArray(output, outputCount);
      outputCount += mask.trueCount();
    }
    return outputCount;
  }

  /** Selects the indexes at which a block has the three bits that its hash names. */
  static int selectCovered(int[] blocks, int[] hashes, int count, int[] output) {
    IntVector lanes = IntVector.fromArray(INTS, LANE_INDEXES, 0);
    int outputCount = 0;
    for (int index = 0; index < count; index += INT_LANES) {
      IntVector block = IntVector.fromArray(INTS, blocks, index);
      IntVector hash = IntVector.fromArray(INTS, hashes, index);
      VectorMask<Integer> mask =
          block
              .lanewise(VectorOperators.LSHL, hash)
              .and(block.lanewise(VectorOperators.LSHL, hash.lanewise(VectorOperators.LSHR, 5)))
              .and(block.lanewise(VectorOperators.LSHL, hash.lanewise(VectorOperators.LSHR, 10)))
              .lt(0);
      lanes.add(index).compress(mask).intoArray(output, outputCount);
      outputCount += mask.trueCount();
    }
    return outputCount;
  }

  static void convertToRanks(long[] blocks, int count, int[] offsets) {
    for (int index = 0; index < count; index += LONG_LANES) {
      LongVector block = LongVector.fromArray(LONGS, blocks, index);
      IntVector bitmap = (IntVector) block.convertShape(VectorOperators.L2I, HALF_INTS, 0);
      IntVector bits =
          bitmap.lanewise(
              VectorOperators.LSHL, IntVector.fromArray(HALF_INTS, offsets, index).not());
      bits.lanewise(VectorOperators.BIT_COUNT)
          .add(
              block
                  .lanewise(VectorOperators.LSHR, Integer.SIZE)
                  .convertShape(VectorOperators.L2I, HALF_INTS, 0)
                  .reinterpretAsInts())
          .and(bits.lanewise(VectorOperators.ASHR, Integer.SIZE - 1))
          .intoArray(offsets, index);
    }
  }

  static int combineBits(int[] values, int count) {
    IntVector bits = IntVector.zero(INTS);
    for (int index = 0; index < count; index += INT_LANES) {
      bits = IntVector.fromArray(INTS, values, index).or(bits);
    }
    return bits.reduceLanes(VectorOperators.OR);
  }

  /** Stores the minimum and the maximum of the values in {@code extremes}. */
  static void findExtremes(long[] values, int count, long[] extremes) {
    LongVector minimum = LongVector.broadcast(LONGS, Long.MAX_VALUE);
    LongVector maximum = LongVector.broadcast(LONGS, Long.MIN_VALUE);
    for (int index = 0; index < count; index += LONG_LANES) {
      LongVector next = LongVector.fromArray(LONGS, values, index);
      minimum = next.min(minimum);
      maximum = next.max(maximum);
    }
    extremes[0] = minimum.reduceLanes(VectorOperators.MIN);
    extremes[1] = maximum.reduceLanes(VectorOperators.MAX);
  }

  /** Counts the values that exceed their successor. It reads one value beyond {@code count}. */
  static int countDescents(long[] values, int count) {
    int descentCount = 0;
    for (int index = 0; index < count; index += LONG_LANES) {
      descentCount +=
          LongVector.fromArray(LONGS, values, index + 1)
              .lt(LongVector.fromArray(LONGS, values, index))
              .trueCount();
    }
    return descentCount;
  }

  static long sumValues(long[] values, int count) {
    LongVector sum = LongVector.zero(LONGS);
    for (int index = 0; index < count; index += LONG_LANES) {
      sum = LongVector.fromArray(LONGS, values, index).add(sum);
    }
    return sum.reduceLanes(VectorOperators.ADD);
  }

  static void compareValues(long[] left, long[] right, int count, int orderMask, long[] output) {
    for (int index = 0; index < count; index += LONG_LANES) {
      LongVector leftValues = LongVector.fromArray(LONGS, left, index);
      LongVector rightValues = LongVector.fromArray(LONGS, right, index);
      LongVector.broadcast(LONGS, (orderMask >> 1) & 1)
          .blend(orderMask & 1, leftValues.lt(rightValues))
          .blend((orderMask >> 2) & 1, rightValues.lt(leftValues))
          .intoArray(output, index);
    }
  }

  static void replaceFlagged(int[] values, boolean[] flags, int count, int replacement) {
    for (int index = 0; index < count; index += INT_LANES) {
      IntVector.fromArray(INTS, values, index)
          .blend(replacement, VectorMask.fromArray(INTS, flags, index))
          .intoArray(values, index);
    }
  }

  static void addReplacingFlagged(
      long[] values, boolean[] flags, int count, long replacement, long[] sums) {
    for (int index = 0; index < count; index += LONG_LANES) {
      LongVector.fromArray(LONGS, values, index)
          .blend(replacement, VectorMask.fromArray(LONGS, flags, index))
          .add(LongVector.fromArray(LONGS, sums, index))
          .intoArray(sums, index);
    }
  }

  /** Unpacks a multiple of eight values. It loads 64 bytes from the start of each eight. */
  static void unpackBits(
      byte[] data, int offset, int width, long base, int count, long[] output, int start) {
    ByteVector sourceBytes = ByteVector.fromArray(BYTES, UNPACK_SOURCES, width * VECTOR_BYTES);
    LongVector shifts = LongVector.fromArray(LONGS, SHIFTS, width * LONG_LANES);
    long mask = -1L >>> -width;
    for (int step = 0; step < count / LONG_LANES; step++) {
      sourceBytes
          .selectFrom(ByteVector.fromArray(BYTES, data, offset + step * width))
          .reinterpretAsLongs()
          .lanewise(VectorOperators.LSHR, shifts)
          .and(mask)
          .add(base)
          .intoArray(output, start + step * LONG_LANES);
    }
  }

  /** Stores 64 bytes from the start of each eight values; later stores overwrite the excess. */
  static void packBytes(long[] values, int count, long base, int width, byte[] data, int offset) {
    ByteVector sourceBytes = ByteVector.fromArray(BYTES, PACK_SOURCES, width * VECTOR_BYTES);
    for (int index = 0; index < count; index += LONG_LANES) {
      sourceBytes
          .selectFrom(LongVector.fromArray(LONGS, values, index).sub(base).reinterpretAsBytes())
          .intoArray(data, offset + index * width);
    }
  }

  /** Expands a multiple of 64 bits. */
  static void unpackFlags(byte[] data, int offset, int count, boolean[] flags, int start) {
    for (int index = 0; index < count; index += Long.SIZE) {
      long word = (long) Packing.LONG.get(data, offset + index / Byte.SIZE);
      VectorMask.fromLong(BYTES, word).intoArray(flags, start + index);
    }
  }

  /** Packs a multiple of 64 flags. */
  static void packFlags(boolean[] flags, int count, byte[] data, int offset) {
    for (int index = 0; index < count; index += Long.SIZE) {
      Packing.LONG.set(
          data, offset + index / Byte.SIZE, VectorMask.fromArray(BYTES, flags, index).toLong());
    }
  }

  private static byte[] createShuffles(int maxWidth, IntBinaryOperator sourceByWidthAndIndex) {
    byte[] sources = new byte[(maxWidth + 1) * VECTOR_BYTES];
    for (int index = 0; index < sources.length; index++) {
      sources[index] =
          (byte) sourceByWidthAndIndex.applyAsInt(index / VECTOR_BYTES, index % VECTOR_BYTES);
    }
    return sources;
  }
}
