package io.lepanto.storage.segment;

import io.lepanto.common.table.Partitioning;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.storage.StagedChunk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** Sorts and encodes the bulk writes of one table and fragment on a query thread. */
public final class StagedSegmentBuilder {
  private final TableSchema schema;
  private final Runnable pauseAction;
  private final KeyEncoder keyEncoder;
  private final int[] keyColumns;
  private final SliceBuffer inserts;
  private final SliceBuffer deletedKeys;

  public StagedSegmentBuilder(TableSchema schema) {
    this(schema, () -> {});
  }

  /** Creates a builder that calls {@code pauseAction} about once a millisecond while it encodes. */
  public StagedSegmentBuilder(TableSchema schema, Runnable pauseAction) {
    this.pauseAction = pauseAction;
    this.schema = schema;
    keyEncoder = new KeyEncoder(schema);
    keyColumns = schema.keyColumns().stream().mapToInt(Integer::intValue).toArray();
    inserts = new SliceBuffer(schema.getRepresentations(), schema.distributionColumns());
    deletedKeys =
        new SliceBuffer(
            keyEncoder.getRepresentations(),
            schema.distributionColumns().stream().map(schema.keyColumns()::indexOf).toList());
  }

  /** Copies the rows of {@code rows}, which has all columns, at {@code indexes[start, +count)}. */
  public void addInserts(RowBatch rows, int[] indexes, int start, int count) {
    inserts.addRows(rows, indexes, start, count);
  }

  /** Like {@link #addInserts}, for a batch that has only the key columns, in key order. */
  public void addDeletes(RowBatch keys, int[] indexes, int start, int count) {
    deletedKeys.addRows(keys, indexes, start, count);
  }

  /** Returns the bytes buffered since the last {@link #buildSegments}. */
  public long getBufferedBytes() {
    return inserts.getSizeInBytes() + deletedKeys.getSizeInBytes();
  }

  /** Returns whether it has buffered any row to insert. */
  public boolean hasInserts() {
    return inserts.getSizeInBytes() > 0;
  }

  /** Returns up to two encoded segments, for {@link StagedChunk#splitSegment}, and resets this. */
  public List<byte[]> buildSegments() {
    List<byte[]> segments = new ArrayList<>();
    if (deletedKeys.getSizeInBytes() > 0) {
      SegmentWriter writer = new SegmentWriter(schema, null, _ -> false);
      writer.omitKeyFilters();
      writeSlices(writer, slice -> addNullColumns(deletedKeys.takeRows(slice)));
      segments.add(writer.finish(SegmentKind.DELETED_KEYS));
    }
    if (inserts.getSizeInBytes() > 0) {
      SegmentWriter writer = new SegmentWriter(schema, null, _ -> false);
      boolean isUnique = writeSlices(writer, inserts::takeRows);
      segments.add(writer.finish(isUnique ? SegmentKind.UNIQUE_ROWS : SegmentKind.ROWS));
    }

    return segments;
  }

  private RowBatch addNullColumns(RowBatch keys) {
    RowBatch rows = RowBatch.create(schema.getRepresentations());
    rows.setRowCount(keys.getRowCount());
    for (int column = 0; column < rows.getColumnCount(); column++) {
      int keyIndex = schema.keyColumns().indexOf(column);
      if (keyIndex < 0) {
        rows.getColumn(column).fill(null, rows.getRowCount());
      } else {
        rows.setColumn(column, keys.getColumn(keyIndex));
      }
    }
    return rows;
  }

  /** Writes the rows of each slice in key order, and returns whether all keys differ. */
  private boolean writeSlices(SegmentWriter writer, IntFunction<RowBatch> rowsBySlice) {
    BytesVector keys = new BytesVector();
    boolean isUnique = true;
    for (int slice = 0; slice < Partitioning.SLICE_COUNT; slice++) {
      RowBatch rows = rowsBySlice.apply(slice);
      pauseAction.run();
      keyEncoder.encodeKeys(slice, rows.selectColumns(keyColumns), keys);
      KeySorter sorter = new KeySorter(keys);
      isUnique &= sorter.sortKeys();
      int[] order = sorter.getOrder();
      SourceRows source =
          new SourceRows(rows, keys, null, null, new boolean[rows.getColumnCount()][]);
      for (int start = 0; start < order.length; start += RowGroup.MAX_ROW_COUNT) {
        pauseAction.run();
        writer.appendRows(
            source, order, start, Math.min(RowGroup.MAX_ROW_COUNT, order.length - start));
      }
    }
    return isUnique;
  }
}
