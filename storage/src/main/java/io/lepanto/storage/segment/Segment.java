package io.lepanto.storage.segment;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.io.DiskUse;
import io.lepanto.common.io.IoPriority;
import io.lepanto.common.table.Partitioning;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.storage.KeyRange;
import io.lepanto.storage.encoding.LittleEndian;
import io.lepanto.storage.file.Block;
import io.lepanto.storage.file.BlockAccess;
import io.lepanto.storage.file.BlockBatch;
import io.lepanto.storage.file.BlockCache;
import io.lepanto.storage.file.DataFile;
import io.lepanto.storage.file.ScanCache;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** An immutable file of rows in (slice, primary key) order, stored by column. Thread-safe. */
public final class Segment implements ValueFileResolver {
  private final DataFile file;
  private final SegmentFooter footer;
  private final KeyEncoder keyEncoder;
  private final RowGroup[] groups;

  // A read by random key visits every segment, so these two spare it most of the pointers.
  private final long[] lastKeyWords;
  private final BlockCache.@Nullable Entry[] filterEntries;

  private final @Nullable CachedColumns[] cachedColumns;

  private final NavigableMap<Long, DataFile> valueFiles = new TreeMap<>();
  private final int[] sliceStarts = new int[Partitioning.SLICE_COUNT + 1];

  /** The {@link ScanCache} ticket of each block of each group. */
  private final AtomicLongArray cacheTickets;

  private final int rowCount;
  private final long footerBytes;
  private final long minimumKeyWord;
  private final long maximumKeyWord;

  /**
   * Reads the footer of {@code file}, which blocks unless the file is in memory.
   *
   * @param fileResolver returns the other files that hold wide values, by id
   */
  public Segment(DataFile file, LongFunction<DataFile> fileResolver) {
    this.file = file;
    footer = SegmentFooter.read(file);
    keyEncoder = new KeyEncoder(footer.schema());
    groups = footer.groups().toArray(RowGroup[]::new);
    lastKeyWords =
        Arrays.stream(groups).mapToLong(group -> computeKeyWord(group.lastKey())).toArray();
    cachedColumns = new CachedColumns[groups.length];
    filterEntries = new BlockCache.Entry[groups.length];
    for (long fileId : footer.wideValueBytes().keySet()) {
      valueFiles.put(
          fileId, fileId == ValueReference.SAME_FILE ? file : fileResolver.apply(fileId));
    }
    int totalRowCount = 0;
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (RowGroup group : groups) {
      sliceStarts[group.getSlice() + 1]++;
      totalRowCount += group.rowCount();
      minimum = Math.min(minimum, computeKeyWord(group.getFirstKey()));
      maximum = Math.max(maximum, computeKeyWord(group.lastKey()));
    }
    for (int slice = 0; slice < Partitioning.SLICE_COUNT; slice++) {
      sliceStarts[slice + 1] += sliceStarts[slice];
    }
    cacheTickets =
        new AtomicLongArray(groups.length == 0 ? 0 : groups.length * groups[0].blocks().length);
    footerBytes = footer.estimateRetainedBytes();
    rowCount = totalRowCount;
    minimumKeyWord = minimum;
    maximumKeyWord = maximum;
  }

  /** Returns the eight bytes that follow the slice of {@code key}, as a long in the same order. */
  public static long computeKeyWord(ByteString key) {
    byte[] bytes = key.getBytes();
    if (bytes.length <= Long.BYTES) {
      bytes = Arrays.copyOf(bytes, 1 + Long.BYTES);
    }
    return Long.reverseBytes(LittleEndian.getLong(bytes, 1)) ^ Long.MIN_VALUE;
  }

  public DataFile getFile() {
    return file;
  }

  /** Persists a staged segment. If it has new rows and disk space is low, it fails with 53100. */
  public void persistUncommitted() {
    if (file.isInMemory() && !footer.isDeletion()) {
      DiskUse.UNCOMMITTED_SEGMENT.checkSpace(file.getDisk(), file.getSize());
    }
    file.persist();
  }

  public SegmentFooter getFooter() {
    return footer;
  }

  /** Returns the approximate heap bytes of the footer. */
  public long getFooterBytes() {
    return footerBytes;
  }

  public TableSchema getSchema() {
    return footer.schema();
  }

  public KeyEncoder getKeyEncoder() {
    return keyEncoder;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns the number of stored columns, which is also the index of the commit timestamps. */
  public int getColumnCount() {
    return footer.schema().columns().size();
  }

  public RowGroup getGroup(int groupIndex) {
    return groups[groupIndex];
  }

  /** Returns the index of the first group of {@code slice} or a later slice, or the group count. */
  public int getFirstGroup(int slice) {
    return sliceStarts[slice];
  }

  /** Returns the smallest {@link #computeKeyWord} of any row. */
  public long getMinimumKeyWord() {
    return minimumKeyWord;
  }

  public long getMaximumKeyWord() {
    return maximumKeyWord;
  }

  /** Returns the files that hold this segment's wide values, which may include its own. */
  public Collection<DataFile> getValueFiles() {
    return valueFiles.values();
  }

  /** Returns the bytes of wide values in {@code valueFile} that this segment refers to. */
  public long getWideValueBytes(DataFile valueFile) {
    long fileId = valueFile.equals(file) ? ValueReference.SAME_FILE : valueFile.getFileId();
    return footer.wideValueBytes().getOrDefault(fileId, 0L);
  }

  /** Returns the size of the file plus the wide values that the rows refer to in other files. */
  public long computeTotalBytes() {
    long valueBytes = footer.wideValueBytes().values().stream().mapToLong(Long::longValue).sum();
    return file.getSize() - getWideValueBytes(file) + valueBytes;
  }

  @Override
  public DataFile getValueFile(ValueReference reference) {
    return requireNonNull(valueFiles.get(reference.fileId()));
  }

  /** Returns the blocks in the selected slots of a group that a scan would read from the device. */
  public List<Block> listUncachedBlocks(int groupIndex, IntPredicate isSlotSelected) {
    Block[] blocks = groups[groupIndex].blocks();
    List<Block> uncached = new ArrayList<>();
    ScanCache scanCache = file.getBlockCache().getScanCache();
    for (int slot = 0; slot < blocks.length; slot++) {
      if (isSlotSelected.test(slot)
          && !scanCache.hasBlock(
              cacheTickets.get(groupIndex * blocks.length + slot), blocks[slot].length())
          && !file.isCached(blocks[slot])) {
        uncached.add(blocks[slot]);
      }
    }
    return uncached;
  }

  /** Returns an array that starts with a verified block: {@code buffer}, or a cached one. */
  byte[] scanBlock(int groupIndex, int slot, byte[] buffer, @Nullable BlockBatch readAhead) {
    Block[] blocks = groups[groupIndex].blocks();
    Block block = blocks[slot];
    BlockCache blockCache = file.getBlockCache();
    ScanCache scanCache = blockCache.getScanCache();
    int ticketIndex = groupIndex * blocks.length + slot;
    long ticket = cacheTickets.get(ticketIndex);
    if (scanCache.tryCopyBlock(ticket, block.length(), buffer)) {
      return buffer;
    }
    byte[] cached = blockCache.findBlock(file, block);
    if (cached != null) {
      return cached;
    }
    boolean isFromDevice = true;
    if (readAhead == null || !readAhead.tryCopyBlock(block, buffer)) {
      isFromDevice = !file.isCached(block);
      if (isFromDevice) {
        file.readUncached(block, buffer);
      } else {
        file.readBytes(block.offset(), buffer, 0, block.length(), IoPriority.QUERY);
      }
    }
    file.verifyBlock(block, buffer, 0);
    cacheTickets.set(
        ticketIndex, scanCache.recordMiss(ticket, buffer, block.length(), isFromDevice));
    return buffer;
  }

  /** Returns the first group whose last key is not below {@code key}, or the group count. */
  int findGroup(ByteString key) {
    int slice = key.getBytes()[0];
    long word = computeKeyWord(key);
    return KeyEncoder.findFirst(
        sliceStarts[slice],
        sliceStarts[slice + 1],
        index ->
            lastKeyWords[index] == word
                ? groups[index].lastKey().compareTo(key) >= 0
                : lastKeyWords[index] > word);
  }

  long getLastKeyWord(int groupIndex) {
    return lastKeyWords[groupIndex];
  }

  /** See {@link CachedColumns#findBlock}. */
  byte @Nullable [] findCachedColumn(BlockAccess access, int groupIndex, int column) {
    Block[] blocks = groups[groupIndex].blocks();
    CachedColumns columns = cachedColumns[groupIndex];
    if (columns == null) {
      columns = new CachedColumns(blocks.length);
      cachedColumns[groupIndex] = columns;
    }
    return columns.findBlock(access, file, blocks[column], column);
  }

  /** Returns the key filter of a group, with its exact length, if the block cache has it. */
  byte @Nullable [] findCachedFilter(int groupIndex) {
    BlockCache.Entry entry = filterEntries[groupIndex];
    byte[] filter = entry == null ? null : entry.useData();
    if (filter != null) {
      return filter;
    }
    Block[] blocks = groups[groupIndex].blocks();
    entry = file.getBlockCache().findEntry(file, blocks[blocks.length - 1]);
    filterEntries[groupIndex] = entry;
    return entry == null ? null : entry.useData();
  }

  /** Returns false only if no key lies in {@code range}, judging by the metadata in memory. */
  public boolean mayOverlapRange(KeyRange range) {
    int groupIndex = findGroup(range.low());
    return groupIndex < sliceStarts[range.getSlice() + 1]
        && groups[groupIndex].getFirstKey().compareTo(range.high()) < 0;
  }

  /** Returns false only if the two segments have no key in common. */
  public boolean mayOverlapSegment(Segment other) {
    return minimumKeyWord <= other.maximumKeyWord && other.minimumKeyWord <= maximumKeyWord;
  }

  /** Loads the key filters into the cache, and the columns too if they fit {@code limitBytes}. */
  public void warmCache(long limitBytes) {
    long totalBytes = file.getSize() - getWideValueBytes(file);
    for (RowGroup group : groups) {
      Block[] blocks = group.blocks();
      for (int slot = totalBytes <= limitBytes ? 0 : blocks.length - 1;
          slot < blocks.length;
          slot++) {
        byte[] data = new byte[blocks[slot].length()];
        file.readBlock(blocks[slot], data, IoPriority.BACKGROUND);
        file.getBlockCache().addBlock(file, blocks[slot], data);
      }
    }
  }
}
