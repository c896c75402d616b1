package io.lepanto.session.copy;

import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.vector.RowBatch;
import java.util.Arrays;

/** Copies of consecutive records of COPY data, which one thread then parses into one batch. */
final class RecordBlock {
  /** Ends a block of wide rows early. */
  private static final int MAX_BYTES = 1 << 20;

  /** Record i is {@code bytes[offsets[i], offsets[i + 1])}. */
  byte[] bytes = new byte[0];

  final int[] offsets = new int[RowBatch.TARGET_ROW_COUNT + 1];
  final long[] lineNumbers = new long[RowBatch.TARGET_ROW_COUNT];
  int recordCount;

  /** Replaces the records with the next ones. Returns false if the data has ended. */
  boolean readRecords(RecordScanner scanner) {
    recordCount = 0;
    for (int size = 0; recordCount < lineNumbers.length && size < MAX_BYTES; ) {
      if (!scanner.findRecord()) {
        return false;
      }
      int length = scanner.recordEnd - scanner.recordStart;
      if (size + length > bytes.length) {
        int capacity = size + Math.max(length, size);
        AllocationMeter.reserveGrowth(this, bytes.length, capacity);
        bytes = Arrays.copyOf(bytes, capacity);
      }
      System.arraycopy(scanner.input.bytes, scanner.recordStart, bytes, size, length);
      size += length;
      lineNumbers[recordCount] = scanner.lineNumber;
      offsets[++recordCount] = size;
    }
    return true;
  }
}
