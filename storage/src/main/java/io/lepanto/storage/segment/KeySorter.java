package io.lepanto.storage.segment;

import io.lepanto.common.vector.BytesVector;
import io.lepanto.storage.encoding.LittleEndian;

/**
 * Sorts the encoded keys of one slice. It compares the 16 bytes after the slice as two longs, and
 * the rest only if those are equal. Its merge sort skips what is already in order, since bulk data
 * tends to arrive as interleaved sorted runs.
 */
final class KeySorter {
  private final BytesVector keys;
  private final long[] prefixes;
  private final int[] order;
  private int[] buffer = new int[0];

  KeySorter(BytesVector keys) {
    this.keys = keys;
    order = new int[keys.getSize()];
    prefixes = new long[2 * order.length];
    byte[] data = keys.getData();
    int[] starts = keys.getStarts();
    int[] lengths = keys.getLengths();
    for (int row = 0; row < order.length; row++) {
      order[row] = row;
      prefixes[2 * row] = readWord(data, starts[row] + 1, starts[row] + lengths[row]);
      prefixes[2 * row + 1] =
          readWord(data, starts[row] + 1 + Long.BYTES, starts[row] + lengths[row]);
    }
  }

  /** Returns the indexes of the keys, which {@link #sortKeys} puts in order. */
  int[] getOrder() {
    return order;
  }

  /** Sorts the keys, and returns whether they all differ. */
  boolean sortKeys() {
    if (isStrictlyAscending()) {
      return true;
    }
    buffer = new int[order.length];
    sortRange(0, order.length);
    return isStrictlyAscending();
  }

  private boolean isStrictlyAscending() {
    for (int index = 1; index < order.length; index++) {
      if (compareKeys(order[index - 1], order[index]) >= 0) {
        return false;
      }
    }
    return true;
  }

  private void sortRange(int from, int to) {
    if (to - from < 2) {
      return;
    }
    int middle = (from + to) >>> 1;
    sortRange(from, middle);
    sortRange(middle, to);
    if (compareKeys(order[middle - 1], order[middle]) <= 0) {
      return;
    }
    int firstRight = order[middle];
    int start =
        KeyEncoder.findFirst(from, middle, index -> compareKeys(order[index], firstRight) > 0);
    System.arraycopy(order, start, buffer, start, middle - start);
    for (int target = start, left = start, right = middle; left < middle; target++) {
      boolean takesRight = right < to && compareKeys(order[right], buffer[left]) < 0;
      order[target] = takesRight ? order[right++] : buffer[left++];
    }
  }

  private int compareKeys(int left, int right) {
    if (prefixes[2 * left] != prefixes[2 * right]) {
      return prefixes[2 * left] < prefixes[2 * right] ? -1 : 1;
    } else if (prefixes[2 * left + 1] != prefixes[2 * right + 1]) {
      return prefixes[2 * left + 1] < prefixes[2 * right + 1] ? -1 : 1;
    }
    return keys.compareValues(left, keys, right);
  }

  /** Returns eight bytes, padded with zeros after {@code end}, as a long that sorts like them. */
  private static long readWord(byte[] data, int start, int end) {
    long word = 0;
    if (start + Long.BYTES <= end) {
      word = Long.reverseBytes(LittleEndian.getLong(data, start));
    } else {
      for (int index = start; index < end; index++) {
        word |= (data[index] & 0xFFL) << (Long.SIZE - Byte.SIZE * (1 + index - start));
      }
    }
    return word ^ Long.MIN_VALUE;
  }
}
