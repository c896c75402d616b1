package io.lepanto.storage.segment;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.codec.Checksums;
import io.lepanto.common.io.IoPriority;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.storage.ColumnStatistics;
import io.lepanto.storage.DistinctSketch;
import io.lepanto.storage.encoding.ColumnBlock;
import io.lepanto.storage.encoding.ColumnEncoder;
import io.lepanto.storage.encoding.KeyFilter;
import io.lepanto.storage.file.Block;
import io.lepanto.storage.file.DataFile;
import io.lepanto.storage.file.DataFileWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Encodes rows that arrive in key order as a {@link Segment}. It belongs to one thread. */
public final class SegmentWriter {
  /** Bounds the memory that reading a group's byte strings takes, wide values included. */
  private static final long MAX_GROUP_STRING_BYTES = 32 << 20;

  private static final int DRAIN_BYTES = DataFileWriter.SYNC_BYTES / 2;

  private final TableSchema schema;
  private final KeyEncoder keyEncoder;
  private final @Nullable DataFileWriter fileWriter;
  private final Predicate<DataFile> shouldCopyValues;
  private final BinaryWriter buffer = new BinaryWriter();
  private final ColumnEncoder columnEncoder = new ColumnEncoder();
  private final List<RowGroup> groups = new ArrayList<>();
  private final NavigableMap<Long, Long> wideValueBytes = new TreeMap<>();
  private final List<ColumnStatistics> statistics = new ArrayList<>();
  private final int[] stringColumns;
  private long drainedBytes;
  private boolean hasKeyFilters = true;

  // The group that is being filled.
  private final RowBatch columns;
  private final boolean[] @Nullable [] isReference;
  private final LongVector timestamps = new LongVector();
  private final LongVector filterHashes = new LongVector();
  private final LongVector hashBuffer = new LongVector();
  private final List<ByteString> pageKeys = new ArrayList<>();
  private final BytesVector lastKey = new BytesVector();
  private long stringBytes;

  /**
   * Starts a segment.
   *
   * @param fileWriter receives the bytes; if null, they accumulate in memory
   * @param shouldCopyValues selects the files whose wide values are copied instead of referred to
   */
  public SegmentWriter(
      TableSchema schema,
      @Nullable DataFileWriter fileWriter,
      Predicate<DataFile> shouldCopyValues) {
    this.schema = schema;
    this.fileWriter = fileWriter;
    this.shouldCopyValues = shouldCopyValues;
    keyEncoder = new KeyEncoder(schema);
    columns = RowBatch.create(schema.getRepresentations());
    isReference = new boolean[columns.getColumnCount()][];
    stringColumns =
        IntStream.range(0, columns.getColumnCount())
            .filter(column -> columns.getColumn(column) instanceof BytesVector)
            .toArray();
    for (int column = 0; column < columns.getColumnCount(); column++) {
      statistics.add(new ColumnStatistics(null, null, 0, DistinctSketch.createRegisters()));
    }
  }

  /** Writes filters that admit every key, for a segment that is seldom searched. */
  void omitKeyFilters() {
    hasKeyFilters = false;
  }

  /** Appends the rows {@code indexes[start, start + count)}, which belong to one slice. */
  public void appendRows(SourceRows source, int[] indexes, int start, int count) {
    BytesVector keys = source.keys();
    if (count > 0
        && columns.getRowCount() > 0
        && lastKey.getData()[0] != keys.getData()[keys.getStarts()[indexes[start]]]) {
      writeGroup();
    }
    int from = start;
    while (from < start + count) {
      int limit = Math.min(start + count, from + RowGroup.MAX_ROW_COUNT - columns.getRowCount());
      int to = stringColumns.length == 0 ? limit : admitStrings(source, indexes, from, limit);
      appendKeys(keys, indexes, from, to);
      appendColumns(source, indexes, from, to);
      if (columns.getRowCount() == RowGroup.MAX_ROW_COUNT
          || stringBytes >= MAX_GROUP_STRING_BYTES) {
        writeGroup();
      }
      from = to;
    }
  }

  /** Writes the footer, and returns the bytes that no file writer has received. */
  public byte[] finish(SegmentKind kind) {
    if (columns.getRowCount() > 0) {
      writeGroup();
    }
    new SegmentFooter(schema, kind, groups, statistics, wideValueBytes).write(buffer);
    drainBuffer(0);
    return buffer.toByteArray();
  }

  /** Counts the string bytes of rows until the group is full; returns the end of those rows. */
  private int admitStrings(SourceRows source, int[] indexes, int from, int limit) {
    int to = from;
    while (to < limit && stringBytes < MAX_GROUP_STRING_BYTES) {
      int row = indexes[to++];
      for (int column : stringColumns) {
        BytesVector strings = (BytesVector) source.columns().getColumn(column);
        if (source.holdsReference(column, row)) {
          stringBytes += ValueReference.decode(strings, row).block().length();
        } else if (!strings.isNull(row)) {
          stringBytes += strings.getLengths()[row];
        }
      }
    }
    return to;
  }

  private void appendKeys(BytesVector keys, int[] indexes, int from, int to) {
    int groupRow = columns.getRowCount();
    for (int index = from; index < to; index++) {
      if (groupRow++ % ColumnBlock.PAGE_ROWS == 0) {
        pageKeys.add(KeyEncoder.copyKey(keys, indexes[index]));
      }
      long hash = hasKeyFilters ? keyEncoder.computeFilterHash(keys, indexes[index]) : 0;
      int hashCount = filterHashes.getSize();
      if (hashCount == 0 || filterHashes.getValues()[hashCount - 1] != hash) {
        filterHashes.appendLong(hash);
      }
    }
    lastKey.clear();
    lastKey.appendFrom(keys, indexes[to - 1]);
  }

  private void appendColumns(SourceRows source, int[] indexes, int from, int to) {
    for (int column = 0; column < columns.getColumnCount(); column++) {
      ColumnVector output = columns.getColumn(column);
      if (output instanceof BytesVector strings && !schema.keyColumns().contains(column)) {
        for (int index = from; index < to; index++) {
          appendString(source, column, indexes[index], strings);
        }
      } else {
        output.appendSelected(source.columns().getColumn(column), indexes, from, to - from);
      }
    }
    if (source.timestamps() == null) {
      int offset = timestamps.extend(to - from);
      Arrays.fill(timestamps.getValues(), offset, offset + to - from, 0);
    } else {
      timestamps.appendSelected(source.timestamps(), indexes, from, to - from);
    }
    columns.setRowCount(columns.getRowCount() + to - from);
  }

  private void appendString(SourceRows source, int column, int row, BytesVector output) {
    BytesVector input = (BytesVector) source.columns().getColumn(column);
    ValueReference reference;
    if (source.holdsReference(column, row)) {
      reference =
          transferValue(requireNonNull(source.valueFiles()), ValueReference.decode(input, row));
    } else if (!input.isNull(row) && input.getLengths()[row] > ValueReference.MAX_INLINE_BYTES) {
      reference = writeValue(input.getData(), input.getStarts()[row], input.getLengths()[row]);
    } else {
      output.appendFrom(input, row);
      return;
    }
    boolean[] flags = isReference[column];
    if (flags == null) {
      flags = new boolean[RowGroup.MAX_ROW_COUNT];
      isReference[column] = flags;
    }
    flags[output.getSize()] = true;
    reference.appendTo(output);
    wideValueBytes.merge(reference.fileId(), (long) reference.block().length(), Long::sum);
  }

  private ValueReference transferValue(ValueFileResolver source, ValueReference reference) {
    DataFile file = source.getValueFile(reference);
    if (!shouldCopyValues.test(file)) {
      return new ValueReference(file.getFileId(), reference.block());
    }
    byte[] value = new byte[reference.block().length()];
    file.readBlock(reference.block(), value, IoPriority.BACKGROUND);
    return writeValue(value, 0, value.length);
  }

  private ValueReference writeValue(byte[] data, int offset, int length) {
    int start = buffer.getSize();
    buffer.writeRawBytes(data, offset, length);
    return new ValueReference(ValueReference.SAME_FILE, finishBlock(start));
  }

  private void writeGroup() {
    int columnCount = columns.getColumnCount();
    Block[] blocks = new Block[columnCount + 2];
    ZoneMap[] zoneMaps = new ZoneMap[columnCount + 1];
    int[][] chunkChecksums = new int[columnCount + 1][];
    hashBuffer.reset(columns.getRowCount());
    for (int slot = 0; slot <= columnCount; slot++) {
      boolean isTimestamp = slot == columnCount;
      ColumnVector column = isTimestamp ? timestamps : columns.getColumn(slot);
      boolean[] flags = isTimestamp ? null : isReference[slot];
      int start = buffer.getSize();
      columnEncoder.encodeColumn(buffer, column, flags);
      chunkChecksums[slot] =
          PartialBlock.computeChecksums(buffer.getBuffer(), start, buffer.getSize() - start);
      blocks[slot] = finishBlock(start);
      zoneMaps[slot] = ZoneMap.summarizeColumn(column, flags != null);
      if (!isTimestamp) {
        byte[] registers = statistics.get(slot).sketch();
        zoneMaps[slot].addToSketch(column, registers, hashBuffer.getValues());
        statistics.set(
            slot, statistics.get(slot).merge(zoneMaps[slot].createStatistics(registers)));
      }
    }
    int start = buffer.getSize();
    if (hasKeyFilters) {
      KeyFilter.writeFilter(buffer, filterHashes.getValues(), filterHashes.getSize());
    } else {
      KeyFilter.writeSaturatedFilter(buffer);
    }
    blocks[columnCount + 1] = finishBlock(start);
    ByteString[] keys = pageKeys.toArray(ByteString[]::new);
    groups.add(
        new RowGroup(
            columns.getRowCount(),
            keys,
            KeyEncoder.copyKey(lastKey, 0),
            blocks,
            zoneMaps,
            chunkChecksums));
    columns.clear();
    timestamps.clear();
    filterHashes.clear();
    pageKeys.clear();
    Arrays.fill(isReference, null);
    stringBytes = 0;
  }

  /** Returns the block that the buffer holds from {@code start}. */
  private Block finishBlock(int start) {
    int length = buffer.getSize() - start;
    int checksum = Checksums.computeChecksum(buffer.getBuffer(), start, length);
    Block block = new Block(drainedBytes + start, length, checksum);
    drainBuffer(DRAIN_BYTES);
    return block;
  }

  private void drainBuffer(int minimumBytes) {
    if (fileWriter != null && buffer.getSize() >= minimumBytes) {
      fileWriter.appendBytes(buffer.getBuffer(), buffer.getSize());
      drainedBytes += buffer.getSize();
      buffer.truncate(0);
    }
  }
}
