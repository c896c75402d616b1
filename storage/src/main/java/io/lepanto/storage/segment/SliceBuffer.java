package io.lepanto.storage.segment;

import io.lepanto.common.table.Partitioning;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.RowBatch;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Buffers rows by slice as they arrive, while they are still in the processor's cache. */
final class SliceBuffer {
  /** Integers shrink by about this factor when they are encoded, and strings do not. */
  private static final int STRING_WEIGHT = 4;

  private final RowBatch[] slices = new RowBatch[Partitioning.SLICE_COUNT];
  private final int[] distributionColumns;
  private final RowBatch distributionValues;
  private long[] hashes = new long[0];
  private int[] order = new int[0];
  private long sizeInBytes;

  SliceBuffer(List<Representation> representations, List<Integer> distributionColumns) {
    Arrays.setAll(slices, _ -> RowBatch.create(representations));
    this.distributionColumns = distributionColumns.stream().mapToInt(Integer::intValue).toArray();
    distributionValues =
        RowBatch.create(distributionColumns.stream().map(representations::get).toList());
  }

  /** Returns the bytes added since the last {@link #takeRows}, with strings weighted. */
  long getSizeInBytes() {
    return sizeInBytes;
  }

  /** Removes the rows of {@code slice}, so that their memory is free once they are encoded. */
  RowBatch takeRows(int slice) {
    RowBatch rows = slices[slice];
    slices[slice] = RowBatch.create(rows.getRepresentations());
    sizeInBytes = 0;
    return rows;
  }

  /** Copies the rows of {@code source} at {@code indexes[start, start + count)}. */
  void addRows(RowBatch source, int[] indexes, int start, int count) {
    if (hashes.length < count) {
      hashes = new long[count];
      order = new int[count];
    }
    // The hashes of a replicated table stay 0, which is slice 0.
    if (distributionColumns.length > 0) {
      distributionValues.clear();
      distributionValues.appendSelected(
          source.selectColumns(distributionColumns), indexes, start, count);
      distributionValues.computeHashes(
          IntStream.range(0, distributionColumns.length).toArray(), hashes);
    }
    int[] ends = new int[Partitioning.SLICE_COUNT + 1];
    for (int index = 0; index < count; index++) {
      ends[Partitioning.getSlice(hashes[index]) + 1]++;
    }
    for (int slice = 0; slice < Partitioning.SLICE_COUNT; slice++) {
      ends[slice + 1] += ends[slice];
    }
    for (int index = 0; index < count; index++) {
      order[ends[Partitioning.getSlice(hashes[index])]++] = indexes[start + index];
    }
    for (int slice = 0; slice < Partitioning.SLICE_COUNT; slice++) {
      int first = slice == 0 ? 0 : ends[slice - 1];
      slices[slice].appendSelected(source, order, first, ends[slice] - first);
    }
    sizeInBytes += (long) count * Long.BYTES * source.getColumnCount();
    for (int column = 0; column < source.getColumnCount(); column++) {
      if (source.getColumn(column) instanceof BytesVector strings) {
        for (int index = 0; index < count; index++) {
          long length = strings.isNull(order[index]) ? 0 : strings.getLengths()[order[index]];
          sizeInBytes += STRING_WEIGHT * length;
        }
      }
    }
  }
}
