package io.lepanto.storage.encoding;

import io.lepanto.common.simd.SimdSupport;

/** Decodes the output of {@link PageEncoder}. It belongs to one thread. */
final class PageDecoder {
  private static final int SKIP_END = 1 + Integer.BYTES;

  private final long[] page = new long[ColumnBlock.PAGE_ROWS];
  private final long[] runValues = new long[ColumnBlock.PAGE_ROWS];
  private final int[] runIndexes = new int[ColumnBlock.PAGE_ROWS];
  private final long[] gatheredRuns = new long[ColumnBlock.PAGE_ROWS];
  private final long[] entries = new long[PageEncoder.MAX_DICTIONARY_ENTRIES];

  /** Decodes the first {@code count} values at {@code offset} to {@code output[start...]}. */
  void decodePrefix(byte[] data, int offset, int count, long[] output, int start) {
    switch (data[offset]) {
      case PageEncoder.PACKED -> BitPacking.unpackValues(data, offset + 1, count, output, start);
      case PageEncoder.DELTA -> decodeDeltas(data, offset, count, output, start);
      case PageEncoder.RUNS -> decodeRuns(data, offset, count, output, start);
      default -> {
        BitPacking.unpackValues(data, getLastElement(data, offset), count, output, start);
        replaceCodes(data, offset, output, start, start + count);
      }
    }
  }

  /** Decodes the ascending {@code rows[from, to)}, which share a page, to the same indexes. */
  void gatherValues(byte[] data, int offset, int[] rows, int from, int to, long[] output) {
    switch (data[offset]) {
      case PageEncoder.PACKED -> BitPacking.gatherValues(data, offset + 1, rows, from, to, output);
      case PageEncoder.DELTA -> {
        decodeDeltas(data, offset, (rows[to - 1] & ColumnBlock.PAGE_MASK) + 1, page, 0);
        for (int index = from; index < to; index++) {
          output[index] = page[rows[index] & ColumnBlock.PAGE_MASK];
        }
      }
      case PageEncoder.RUNS -> gatherRuns(data, offset, rows, from, to, output);
      default -> {
        BitPacking.gatherValues(data, getLastElement(data, offset), rows, from, to, output);
        replaceCodes(data, offset, output, from, to);
      }
    }
  }

  private static int getLastElement(byte[] data, int offset) {
    return offset + LittleEndian.getInt(data, offset + 1);
  }

  private static void decodeDeltas(byte[] data, int offset, int count, long[] output, int start) {
    BitPacking.unpackValues(data, offset + 1 + Long.BYTES, count, output, start);
    long value = LittleEndian.getLong(data, offset + 1) - output[start];
    int index = start;
    if (SimdSupport.IS_ENABLED && count >= Long.SIZE) {
      index += SimdKernels.accumulateDeltas(value, output, start, count);
      value = output[index - 1];
    }
    for (; index < start + count; index++) {
      value += output[index];
      output[index] = value;
    }
  }

  private void decodeRuns(byte[] data, int offset, int count, long[] output, int start) {
    long[] values = runValues;
    decodePrefix(data, getLastElement(data, offset), countRuns(data, offset, count), values, 0);
    int expandedCount =
        SimdSupport.IS_ENABLED
            ? SimdKernels.expandRuns(data, offset + SKIP_END, values, count, output, start)
            : 0;
    int runIndex = countRuns(data, offset, expandedCount) - 1;
    for (int first = expandedCount; first < count; first += Long.SIZE) {
      long word = getRunWord(data, offset, first);
      int end = start + Math.min(count, first + Long.SIZE);
      for (int index = start + first; index < end; index++) {
        runIndex += (int) word & 1;
        word >>>= 1;
        output[index] = values[runIndex & (values.length - 1)];
      }
    }
  }

  private void gatherRuns(byte[] data, int offset, int[] rows, int from, int to, long[] output) {
    int first = 0;
    int earlierRunCount = 0;
    for (int index = from; index < to; index++) {
      int row = rows[index] & ColumnBlock.PAGE_MASK;
      for (; first + Long.SIZE <= row; first += Long.SIZE) {
        earlierRunCount += Long.bitCount(getRunWord(data, offset, first));
      }
      runIndexes[index - from] =
          earlierRunCount + Long.bitCount(getRunWord(data, offset, first) << ~row) - 1;
    }
    gatherValues(data, getLastElement(data, offset), runIndexes, 0, to - from, gatheredRuns);
    System.arraycopy(gatheredRuns, 0, output, from, to - from);
  }

  /** Returns the number of runs that start in the bitmap words of the first {@code count} rows. */
  private static int countRuns(byte[] data, int offset, int count) {
    int runCount = 0;
    for (int first = 0; first < count; first += Long.SIZE) {
      runCount += Long.bitCount(getRunWord(data, offset, first));
    }
    return runCount;
  }

  private static long getRunWord(byte[] data, int offset, int firstRow) {
    return LittleEndian.getLong(data, offset + SKIP_END + (firstRow >>> 3));
  }

  private void replaceCodes(byte[] data, int offset, long[] output, int from, int to) {
    long[] values = entries;
    int entryCount = LittleEndian.getInt(data, offset + SKIP_END);
    BitPacking.unpackValues(data, offset + SKIP_END + Integer.BYTES, entryCount, values, 0);
    int replacedCount =
        SimdSupport.IS_ENABLED
            ? SimdKernels.replaceCodes(values, entryCount, output, from, to - from)
            : 0;
    for (int index = from + replacedCount; index < to; index++) {
      output[index] = values[(int) output[index] & (values.length - 1)];
    }
  }
}
