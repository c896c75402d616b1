package io.lepanto.storage.segment;

import io.lepanto.common.table.Partitioning;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.storage.StagedChunk;
import java.util.ArrayList;
import java.util.List;

/** Sorts and encodes the bulk writes of one table and fragment on a query thread. */
public final class StagedSegmentBuilder {
  private final TableSchema schema;
  private final KeyEncoder keyEncoder;
  private final int[] keyColumns;
  private final RowBatch inserts;
  private final RowBatch deletedKeys;
  private long bufferedBytes;

  public StagedSegmentBuilder(TableSchema schema) {
    this.schema = schema;
    keyEncoder = new KeyEncoder(schema);
    keyColumns = schema.keyColumns().stream().mapToInt(Integer::intValue).toArray();
    inserts = RowBatch.create(schema.getRepresentations());
    deletedKeys = keyEncoder.createKeyBatch();
  }

  /** Copies the rows of {@code rows}, which has all columns, at {@code indexes[start, +count)}. */
  public void addInserts(RowBatch rows, int[] indexes, int start, int count) {
    addRows(inserts, rows, indexes, start, count);
  }

  /** Like {@link #addInserts}, for a batch that has only the key columns, in key order. */
  public void addDeletes(RowBatch keys, int[] indexes, int start, int count) {
    addRows(deletedKeys, keys, indexes, start, count);
  }

  /** Returns the bytes buffered since the last {@link #buildSegments}. Aim for 8 to 32 MB. */
  public long getBufferedBytes() {
    return bufferedBytes;
  }

  /** Returns up to two encoded segments, for {@link StagedChunk#splitSegment}, and resets this. */
  public List<byte[]> buildSegments() {
    List<byte[]> segments = new ArrayList<>();
    if (deletedKeys.getRowCount() > 0) {
      RowBatch rows = RowBatch.create(schema.getRepresentations());
      rows.setRowCount(deletedKeys.getRowCount());
      for (int column = 0; column < rows.getColumnCount(); column++) {
        int keyIndex = schema.keyColumns().indexOf(column);
        if (keyIndex < 0) {
          rows.getColumn(column).fill(null, rows.getRowCount());
        } else {
          rows.setColumn(column, deletedKeys.getColumn(keyIndex));
        }
      }
      segments.add(encodeSegment(rows, true));
    }
    if (inserts.getRowCount() > 0) {
      segments.add(encodeSegment(inserts, false));
    }
    deletedKeys.clear();
    inserts.clear();
    bufferedBytes = 0;
    return segments;
  }

  private void addRows(RowBatch target, RowBatch source, int[] indexes, int start, int count) {
    int firstRow = target.getRowCount();
    target.appendSelected(source, indexes, start, count);
    bufferedBytes += (long) count * Long.BYTES * target.getColumnCount();
    for (int column = 0; column < target.getColumnCount(); column++) {
      if (target.getColumn(column) instanceof BytesVector strings) {
        for (int row = firstRow; row < firstRow + count; row++) {
          bufferedBytes += strings.isNull(row) ? 0 : strings.getLengths()[row];
        }
      }
    }
  }

  private byte[] encodeSegment(RowBatch rows, boolean isDeletion) {
    int rowCount = rows.getRowCount();
    long[] hashes = new long[rowCount];
    if (!schema.isReplicated()) {
      rows.computeHashes(
          schema.distributionColumns().stream().mapToInt(Integer::intValue).toArray(), hashes);
    }
    RowBatch keyBatch = rows.selectColumns(keyColumns);
    BytesVector keys = new BytesVector();
    int[] sliceStarts = new int[Partitioning.SLICE_COUNT + 1];
    for (int row = 0; row < rowCount; row++) {
      int slice = Partitioning.getSlice(hashes[row]);
      keyEncoder.appendKey(slice, keyBatch, row, keys);
      sliceStarts[slice + 1]++;
    }
    for (int slice = 0; slice < Partitioning.SLICE_COUNT; slice++) {
      sliceStarts[slice + 1] += sliceStarts[slice];
    }
    int[] order = new int[rowCount];
    int[] nextIndexes = sliceStarts.clone();
    for (int row = 0; row < rowCount; row++) {
      order[nextIndexes[Partitioning.getSlice(hashes[row])]++] = row;
    }
    SegmentWriter writer = new SegmentWriter(schema, null, _ -> false);
    SourceRows source =
        new SourceRows(rows, keys, null, null, new boolean[rows.getColumnCount()][]);
    int[] mergeBuffer = new int[rowCount];
    for (int slice = 0; slice < Partitioning.SLICE_COUNT; slice++) {
      int start = sliceStarts[slice];
      sortRows(keys, order, start, sliceStarts[slice + 1], mergeBuffer);
      writer.appendRows(source, order, start, sliceStarts[slice + 1] - start);
    }
    return writer.finish(isDeletion);
  }

  /** Merge-sorts {@code order[from, to)} by key, with one comparison a row if already sorted. */
  private static void sortRows(BytesVector keys, int[] order, int from, int to, int[] buffer) {
    if (to - from < 2) {
      return;
    }
    int middle = (from + to) >>> 1;
    sortRows(keys, order, from, middle, buffer);
    sortRows(keys, order, middle, to, buffer);
    if (keys.compareValues(order[middle - 1], keys, order[middle]) <= 0) {
      return;
    }
    System.arraycopy(order, from, buffer, from, middle - from);
    int left = from;
    int right = middle;
    for (int target = from; left < middle; target++) {
      boolean takesRight = right < to && keys.compareValues(order[right], keys, buffer[left]) < 0;
      order[target] = takesRight ? order[right++] : buffer[left++];
    }
  }
}
