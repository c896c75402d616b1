package io.lepanto.storage.file;

import io.lepanto.common.type.Hashing;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A node's verified blocks, bounded in bytes and evicted by the CLOCK algorithm. A hit takes no
 * lock. Cached arrays are never modified, so a reader may keep one after its eviction. Thread-safe.
 *
 * <p>Scans add their blocks to a {@link ScanCache}, which may take up to half of the capacity.
 */
public final class BlockCache {
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  private final long capacityBytes;
  private final ScanCache scanCache;
  private final Map<Key, Entry> entries = new ConcurrentHashMap<>();
  private final ArrayDeque<Entry> clock = new ArrayDeque<>();
  private long usedBytes;

  /** The length tells a block from its first chunk. */
  private record Key(DataFile file, long offset, int length) {

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Key that
          && file.equals(that.file)
          && offset == that.offset
          && length == that.length;
    }

    @Override
    public int hashCode() {
      return (int) Hashing.absorbWord(file.getFileId(), offset);
    }
  }

  private static final class Entry {
    private final Key key;
    private final byte[] data;

    /** A hint, so races on it are harmless. */
    private boolean isReferenced = true;

    Entry(Key key, byte[] data) {
      this.key = key;
      this.data = data;
    }
  }

  public BlockCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    scanCache = new ScanCache(capacityBytes / 2);
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  public ScanCache getScanCache() {
    return scanCache;
  }

  /** Evicts blocks until they fit beside the scan cache, which may have grown. */
  public synchronized void evictExcess() {
    int sparedLimit = clock.size();
    while (getUsedBytes() > capacityBytes && !clock.isEmpty()) {
      Entry candidate = clock.removeFirst();
      if (candidate.isReferenced && sparedLimit-- > 0) {
        candidate.isReferenced = false;
        clock.addLast(candidate);
      } else {
        entries.remove(candidate.key);
        usedBytes -= candidate.data.length + ENTRY_OVERHEAD_BYTES;
      }
    }
  }

  public synchronized long getUsedBytes() {
    return usedBytes + scanCache.getAllocatedBytes();
  }

  public byte @Nullable [] findBlock(DataFile file, Block block) {
    Entry entry = entries.get(new Key(file, block.offset(), block.length()));
    if (entry == null) {
      return null;
    }
    if (!entry.isReferenced) {
      entry.isReferenced = true;
    }
    return entry.data;
  }

  /** Adds a verified block and takes ownership of {@code data}. */
  public synchronized void addBlock(DataFile file, Block block, byte[] data) {
    Entry added = new Entry(new Key(file, block.offset(), block.length()), data);
    long addedBytes = (long) data.length + ENTRY_OVERHEAD_BYTES;
    if (addedBytes > capacityBytes - scanCache.getAllocatedBytes()
        || entries.putIfAbsent(added.key, added) != null) {
      return;
    }
    usedBytes += addedBytes;
    evictExcess();
    clock.addLast(added);
  }
}
