package io.lepanto.operator.expression;

import io.lepanto.common.vector.BytesVector;
import java.util.Arrays;

/**
 * Evaluates an expression on fewer rows at a time once it computes long strings. One vector for a
 * whole batch of those could exceed the heap, or make the collector compact it in a long pause.
 */
final class BatchSplitter {
  private static final int MAX_VECTOR_BYTES = 16 << 20;
  private static final int REDUCTION_FACTOR = 4;

  /** Processes {@code rows[0, count)}. It may be called again with fewer rows if it fails. */
  @FunctionalInterface
  interface PartProcessor {
    void processRows(int[] rows, int count);
  }

  private int maxRowCount = Integer.MAX_VALUE;

  /** Limits the string vectors of {@code buffers}, all of which have been allocated. */
  BatchSplitter(BufferAllocator buffers) {
    for (BytesVector vector : buffers.listBytesVectors()) {
      vector.setSplitThreshold(MAX_VECTOR_BYTES);
    }
  }

  /** Passes the rows from 0 to {@code rowCount - 1} to {@code processor}, in order. */
  void processParts(int rowCount, PartProcessor processor) {
    int[] allRows = Frame.getIdentity(rowCount);
    for (int start = 0; start < rowCount; ) {
      int count = Math.min(maxRowCount, rowCount - start);
      try {
        processor.processRows(
            start == 0 ? allRows : Arrays.copyOfRange(allRows, start, start + count), count);
        start += count;
      } catch (BytesVector.SplitRequiredException cause) {
        if (count == 1) {
          throw new IllegalStateException("a vector of one row has several values", cause);
        }
        maxRowCount = Math.ceilDiv(count, REDUCTION_FACTOR);
      }
    }
  }
}
