package io.lepanto.storage.encoding;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.type.Hashing;
import java.util.Arrays;

/**
 * Encodes up to {@link ColumnBlock#PAGE_ROWS} longs. It chooses the smallest encoding, except that
 * plain packing, which decodes fastest and at random, wins unless another is an eighth smaller.
 *
 * <pre>
 * sequence = 00 packed
 *          | 01 first:i64 packed                      differences; the first one is not added
 *          | 02 skip:i32 bitmap sequence              a set bit starts a run; the runs' values
 *          | 03 skip:i32 entryCount:i32 packed packed dictionary entries; codes
 * </pre>
 *
 * {@code skip} is the distance from the kind byte to the last element, and {@code packed} is that
 * of {@link BitPacking}.
 */
final class PageEncoder {
  static final int PACKED = 0;
  static final int DELTA = 1;
  static final int RUNS = 2;
  static final int DICTIONARY = 3;
  static final int MAX_DICTIONARY_ENTRIES = 256;

  private static final int SLOT_BITS = 10;

  private final long[] runValues = new long[ColumnBlock.PAGE_ROWS];
  private final long[] deltas = new long[ColumnBlock.PAGE_ROWS];
  private final long[] codes = new long[ColumnBlock.PAGE_ROWS];
  private final long[] entries = new long[MAX_DICTIONARY_ENTRIES];
  private final boolean[] startsRun = new boolean[ColumnBlock.PAGE_ROWS];

  /** A hash table of one plus the code of each dictionary entry. */
  private final short[] slots = new short[1 << SLOT_BITS];

  /** The base and width that pack a sequence of values. */
  private record Frame(long base, int width) {
    static Frame measureValues(long[] values, int count) {
      long minimum = values[0];
      long maximum = values[0];
      for (int index = 1; index < count; index++) {
        minimum = Math.min(minimum, values[index]);
        maximum = Math.max(maximum, values[index]);
      }
      return new Frame(minimum, BitPacking.computeWidth(maximum - minimum));
    }

    int computeSize(int count) {
      return BitPacking.computeSize(count, width);
    }

    void packValues(BinaryWriter writer, long[] values, int count) {
      BitPacking.packValues(writer, values, count, base, width);
    }
  }

  void encodePage(BinaryWriter writer, long[] values, int count) {
    Frame frame = Frame.measureValues(values, count);
    int bestKind = PACKED;
    int bestSize = frame.computeSize(count) * 7 / 8;
    int runCount = count;
    int entryCount = 0;
    if (frame.width() > 1) {
      int deltaSize = computeDeltaSize(values, count);
      if (deltaSize < bestSize) {
        bestKind = DELTA;
        bestSize = deltaSize;
      }
      runCount = findRuns(values, count);
      if (runCount < count) {
        int valuesSize =
            Math.min(frame.computeSize(runCount), computeDeltaSize(runValues, runCount));
        int runsSize = Integer.BYTES + count / Byte.SIZE + valuesSize;
        if (runsSize < bestSize) {
          bestKind = RUNS;
          bestSize = runsSize;
        }
      }
      entryCount = buildDictionary(values, count);
      if (entryCount > 0) {
        int codesSize = createCodeFrame(entryCount).computeSize(count);
        if (2 * Integer.BYTES + frame.computeSize(entryCount) + codesSize < bestSize) {
          bestKind = DICTIONARY;
        }
      }
    }
    switch (bestKind) {
      case DELTA -> writeDeltas(writer, values, count);
      case RUNS -> writeRuns(writer, frame, count, runCount);
      case DICTIONARY -> writeDictionary(writer, frame, count, entryCount);
      default -> writePacked(writer, frame, values, count);
    }
  }

  /** Writes {@code flags[start, start + count)} as whole 64-bit words. */
  static void writeBitmap(BinaryWriter writer, boolean[] flags, int start, int count) {
    for (int first = 0; first < count; first += Long.SIZE) {
      long word = 0;
      for (int bit = 0; bit < Math.min(Long.SIZE, count - first); bit++) {
        word |= (flags[start + first + bit] ? 1L : 0L) << bit;
      }
      writer.writeLong(word);
    }
  }

  private static void writePacked(BinaryWriter writer, Frame frame, long[] values, int count) {
    writer.writeByte(PACKED);
    frame.packValues(writer, values, count);
  }

  private void writeDeltas(BinaryWriter writer, long[] values, int count) {
    writer.writeByte(DELTA);
    writer.writeLong(values[0]);
    computeDeltas(values, count).packValues(writer, deltas, count);
  }

  private void writeRuns(BinaryWriter writer, Frame frame, int count, int runCount) {
    int start = writer.getSize();
    writer.writeByte(RUNS);
    writer.writeInt(0);
    writeBitmap(writer, startsRun, 0, count);
    writer.overwriteInt(start + 1, writer.getSize() - start);
    if (computeDeltaSize(runValues, runCount) < frame.computeSize(runCount) * 7 / 8) {
      writeDeltas(writer, runValues, runCount);
    } else {
      writePacked(writer, frame, runValues, runCount);
    }
  }

  private void writeDictionary(BinaryWriter writer, Frame frame, int count, int entryCount) {
    int start = writer.getSize();
    writer.writeByte(DICTIONARY);
    writer.writeInt(0);
    writer.writeInt(entryCount);
    frame.packValues(writer, entries, entryCount);
    writer.overwriteInt(start + 1, writer.getSize() - start);
    createCodeFrame(entryCount).packValues(writer, codes, count);
  }

  private static Frame createCodeFrame(int entryCount) {
    return new Frame(0, BitPacking.computeWidth(entryCount - 1));
  }

  private int computeDeltaSize(long[] values, int count) {
    return Long.BYTES + computeDeltas(values, count).computeSize(count);
  }

  private Frame computeDeltas(long[] values, int count) {
    for (int index = 1; index < count; index++) {
      deltas[index] = values[index] - values[index - 1];
    }
    deltas[0] = count > 1 ? deltas[1] : 0;
    return Frame.measureValues(deltas, count);
  }

  private int findRuns(long[] values, int count) {
    startsRun[0] = true;
    runValues[0] = values[0];
    int runCount = 1;
    for (int index = 1; index < count; index++) {
      boolean differs = values[index] != values[index - 1];
      startsRun[index] = differs;
      runValues[runCount] = values[index];
      runCount += differs ? 1 : 0;
    }
    return runCount;
  }

  /**
   * Fills {@code entries} and {@code codes}; returns the entry count, or 0 if there are too many.
   */
  private int buildDictionary(long[] values, int count) {
    Arrays.fill(slots, (short) 0);
    int entryCount = 0;
    for (int index = 0; index < count; index++) {
      long value = values[index];
      int slot = (int) ((value * Hashing.SEED) >>> -SLOT_BITS);
      while (slots[slot] != 0 && entries[slots[slot] - 1] != value) {
        slot = (slot + 1) & (slots.length - 1);
      }
      if (slots[slot] == 0) {
        if (entryCount == MAX_DICTIONARY_ENTRIES) {
          return 0;
        }
        entries[entryCount++] = value;
        slots[slot] = (short) entryCount;
      }
      codes[index] = slots[slot] - 1L;
    }
    return entryCount;
  }
}
