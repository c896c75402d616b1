package io.lepanto.storage.table;

import io.lepanto.common.table.Partitioning;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.storage.ColumnStatistics;
import io.lepanto.storage.DistinctSketch;
import io.lepanto.storage.KeyRange;
import io.lepanto.storage.RowWrite;
import io.lepanto.storage.encoding.ColumnBlock;
import io.lepanto.storage.encoding.RowSelection;
import io.lepanto.storage.segment.KeyEncoder;
import io.lepanto.storage.segment.KeySeeker;
import io.lepanto.storage.segment.SegmentReader;
import io.lepanto.storage.segment.ZoneMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The recent writes of one table. Each slice is one row group. Replacing a row that the memtable
 * does not hold only records a tombstone, so applying a write never reads a segment. One thread
 * writes, and any thread may read.
 */
public final class Memtable extends Run {
  private static final int TOMBSTONE_OVERHEAD_BYTES = 128;
  private static final int EMPTY_BYTES_PER_COLUMN = 2048;

  private final TableSchema schema;
  private final MemtableSlice[] slices = new MemtableSlice[Partitioning.SLICE_COUNT];
  private final KeyTombstones tombstones;
  private long sizeInBytes;

  Memtable(TableSchema schema, long generation) {
    super(generation, Collections.nCopies(Partitioning.SLICE_COUNT, GroupDeletes.NONE));
    this.schema = schema;
    tombstones = new KeyTombstones(generation);
    Arrays.setAll(slices, _ -> new MemtableSlice(schema));
    sizeInBytes = (long) EMPTY_BYTES_PER_COLUMN * schema.columns().size();
  }

  public void applyWrite(ByteString key, RowWrite write, long timestamp) {
    MemtableSlice slice = slices[key.getBytes()[0]];
    if (write.replacesRow() && !slice.deleteRow(key, timestamp)) {
      tombstones.addKey(key, timestamp);
      sizeInBytes += TOMBSTONE_OVERHEAD_BYTES + key.getLength();
    }
    if (write.values() != null) {
      sizeInBytes += slice.appendRow(key, write.values(), timestamp);
    }
  }

  /** Returns the approximate heap bytes; for the writing thread only. */
  public long getSizeInBytes() {
    return sizeInBytes;
  }

  KeyTombstones getTombstones() {
    return tombstones;
  }

  /** Returns one scalar of a stored column without copying its bytes. */
  public @Nullable Object getValue(int group, int column, int row) {
    return slices[group].getValue(column, row);
  }

  /** Returns the rows of a group in key order. The memtable must no longer be written. */
  int[] sortRows(int group) {
    MemtableSlice slice = slices[group];
    int[] rows = new int[slice.getRowCount()];
    int count = 0;
    KeyIndex.Cursor cursor = slice.getIndex().seekKey(ByteString.EMPTY);
    while (cursor.advance()) {
      for (int row = cursor.getRow(); row != KeyIndex.NO_ROW; row = slice.getPreviousVersion(row)) {
        rows[count++] = row;
      }
    }
    return rows;
  }

  @Override
  public TableSchema getSchema() {
    return schema;
  }

  @Override
  public int getFirstGroup(int slice) {
    return slice;
  }

  @Override
  public int getRowCount(int group) {
    return slices[group].getRowCount();
  }

  @Override
  public int getVersionCount() {
    return Arrays.stream(slices).mapToInt(MemtableSlice::getRowCount).sum();
  }

  @Override
  public long estimateRowCount() {
    return getVersionCount()
        - Arrays.stream(slices).mapToLong(MemtableSlice::getDeletedCount).sum();
  }

  @Override
  public long getMaximumTimestamp(int group) {
    return slices[group].getMaximumTimestamp();
  }

  @Override
  public void readTimestamps(
      SegmentReader reader, int group, RowSelection rows, LongVector output) {
    slices[group].readTimestamps(rows, output);
  }

  @Override
  public GroupDeletes getDeletes(DeleteVector vector, int group) {
    return slices[group].collectDeletes().merge(vector.groups().get(group));
  }

  @Override
  public long findDeleteTimestamp(DeleteVector vector, int group, int row) {
    return Math.min(
        slices[group].getDeleteTimestamp(row), vector.groups().get(group).findTimestamp(row));
  }

  @Override
  public void visitRange(
      SegmentReader reader, KeyRange range, long timestamp, KeySeeker.RangeVisitor visitor) {
    MemtableSlice slice = slices[range.getSlice()];
    KeyIndex.Cursor cursor = slice.getIndex().seekKey(range.low());
    while (cursor.advance() && range.containsKey(cursor.getKey())) {
      int row = slice.findVersionAt(cursor.getRow(), timestamp);
      if (row != KeyIndex.NO_ROW && !visitor.visitRow(cursor.getKey(), range.getSlice(), row)) {
        return;
      }
    }
  }

  @Override
  public void visitKey(
      SegmentReader reader, KeyRange range, long timestamp, KeySeeker.RangeVisitor visitor) {
    MemtableSlice slice = slices[range.getSlice()];
    int row = slice.findVersionAt(slice.getIndex().findRow(range.low()), timestamp);
    if (row != KeyIndex.NO_ROW) {
      visitor.visitRow(range.low(), range.getSlice(), row);
    }
  }

  @Override
  public boolean mayOverlapRange(KeyRange range) {
    KeyIndex.Cursor cursor = slices[range.getSlice()].getIndex().seekKey(range.low());
    return cursor.advance() && range.containsKey(cursor.getKey());
  }

  @Override
  public void matchKeys(SegmentReader reader, BytesVector keys, KeySeeker.MatchVisitor visitor) {
    ByteString firstKey = KeyEncoder.copyKey(keys, 0);
    int group = firstKey.getBytes()[0];
    MemtableSlice slice = slices[group];
    KeyIndex.Cursor cursor = slice.getIndex().seekKey(firstKey);
    int keyIndex = 0;
    while (keyIndex < keys.getSize() && cursor.advance()) {
      ByteString storedKey = cursor.getKey();
      keyIndex =
          KeyEncoder.findFirst(
              keyIndex,
              keys.getSize(),
              index -> KeyEncoder.compareKeys(keys, index, storedKey) >= 0);
      for (;
          keyIndex < keys.getSize() && KeyEncoder.compareKeys(keys, keyIndex, storedKey) == 0;
          keyIndex++) {
        for (int row = cursor.getRow();
            row != KeyIndex.NO_ROW;
            row = slice.getPreviousVersion(row)) {
          visitor.visitMatch(keyIndex, group, row);
        }
      }
      if (keyIndex < keys.getSize()) {
        cursor = slice.getIndex().seekKey(KeyEncoder.copyKey(keys, keyIndex));
      }
    }
  }

  @Override
  public List<ColumnStatistics> computeStatistics() {
    List<ColumnStatistics> statistics = new ArrayList<>();
    RowSelection rows = new RowSelection();
    long[] hashes = new long[ColumnBlock.PAGE_ROWS];
    for (int column = 0; column < schema.columns().size(); column++) {
      ColumnVector values = ColumnVector.create(schema.columns().get(column).representation());
      ColumnStatistics merged =
          new ColumnStatistics(null, null, 0, DistinctSketch.createRegisters());
      for (MemtableSlice slice : slices) {
        int rowCount = slice.getRowCount();
        for (int start = 0; start < rowCount; start += hashes.length) {
          rows.selectRange(start, Math.min(hashes.length, rowCount - start));
          slice.readColumn(column, rows, values);
          ZoneMap zoneMap = ZoneMap.summarizeColumn(values, false);
          zoneMap.addToSketch(values, merged.sketch(), hashes);
          merged = merged.merge(zoneMap.createStatistics(merged.sketch()));
        }
      }
      statistics.add(merged);
    }
    return statistics;
  }

  @Override
  ZoneMap getZoneMap(int group, int column) {
    return slices[group].getZoneMap(column);
  }

  @Override
  void readStoredColumn(
      SegmentReader reader, int group, int column, RowSelection rows, ColumnVector output) {
    slices[group].readColumn(column, rows, output);
  }
}
