package io.lepanto.storage.file;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.type.Hashing;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A node's verified blocks, bounded in bytes and evicted by the CLOCK algorithm. A hit takes no
 * lock. Cached arrays are never modified, so a reader may keep one after its eviction. Thread-safe.
 *
 * <p>The footers and delete vectors of open segments may take up to half of the capacity. Scans add
 * their blocks to a separate {@link ScanCache}.
 */
public final class BlockCache {
  private static final int ENTRY_OVERHEAD_BYTES = 128;
  private static final long MIN_GUARANTEED_BYTES = 8 << 20;

  private final long capacityBytes;
  private final long guaranteedBytes;
  private final ScanCache scanCache;
  private final Map<Key, Entry> entries = new ConcurrentHashMap<>();
  private final ArrayDeque<Entry> clock = new ArrayDeque<>();
  private final AtomicLong metadataBytes = new AtomicLong();
  private volatile long usedBytes;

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

  /** A cached block, which a frequent reader may keep to skip the lookup. */
  public static final class Entry {
    private final Key key;
    private volatile byte @Nullable [] data;

    /** A hint, so races on it are harmless. */
    private boolean isReferenced = true;

    private Entry(Key key, byte[] data) {
      this.key = key;
      this.data = data;
    }

    /** Records a use and returns the block, or null if it has been evicted. */
    public byte @Nullable [] useData() {
      if (!isReferenced) {
        isReferenced = true;
      }
      return data;
    }
  }

  public BlockCache(long capacityBytes, long scanCacheBytes) {
    this.capacityBytes = capacityBytes;
    guaranteedBytes = Math.max(capacityBytes / 2, Math.min(capacityBytes, MIN_GUARANTEED_BYTES));
    scanCache = new ScanCache(scanCacheBytes);
  }

  /** Returns the capacity that reads by key keep, whatever scans and metadata take. */
  public long getCapacityBytes() {
    return guaranteedBytes;
  }

  public ScanCache getScanCache() {
    return scanCache;
  }

  /** Counts more, or if negative fewer, bytes of metadata that cannot be evicted. */
  void addMetadataBytes(long deltaBytes) {
    metadataBytes.addAndGet(deltaBytes);
    if (deltaBytes > 0) {
      evictExcess();
    }
  }

  /** Evicts blocks until they fit beside the scan cache and the metadata, which may have grown. */
  private synchronized void evictExcess() {

    long limitBytes = computeLimitBytes();
    int sparedLimit = clock.size();
    while (usedBytes > limitBytes && !clock.isEmpty()) {
      Entry candidate = clock.removeFirst();
      if (candidate.isReferenced && sparedLimit-- > 0) {
        candidate.isReferenced = false;
        clock.addLast(candidate);
      } else {
        entries.remove(candidate.key);
        addUsedBytes(-(requireNonNull(candidate.data).length + ENTRY_OVERHEAD_BYTES));
        candidate.data = null;
      }
    }
  }

  /** Returns whether it is less than half full, so that a block is worth adding unasked. */
  public boolean hasSpareCapacity() {
    return usedBytes < computeLimitBytes() / 2;
  }

  private long computeLimitBytes() {
    return Math.max(guaranteedBytes, capacityBytes - metadataBytes.get());
  }

  private synchronized void addUsedBytes(long deltaBytes) {
    usedBytes += deltaBytes;
  }

  public synchronized long getUsedBytes() {
    return usedBytes;
  }

  public byte @Nullable [] findBlock(DataFile file, Block block) {
    Entry entry = findEntry(file, block);
    return entry == null ? null : entry.useData();
  }

  public @Nullable Entry findEntry(DataFile file, Block block) {
    return entries.get(new Key(file, block.offset(), block.length()));
  }

  /** Adds a verified block and takes ownership of {@code data}. */
  public synchronized void addBlock(DataFile file, Block block, byte[] data) {
    Entry added = new Entry(new Key(file, block.offset(), block.length()), data);
    long addedBytes = (long) data.length + ENTRY_OVERHEAD_BYTES;
    if (addedBytes > capacityBytes || entries.putIfAbsent(added.key, added) != null) {
      return;
    }
    addUsedBytes(addedBytes);
    evictExcess();
    clock.addLast(added);
  }
}
