package io.lepanto.dataflow.compression;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.simd.ArrayKernels;
import io.lepanto.common.simd.Packing;
import io.lepanto.common.simd.Selections;
import io.lepanto.operator.Batches;
import java.util.Arrays;

/**
 * Compresses a sequence of integers. Sparse bit masks are first replaced by their {@link
 * BitMaskRanks ranks}. Each distance from the minimum is then split into low bits, which are
 * packed, and high bits, which get {@link GammaCodes}. If the high bits ascend, their differences
 * are coded (Elias-Fano), which saves about log2(count) - 2 bits of each value. One instance serves
 * one thread.
 *
 * <pre>
 * values = setBitCount:u8 minimum:varlong lowWidth:u8 highMode:u8 lowBits highCodes
 * </pre>
 */
final class IntegerCompressor {
  private static final int NO_HIGH_BITS = 0;
  private static final int HIGH_VALUES = 1;
  private static final int HIGH_DIFFERENCES = 2;

  /** The widest value below 64 bits that {@link Packing} supports. */
  private static final int MAX_LOW_WIDTH = 57;

  /** One value in so many is inspected to choose the low width. */
  private static final int SAMPLE_STRIDE = 7;

  private final int[] sampleCountsByWidth = new int[Long.SIZE + 1];
  private long[] distances = new long[0];
  private int[] highParts = new int[0];
  private int count;
  private int setBitCount;
  private long minimum;
  private long range;

  /** Takes the next sequence, which must not be empty, and overwrites {@code values}. */
  void loadValues(long[] values, int valueCount) {
    prepareArrays(valueCount);
    measureRange(values);
    setBitCount = getWidth(range) > Short.SIZE ? BitMaskRanks.findSetBitCount(values, count) : 0;
    if (setBitCount > 0) {
      BitMaskRanks.rankMasks(values, count, setBitCount, distances);
      measureRange(distances);
    }
    subtractValue(setBitCount > 0 ? distances : values, count, minimum, distances);
  }

  /**
   * Sorts the loaded values by their high bits, stably, and stores their previous indexes in {@code
   * order}. It overwrites {@code scratch}.
   */
  void sortValues(int[] order, long[] scratch) {
    int lowWidth = computeAscendingLowWidth();
    extractHighParts(lowWidth);
    Selections.groupIndexes(highParts, count, new int[(int) (range >>> lowWidth) + 3], order);
    System.arraycopy(distances, 0, scratch, 0, count);
    for (int index = 0; index < count; index++) {
      distances[index] = scratch[order[index]];
    }
  }

  void writeValues(BinaryWriter writer) {
    int lowWidth = computeAscendingLowWidth();
    int highMode = HIGH_DIFFERENCES;
    if (range == 0 || lowWidth > MAX_LOW_WIDTH || !extractHighDifferences(lowWidth)) {
      lowWidth = chooseLowWidth();
      highMode = lowWidth < getWidth(range) ? HIGH_VALUES : NO_HIGH_BITS;
    }
    if (highMode == HIGH_VALUES) {
      extractHighParts(lowWidth);
    }
    writer.writeByte(setBitCount);
    writer.writeVarLong(minimum);
    writer.writeByte(lowWidth);
    writer.writeByte(highMode);
    int offset = writer.reserveBytes(Math.ceilDiv(count * lowWidth, Byte.SIZE) + Long.BYTES);
    Packing.packBits(distances, count, 0, lowWidth, writer.getBuffer(), offset);
    writer.truncate(writer.getSize() - Long.BYTES);
    if (highMode != NO_HIGH_BITS) {
      GammaCodes.writeCodes(writer, highParts, count);
    }
  }

  void readValues(BinaryReader reader, long[] values, int valueCount) {
    prepareArrays(valueCount);
    setBitCount = reader.readByte();
    minimum = reader.readVarLong();
    int lowWidth = reader.readByte();
    int highMode = reader.readByte();
    long[] target = setBitCount > 0 ? distances : values;
    int offset = reader.skipBytes(Math.ceilDiv(count * lowWidth, Byte.SIZE));
    Packing.unpackBits(reader.getBuffer(), offset, lowWidth, minimum, count, target, 0);
    if (highMode != NO_HIGH_BITS) {
      GammaCodes.readCodes(reader, highParts, count);
      addHighParts(target, lowWidth, highMode == HIGH_DIFFERENCES ? -1 : 0);
    }
    if (setBitCount > 0) {
      BitMaskRanks.restoreMasks(distances, count, setBitCount, values);
    }
  }

  /** Returns the significant bits of an unsigned {@code value}. */
  static int getWidth(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  private void prepareArrays(int valueCount) {
    count = valueCount;
    distances = Batches.ensureLength(distances, count);
    highParts = Batches.ensureLength(highParts, count);
  }

  private void measureRange(long[] values) {
    minimum = ArrayKernels.findMinimum(values, count);
    range = ArrayKernels.findMaximum(values, count) - minimum;
  }

  private static void subtractValue(long[] source, int count, long value, long[] target) {
    for (int index = 0; index < count; index++) {
      target[index] = source[index] - value;
    }
  }

  /** Returns the width that leaves about one value for each distinct high part. */
  private int computeAscendingLowWidth() {
    return Math.min(Long.SIZE - 1, getWidth(Long.divideUnsigned(range, count)));
  }

  /** Returns the width that gives a sample the fewest bits, preferring no high bits at all. */
  private int chooseLowWidth() {
    int fullWidth = getWidth(range);
    Arrays.fill(sampleCountsByWidth, 0);
    for (int index = 0; index < count; index += SAMPLE_STRIDE) {
      sampleCountsByWidth[getWidth(distances[index])]++;
    }
    int sampleCount = Math.ceilDiv(count, SAMPLE_STRIDE);
    int bestWidth = fullWidth > MAX_LOW_WIDTH ? Long.SIZE : fullWidth;
    int bestBits = sampleCount * (bestWidth - 1);
    for (int lowWidth = Math.max(0, fullWidth - GammaCodes.MAX_WIDTH);
        lowWidth < Math.min(fullWidth, MAX_LOW_WIDTH);
        lowWidth++) {
      int bits = sampleCount * lowWidth;
      for (int width = 0; width <= fullWidth; width++) {
        bits += sampleCountsByWidth[width] * GammaCodes.computeCodeBits(width - lowWidth);
      }
      if (bits < bestBits) {
        bestBits = bits;
        bestWidth = lowWidth;
      }
    }
    return bestWidth;
  }

  private void extractHighParts(int lowWidth) {
    for (int index = 0; index < count; index++) {
      highParts[index] = (int) (distances[index] >>> lowWidth);
    }
  }

  /** Returns false, and stops, if a difference is negative. */
  private boolean extractHighDifferences(int lowWidth) {
    for (int index = 0, previous = 0; index < count; index++) {
      int highPart = (int) (distances[index] >>> lowWidth);
      if (highPart < previous) {
        return false;
      }
      highParts[index] = highPart - previous;
      previous = highPart;
    }
    return true;
  }

  /** {@code carryMask} has all bits set if the high parts are differences, and otherwise none. */
  private void addHighParts(long[] values, int lowWidth, long carryMask) {
    long highPart = 0;
    for (int index = 0; index < count; index++) {
      highPart = (highPart & carryMask) + highParts[index];
      values[index] += highPart << lowWidth;
    }
  }
}
