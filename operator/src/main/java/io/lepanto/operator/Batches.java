package io.lepanto.operator;

import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.simd.ArrayKernels;
import io.lepanto.common.simd.Selections;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.common.vector.RowView;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Helpers for batches and for the index arrays that select their rows. */
public final class Batches {
  private static final int[] IDENTITY = IntStream.range(0, 2 * RowBatch.TARGET_ROW_COUNT).toArray();

  /** An operator copies about this many bytes of strings before it next checks its memory. */
  private static final long MAX_COPIED_BYTES = 2 << 20;

  private Batches() {}

  /** Returns a read-only array that starts with the indexes 0 to {@code count - 1}. */
  public static int[] getIdentity(int count) {
    return count <= IDENTITY.length ? IDENTITY : IntStream.range(0, count).toArray();
  }

  /** Returns {@code array} if it has {@code count} elements, and otherwise a new, larger array. */
  public static int[] ensureLength(int[] array, int count) {
    if (array.length >= count) {
      return array;
    }
    int[] larger = new int[Math.max(count, 2 * array.length)];
    AllocationMeter.reserveBytes(larger, (long) Integer.BYTES * larger.length);
    return larger;
  }

  /** Returns {@code array} if it has {@code count} elements, and otherwise a new, larger array. */
  public static long[] ensureLength(long[] array, int count) {
    if (array.length >= count) {
      return array;
    }
    long[] larger = new long[Math.max(count, 2 * array.length)];
    AllocationMeter.reserveBytes(larger, (long) Long.BYTES * larger.length);
    return larger;
  }

  /** Returns a batch that shares the vectors of {@code batch} and then has {@code columns}. */
  public static RowBatch appendColumns(RowBatch batch, List<ColumnVector> columns) {
    Stream<ColumnVector> leadingColumns =
        IntStream.range(0, batch.getColumnCount()).mapToObj(batch::getColumn);
    return new RowBatch(
        Stream.concat(leadingColumns, columns.stream()).toArray(ColumnVector[]::new),
        batch.getRowCount());
  }

  /**
   * Passes {@code batch} in parts to {@code consumer} and returns true if it is too large to copy
   * at once. Rows may share one long string, so a copy can be far larger than the batch.
   */
  public static boolean splitIfLarge(RowBatch batch, BatchConsumer consumer) {
    int rowCount = batch.getRowCount();
    long variableBytes =
        batch.getSizeInBytes() - (long) Long.BYTES * rowCount * batch.getColumnCount();
    if (rowCount < 2 || variableBytes <= MAX_COPIED_BYTES) {
      return false;
    }
    RowView part = new RowView(batch.getRepresentations());
    int[] partRows =
        new int[Math.clamp(MAX_COPIED_BYTES * rowCount / variableBytes, 1, rowCount / 2)];
    for (int start = 0; start < rowCount; start += partRows.length) {
      int count = Math.min(partRows.length, rowCount - start);
      System.arraycopy(getIdentity(rowCount), start, partRows, 0, count);
      consumer.accept(part.selectRows(batch, partRows, count));
    }
    return true;
  }

  /** Returns {@code consumer}, which copies its batches, behind {@link #splitIfLarge}. */
  public static BatchConsumer limitBatchSize(BatchConsumer consumer) {
    return new ForwardingConsumer(consumer) {
      @Override
      public void accept(RowBatch batch) {
        if (!splitIfLarge(batch, this)) {
          downstream.accept(batch);
        }
      }
    };
  }

  /** Returns an empty batch that holds {@code capacity} rows without growing. */
  public static RowBatch allocateBatch(List<Representation> representations, int capacity) {
    RowBatch batch = RowBatch.create(representations);
    for (int columnIndex = 0; columnIndex < batch.getColumnCount(); columnIndex++) {
      batch.getColumn(columnIndex).reset(capacity);
    }
    batch.clear();
    return batch;
  }

  /** Compacts {@code selection[0, count)} to the rows that are not NULL; returns the new count. */
  public static int removeNulls(ColumnVector column, int[] selection, int count) {
    if (!column.mayHaveNulls()) {
      return count;
    }
    boolean[] nulls = column.getNulls();
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      int row = selection[index];
      selection[selectedCount] = row;
      selectedCount += nulls[row] ? 0 : 1;
    }
    return selectedCount;
  }

  /** Stores the indexes of the values of {@code column} that are not NULL; returns their count. */
  public static int selectNonNull(ColumnVector column, int[] selection) {
    int count = column.getSize();
    return Selections.selectFlags(column.getNulls(), count, false, getIdentity(count), selection);
  }

  /** Sets {@code target[i] = source[selection[i]]}; in place if the selection is ascending. */
  public static void gatherLongs(long[] source, int[] selection, int count, long[] target) {
    ArrayKernels.gatherValues(source, selection, count, target);
  }

  /** Sets {@code target[i] = source[selection[i]]}; in place if the selection is ascending. */
  public static void gatherInts(int[] source, int[] selection, int count, int[] target) {
    ArrayKernels.gatherValues(source, selection, count, target);
  }
}
