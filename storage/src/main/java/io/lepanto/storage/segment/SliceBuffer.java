package io.lepanto.storage.segment;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.table.Partitioning;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;

/**
 * Buffers rows by slice as they arrive, packed while they are still in the processor's cache. The
 * collector copies what waits here, and packed integers take about a tenth of growing vectors.
 */
final class SliceBuffer {
  /** Rows count as at least this fraction of their unpacked size, which bounds that too. */
  private static final int MAX_PACKING_FACTOR = 4;

  /** A slice is sorted as a whole, in about four times this many bytes for each row. */
  private static final int SORTED_ROW_BYTES = 16;

  private final List<Queue<byte[]>> piecesBySlice = new ArrayList<>();
  private final int[] sliceRowCounts = new int[Partitioning.SLICE_COUNT];
  private final int[] distributionColumns;
  private final RowBatch distributionValues;
  private final RowBatch piece;
  private final RowBatch sliceRows;
  private final BinaryWriter pieceWriter = new BinaryWriter();
  private long[] hashes = new long[0];
  private int[] order = new int[0];
  private long sizeInBytes;

  SliceBuffer(List<Representation> representations, List<Integer> distributionColumns) {
    for (int slice = 0; slice < Partitioning.SLICE_COUNT; slice++) {
      piecesBySlice.add(new ArrayDeque<>());
    }
    piece = RowBatch.create(representations);
    sliceRows = RowBatch.create(representations);
    this.distributionColumns = distributionColumns.stream().mapToInt(Integer::intValue).toArray();
    distributionValues =
        RowBatch.create(distributionColumns.stream().map(representations::get).toList());
  }

  /**
   * Returns about the packed bytes added since the last {@link #takeRows}; 0 only for no row. It is
   * more if one slice has most rows, as when they come from a scan.
   */
  long getSizeInBytes() {
    return Math.max(
        sizeInBytes, (long) SORTED_ROW_BYTES * IntStream.of(sliceRowCounts).max().orElseThrow());
  }

  /** Removes the rows of {@code slice}, and returns them in a batch that the next call reuses. */
  RowBatch takeRows(int slice) {
    Queue<byte[]> pieces = piecesBySlice.get(slice);
    RowBatch unpacked = RowBatch.create(sliceRows.getRepresentations());
    sliceRows.clear();
    for (byte[] packed = pieces.poll(); packed != null; packed = pieces.poll()) {
      unpacked.read(new BinaryReader(packed));
      sliceRows.appendRange(unpacked, 0, unpacked.getRowCount());
    }
    sizeInBytes = 0;
    sliceRowCounts[slice] = 0;
    return sliceRows;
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
      if (ends[slice] > first) {
        addPiece(slice, source, first, ends[slice] - first);
      }
    }
  }

  private void addPiece(int slice, RowBatch source, int first, int count) {
    piece.clear();
    piece.appendSelected(source, order, first, count);
    pieceWriter.truncate(0);
    piece.write(pieceWriter);
    sliceRowCounts[slice] += count;
    piecesBySlice.get(slice).add(pieceWriter.toByteArray());
    sizeInBytes += Math.max(pieceWriter.getSize(), piece.getSizeInBytes() / MAX_PACKING_FACTOR);
  }
}
