package io.lepanto.storage.encoding;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Decoding loops that produce eight values for each 512-bit instruction sequence. This class loads
 * only if {@link SimdSupport#IS_ENABLED}. Each kernel decodes a prefix, whose length it returns,
 * and the caller's scalar loop decodes the rest.
 */
final class SimdKernels {
  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_512;
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_512;
  private static final int LANE_COUNT = 8;
  private static final int VECTOR_BYTES = LANE_COUNT * Long.BYTES;

  /** For each width, the source byte of each byte of eight unpacked values. */
  private static final byte[] SOURCE_BYTES = createSourceBytes();

  /** For each width, the bit within its first byte at which each of eight values starts. */
  private static final long[] SHIFTS =
      LongStream.range(0, (Long.SIZE + 1L) * LANE_COUNT)
          .map(index -> ((index / LANE_COUNT) * (index % LANE_COUNT)) % Byte.SIZE)
          .toArray();

  /** For each byte of a run bitmap, the run of each of its rows, counted from the first row's. */
  private static final long[] RUN_OFFSETS =
      IntStream.range(0, 256 * LANE_COUNT)
          .mapToLong(
              index -> Integer.bitCount((index / LANE_COUNT) & ((2 << (index % LANE_COUNT)) - 2)))
          .toArray();

  private SimdKernels() {}

  static boolean hasNativeVectors() {
    return ByteVector.SPECIES_PREFERRED.vectorByteSize() >= VECTOR_BYTES;
  }

  /** Unpacks values of 1 to 57 or 64 bits that start at {@code data[offset]}. */
  static int unpackValues(
      byte[] data, int offset, int width, long base, int count, long[] output, int start) {
    ByteVector sourceBytes = ByteVector.fromArray(BYTES, SOURCE_BYTES, width * VECTOR_BYTES);
    LongVector shifts = LongVector.fromArray(LONGS, SHIFTS, width * LANE_COUNT);
    long mask = -1L >>> -width;
    int stepCount =
        Math.clamp((data.length - offset - VECTOR_BYTES) / width, 0, count / LANE_COUNT);
    for (int step = 0; step < stepCount; step++) {
      sourceBytes
          .selectFrom(ByteVector.fromArray(BYTES, data, offset + step * width))
          .reinterpretAsLongs()
          .lanewise(VectorOperators.LSHR, shifts)
          .and(mask)
          .add(base)
          .intoArray(output, start + step * LANE_COUNT);
    }
    return stepCount * LANE_COUNT;
  }

  /** Expands {@code runValues} by the bitmap at {@code data[offset]}, in whole 64-bit words. */
  static int expandRuns(
      byte[] data, int offset, long[] runValues, int count, long[] output, int start) {
    int stepCount = (count & -Long.SIZE) / LANE_COUNT;
    int runIndex = -1;
    for (int step = 0; step < stepCount; step++) {
      int bits = data[offset + step] & 0xff;
      LongVector.fromArray(LONGS, RUN_OFFSETS, bits * LANE_COUNT)
          .selectFrom(LongVector.fromArray(LONGS, runValues, runIndex + (bits & 1)))
          .intoArray(output, start + step * LANE_COUNT);
      runIndex += Integer.bitCount(bits);
    }
    return stepCount * LANE_COUNT;
  }

  /** Replaces the codes from {@code values[from]} if the dictionary fits one vector. */
  static int replaceCodes(long[] entries, int entryCount, long[] values, int from, int count) {
    int replacedCount = entryCount <= LANE_COUNT ? count & -LANE_COUNT : 0;
    LongVector dictionary = LongVector.fromArray(LONGS, entries, 0);
    for (int index = from; index < from + replacedCount; index += LANE_COUNT) {
      LongVector.fromArray(LONGS, values, index).selectFrom(dictionary).intoArray(values, index);
    }
    return replacedCount;
  }

  /** Expands the bitmap at {@code data[offset]} to flags, in whole 64-bit words. */
  static int expandBitmap(byte[] data, int offset, int count, boolean[] output, int start) {
    int expandedCount = count & -Long.SIZE;
    for (int index = 0; index < expandedCount; index += Long.SIZE) {
      long word = LittleEndian.getLong(data, offset + index / Byte.SIZE);
      VectorMask.fromLong(BYTES, word).intoArray(output, start + index);
    }
    return expandedCount;
  }

  private static byte[] createSourceBytes() {
    byte[] sources = new byte[(Long.SIZE + 1) * VECTOR_BYTES];
    for (int index = 0; index < sources.length; index++) {
      int width = index / VECTOR_BYTES;
      int lane = (index % VECTOR_BYTES) / Long.BYTES;
      sources[index] = (byte) (lane * width / Byte.SIZE + index % Long.BYTES);
    }
    return sources;
  }
}
