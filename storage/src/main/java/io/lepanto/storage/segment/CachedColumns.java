package io.lepanto.storage.segment;

import io.lepanto.storage.file.Block;
import io.lepanto.storage.file.BlockAccess;
import io.lepanto.storage.file.BlockCache;
import io.lepanto.storage.file.ColdBlockException;
import io.lepanto.storage.file.DataFile;
import org.jspecify.annotations.Nullable;

/**
 * The whole blocks of one row group that point reads find in the cache. Such a block is decoded in
 * place, whereas a {@link PartialBlock} costs a hash lookup and a copy for each chunk. The fields
 * are hints, so races on them are harmless. See journal/secondary-indexes.md.
 */
final class CachedColumns {
  /** The partial reads that together cost about as much as reading a whole block. */
  private static final int READS_BEFORE_CACHING = 8;

  private final BlockCache.@Nullable Entry[] entries;
  private final int[] partialReadCounts;

  CachedColumns(int slotCount) {
    entries = new BlockCache.Entry[slotCount];
    partialReadCounts = new int[slotCount];
  }

  /** Returns the whole {@code block}, or null if the caller should read only a part of it. */
  byte @Nullable [] findBlock(BlockAccess access, DataFile file, Block block, int slot) {
    BlockCache.Entry entry = entries[slot];
    byte[] data = entry == null ? null : entry.useData();
    if (data != null) {
      return data;
    }
    BlockCache cache = file.getBlockCache();
    entry = cache.findEntry(file, block);
    entries[slot] = entry;
    if (entry != null) {
      return entry.useData();
    }
    if (access != BlockAccess.PAGE_CACHE
        || ++partialReadCounts[slot] % READS_BEFORE_CACHING != 0
        || !cache.hasSpareCapacity()) {
      return null;
    }
    try {
      return access.loadBlock(file, block, byte[]::new);
    } catch (ColdBlockException _) {
      return null; // The part that the read needs may still be in memory.
    }
  }
}
