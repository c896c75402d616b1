package io.lepanto.storage.table;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.codec.Checksums;
import io.lepanto.common.table.Partitioning;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.storage.ColumnStatistics;
import io.lepanto.storage.DistinctSketch;
import io.lepanto.storage.EncodedRow;
import io.lepanto.storage.KeyRange;
import io.lepanto.storage.RowWrite;
import io.lepanto.storage.encoding.ColumnBlock;
import io.lepanto.storage.encoding.RowSelection;
import io.lepanto.storage.file.Block;
import io.lepanto.storage.file.DataFile;
import io.lepanto.storage.segment.KeyEncoder;
import io.lepanto.storage.segment.KeySeeker;
import io.lepanto.storage.segment.SegmentReader;
import io.lepanto.storage.segment.ValueFileResolver;
import io.lepanto.storage.segment.ValueReference;
import io.lepanto.storage.segment.ZoneMap;
import io.lepanto.storage.wal.EntryLocation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * The recent writes of one table. Each slice is one row group. Replacing a row that the memtable
 * does not hold only records a tombstone, so applying a write never reads a segment. A new row's
 * widest values stay in the log, and the memtable holds references to them. One thread writes, and
 * any thread may read.
 */
public final class Memtable extends Run implements ValueFileResolver {
  private static final int TOMBSTONE_OVERHEAD_BYTES = 128;
  private static final int EMPTY_BYTES_PER_COLUMN = 2048;

  /** Shorter values are cheaper to write twice than to read back one by one. */
  private static final int MIN_LOGGED_VALUE_BYTES = 1024;

  private final TableSchema schema;
  private final MemtableSlice[] slices = new MemtableSlice[Partitioning.SLICE_COUNT];
  private final KeyTombstones tombstones;
  private final Map<Long, DataFile> valueFiles = new ConcurrentSkipListMap<>();
  private @Nullable DataFile lastValueFile;
  private long sizeInBytes;

  Memtable(TableSchema schema, long generation) {
    super(generation, Collections.nCopies(Partitioning.SLICE_COUNT, GroupDeletes.NONE));
    this.schema = schema;
    tombstones = new KeyTombstones(generation);
    Arrays.setAll(slices, _ -> new MemtableSlice(schema));
    sizeInBytes = (long) EMPTY_BYTES_PER_COLUMN * schema.columns().size();
  }

  void applyWrite(ByteString key, RowWrite write, long timestamp, LogValueFiles logFiles) {
    MemtableSlice slice = slices[key.getBytes()[0]];
    if (write.replacesRow() && !slice.deleteRow(key, timestamp)) {
      tombstones.addKey(key, timestamp);
      sizeInBytes += TOMBSTONE_OVERHEAD_BYTES + key.getLength();
    }
    List<@Nullable Object> values = write.values();
    if (values == null) {
      return;
    }
    slice.beginRow();
    if (values instanceof EncodedRow encoded) {
      // A row that is updated once tends to be read and replaced again, so it stays in memory.
      setEncodedValues(slice, encoded, write.replacesRow() ? LogValueFiles.NONE : logFiles);
    } else {
      for (int column = 0; column < values.size(); column++) {
        slice.setValue(column, values.get(column));
      }
    }
    for (int column = values.size(); column < schema.columns().size(); column++) {
      slice.setValue(column, schema.columns().get(column).missingValue());
    }
    sizeInBytes += slice.finishRow(key, timestamp);
  }

  private void setEncodedValues(MemtableSlice slice, EncodedRow row, LogValueFiles logFiles) {
    BinaryReader reader = row.createReader();
    for (int column = 0; column < row.size(); column++) {
      switch (reader.readByte()) {
        case BinaryWriter.NULL_TAG -> slice.setValue(column, null);
        case BinaryWriter.LONG_TAG -> slice.setLong(column, reader.readVarLong());
        case BinaryWriter.DECIMAL_TAG -> slice.setValue(column, reader.readDecimal());
        default -> {
          int length = reader.readVarInt();
          int offset = reader.skipBytes(length);
          EntryLocation location = row.getLocation();
          DataFile file =
              location == null
                      || length < MIN_LOGGED_VALUE_BYTES
                      || schema.keyColumns().contains(column)
                  ? null
                  : logFiles.retainValue(location.file(), length);
          if (location == null || file == null) {
            slice.setBytes(column, reader.getBuffer(), offset, length);
          } else {
            addValueFile(file);
            int checksum = Checksums.computeChecksum(reader.getBuffer(), offset, length);
            Block block = new Block((long) location.payloadOffset() + offset, length, checksum);
            slice.setReference(column, new ValueReference(file.getFileId(), block));
          }
        }
      }
    }
  }

  private void addValueFile(DataFile file) {
    if (!file.equals(lastValueFile)) {
      valueFiles.put(file.getFileId(), file);
      lastValueFile = file;
    }
  }

  @Override
  public DataFile getValueFile(ValueReference reference) {
    return requireNonNull(valueFiles.get(reference.fileId()));
  }

  @Override
  public Collection<DataFile> getValueFiles() {
    return valueFiles.values();
  }

  /** Returns the approximate heap bytes; for the writing thread only. */
  public long getSizeInBytes() {
    return sizeInBytes;
  }

  long getMaximumKeyWord(int slice) {
    return slices[slice].getIndex().getMaximumWord();
  }

  KeyTombstones getTombstones() {
    return tombstones;
  }

  /** Returns one scalar of a stored column. */
  public @Nullable Object getValue(SegmentReader reader, int group, int column, int row) {
    Object value = slices[group].getValue(column, row);
    return value instanceof ValueReference reference ? reader.readValue(this, reference) : value;
  }

  /** Reads byte strings, leaving the values that are in the log as references and flagging them. */
  void readUnresolved(
      int group, int column, RowSelection rows, BytesVector output, boolean[] isReference) {
    slices[group].readColumn(column, rows, output);
    for (int position = 0; position < rows.getCount(); position++) {
      isReference[position] = slices[group].isReference(column, rows.getRow(position));
    }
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
    KeyIndex.Cursor cursor =
        range.isDescending()
            ? slice.getIndex().seekEnd(range)
            : slice.getIndex().seekKey(range.low());
    while (range.isDescending()
        ? cursor.retreat() && !cursor.isBefore(range.low())
        : cursor.advance() && cursor.isBefore(range.high())) {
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
    return cursor.advance() && cursor.isBefore(range.high());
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
          ZoneMap zoneMap = ZoneMap.summarizeColumn(values, slice.hasReferences(column));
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
    MemtableSlice slice = slices[group];
    if (slice.hasReferences(column)) {
      BytesVector strings = new BytesVector();
      slice.readColumn(column, rows, strings);
      reader.resolveReferences(
          this,
          strings,
          position -> slice.isReference(column, rows.getRow(position)),
          (BytesVector) output);
    } else {
      slice.readColumn(column, rows, output);
    }
  }
}
