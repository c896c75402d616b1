package io.lepanto.storage.segment;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.simd.Packing;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.storage.encoding.ColumnBlock;
import io.lepanto.storage.encoding.ColumnDecoder;
import io.lepanto.storage.encoding.PooledEntries;
import io.lepanto.storage.encoding.RowSelection;
import io.lepanto.storage.file.Block;
import io.lepanto.storage.file.BlockAccess;
import io.lepanto.storage.file.BlockBatch;
import io.lepanto.storage.file.DataFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads row groups of any {@link Segment} into reused buffers. It belongs to one thread. A vector
 * of byte strings that it fills is valid until it reads another row group.
 */
public final class SegmentReader {
  /** What one read may take from the page cache before it continues off the event loop. */
  private static final int MAX_PAGE_CACHE_BYTES = 1 << 20;

  private final BlockAccess access;
  private final ColumnDecoder decoder = new ColumnDecoder();
  private final BytesVector references = new BytesVector();
  private final KeySeeker keySeeker = new KeySeeker(this);
  private byte[] @Nullable [] loadedBlocks = new byte[0][];
  private byte[] @Nullable [] buffers = new byte[0][];

  /** For a scan, the strings of each loaded block that qualifies. */
  private @Nullable PooledEntries[] pooledEntries = new PooledEntries[0];

  private @Nullable PartialBlock[] partialBlocks = new PartialBlock[0];
  private @Nullable RowGroup currentGroup;
  private final BitSet usedSlots = new BitSet();
  private @Nullable BlockBatch readAhead;
  private long bytesRead;
  private long pageCacheLimitBytes;

  public SegmentReader(BlockAccess access) {
    this.access = access;
  }

  /** Returns the encoded bytes consumed so far. */
  public long getBytesRead() {
    return bytesRead;
  }

  /** Starts a scan of a row group, some of whose blocks may be in {@code blocks}. */
  public void beginScan(@Nullable BlockBatch blocks) {
    readAhead = blocks;
    usedSlots.clear();
  }

  /** Returns the slots of the blocks that were loaded since {@link #beginScan}. */
  public BitSet getUsedSlots() {
    return usedSlots;
  }

  /** Starts a read by key, which renews the allowance of {@link BlockAccess#PAGE_CACHE}. */
  public void beginPointRead() {
    pageCacheLimitBytes = bytesRead + MAX_PAGE_CACHE_BYTES;
  }

  boolean isPointRead() {
    return access.isPointRead();
  }

  private BlockAccess getAccess() {
    return access == BlockAccess.PAGE_CACHE && bytesRead > pageCacheLimitBytes
        ? BlockAccess.NON_BLOCKING
        : access;
  }

  public KeySeeker getKeySeeker() {
    return keySeeker;
  }

  /** Drops the blocks that it holds, so that the next read goes through the cache. */
  public void forgetBlocks() {
    currentGroup = null;
    keySeeker.forgetPage();
    Arrays.fill(loadedBlocks, null);
    for (PartialBlock partial : partialBlocks) {
      if (partial != null) {
        partial.forgetChunks();
      }
    }
  }

  /** Returns an array that starts with one of the {@link RowGroup#blocks} of a group. */
  public byte[] loadBlock(Segment segment, int groupIndex, int slot) {
    RowGroup group = selectGroup(segment, groupIndex);
    usedSlots.set(slot);
    byte[] data = loadedBlocks[slot];
    if (data == null) {
      Block block = group.blocks()[slot];
      data =
          access == BlockAccess.SCAN
              ? segment.scanBlock(groupIndex, slot, getBuffer(slot, block.length()), readAhead)
              : getAccess().loadBlock(segment.getFile(), block, length -> getBuffer(slot, length));
      loadedBlocks[slot] = data;
      bytesRead += block.length();
      pooledEntries[slot] =
          access == BlockAccess.SCAN && slot < segment.getColumnCount()
              ? PooledEntries.create(data, group.rowCount())
              : null;
    }
    return data;
  }

  /** Reads rows of a column, or of the commit timestamps, into {@code output}. */
  public void readColumn(
      Segment segment, int groupIndex, int column, RowSelection rows, ColumnVector output) {
    RowGroup group = segment.getGroup(groupIndex);
    ZoneMap zoneMap = group.zoneMaps()[column];
    boolean isConstant =
        zoneMap.nullCount() == 0
            && zoneMap.minimum() instanceof Long minimum
            && minimum.equals(zoneMap.maximum());
    boolean isScannedColumn = access == BlockAccess.SCAN && column < segment.getColumnCount();
    if (isConstant && isScannedColumn && output instanceof LongVector longs) {
      longs.fillConstant((Long) requireNonNull(zoneMap.minimum()), rows.getCount());
      return;
    } else if (isConstant || !zoneMap.hasValues()) {
      output.fill(zoneMap.minimum(), rows.getCount());
      return;
    }
    byte[] block =
        access.isPointRead()
            ? loadRows(segment, groupIndex, column, rows)
            : loadBlock(segment, groupIndex, column);
    PooledEntries entries = pooledEntries[column];
    if (entries != null && output instanceof BytesVector strings) {
      decoder.decodePooled(block, group.rowCount(), rows, entries, strings);
    } else if (isScannedColumn
        && output instanceof LongVector longs
        && ColumnBlock.isConstant(block, rows)) {
      int page = rows.getRow(0) / ColumnBlock.PAGE_ROWS;
      longs.fillConstant(ColumnBlock.getMinimum(block, page), rows.getCount());
    } else if (ColumnBlock.hasReferences(block)) {
      decoder.decodeColumn(block, group.rowCount(), rows, references);
      resolveReferences(
          segment, references, index -> decoder.isReference(block, index), (BytesVector) output);
    } else {
      decoder.decodeColumn(block, group.rowCount(), rows, output);
    }
  }

  /** Reads byte strings, leaving wide values as references and flagging them as such. */
  public void readUnresolved(
      Segment segment,
      int groupIndex,
      int column,
      RowSelection rows,
      BytesVector output,
      boolean[] isReference) {
    byte[] block = loadBlock(segment, groupIndex, column);
    decoder.decodeColumn(block, segment.getGroup(groupIndex).rowCount(), rows, output);
    for (int index = 0; index < rows.getCount(); index++) {
      isReference[index] = !output.isNull(index) && decoder.isReference(block, index);
    }
  }

  /** Reads the key columns of rows into a batch from {@link KeyEncoder#createKeyBatch}. */
  public void readKeyColumns(Segment segment, int groupIndex, RowSelection rows, RowBatch output) {
    List<Integer> keyColumns = segment.getSchema().keyColumns();
    for (int index = 0; index < keyColumns.size(); index++) {
      readColumn(segment, groupIndex, keyColumns.get(index), rows, output.getColumn(index));
    }
    output.setRowCount(rows.getCount());
  }

  /** Reads the key columns of a whole group, and its encoded keys into {@code keys}. */
  public RowBatch readKeys(Segment segment, int groupIndex, BytesVector keys) {
    RowGroup group = segment.getGroup(groupIndex);
    RowSelection rows = new RowSelection();
    rows.selectRange(0, group.rowCount());
    RowBatch keyColumns = segment.getKeyEncoder().createKeyBatch();
    readKeyColumns(segment, groupIndex, rows, keyColumns);
    segment.getKeyEncoder().encodeKeys(group.getSlice(), keyColumns, keys);
    return keyColumns;
  }

  @SuppressWarnings("ReferenceEquality") // A group is identified by its one instance.
  private RowGroup selectGroup(Segment segment, int groupIndex) {
    RowGroup group = segment.getGroup(groupIndex);
    if (group != currentGroup) {
      currentGroup = group;
      keySeeker.forgetPage();
      if (loadedBlocks.length < group.blocks().length) {
        loadedBlocks = new byte[group.blocks().length][];
        buffers = Arrays.copyOf(buffers, loadedBlocks.length);
        partialBlocks = Arrays.copyOf(partialBlocks, loadedBlocks.length);
        pooledEntries = new PooledEntries[loadedBlocks.length];
      }
      Arrays.fill(loadedBlocks, null);
    }
    return group;
  }

  /**
   * Returns a column's block if it is small or cached, and otherwise only what {@code rows} need.
   */
  private byte[] loadRows(Segment segment, int groupIndex, int column, RowSelection rows) {
    RowGroup group = selectGroup(segment, groupIndex);
    DataFile file = segment.getFile();
    if (loadedBlocks[column] != null
        || group.chunkChecksums()[column].length == 0
        || rows.getCount() == 0) {
      return loadBlock(segment, groupIndex, column);
    }
    PartialBlock partial = partialBlocks[column];
    byte[] data =
        partial != null && partial.holdsBlock(group.blocks()[column])
            ? null
            : segment.findCachedColumn(getAccess(), groupIndex, column);
    if (data != null) {
      loadedBlocks[column] = data;
      return data;
    }
    if (partial == null) {
      partial = new PartialBlock();
      partialBlocks[column] = partial;
    }
    data = partial.loadRows(getAccess(), file, group, column, rows);
    bytesRead += partial.takeBytesRead();
    return data;
  }

  private byte[] getBuffer(int slot, int length) {
    byte[] buffer = buffers[slot];
    if (buffer == null || buffer.length < length) {
      int capacity = length + length / 8 + 2 * Packing.SLACK_BYTES;
      AllocationMeter.reserveBytes(this, capacity - (buffer == null ? 0 : buffer.length));
      buffer = new byte[capacity];
      buffers[slot] = buffer;
    }
    return buffer;
  }

  /** Returns one wide value, for a point read. */
  public ByteString readValue(ValueFileResolver source, ValueReference reference) {
    AllocationMeter.reserveTemporaryBytes(reference.block().length());
    bytesRead += reference.block().length();
    return ByteString.wrap(
        getAccess().loadBlock(source.getValueFile(reference), reference.block(), byte[]::new));
  }

  /** Copies {@code strings} to {@code output}, replacing each reference by its wide value. */
  public void resolveReferences(
      ValueFileResolver source, BytesVector strings, IntPredicate isReference, BytesVector output) {
    output.reset(strings.getSize());
    List<PendingValue> pending = new ArrayList<>();
    for (int index = 0; index < strings.getSize(); index++) {
      if (strings.isNull(index) || !isReference.test(index)) {
        output.copyValue(index, strings, index);
        continue;
      }
      ValueReference reference = ValueReference.decode(strings, index);
      DataFile file = source.getValueFile(reference);
      Block value = reference.block();
      bytesRead += value.length();
      if (access.isPointRead()) {
        WorkMeter.checkBeforeCopy(value.length());
        output.setBytes(index, getAccess().loadBlock(file, value, byte[]::new), 0, value.length());
      } else {
        pending.add(new PendingValue(file, value, output.allocateValue(index, value.length())));
      }
    }
    readValues(pending, output.getData());
  }

  /** Reads wide values with one transfer for each sequence that is contiguous. */
  private void readValues(List<PendingValue> values, byte[] output) {
    int next = 0;
    while (next < values.size()) {
      PendingValue first = values.get(next);
      int length = 0;
      while (next < values.size() && values.get(next).isAtDistance(first, length)) {
        length += values.get(next++).block().length();
      }
      first
          .file()
          .readBytes(first.block().offset(), output, first.start(), length, access.getPriority());
    }
    for (PendingValue value : values) {
      value.file().verifyBlock(value.block(), output, value.start());
    }
  }

  /** A wide value that belongs at {@code start} in the output's data. */
  private record PendingValue(DataFile file, Block block, int start) {
    boolean isAtDistance(PendingValue first, int distance) {
      return file.equals(first.file)
          && block.offset() == first.block.offset() + distance
          && start == first.start + distance;
    }
  }
}
