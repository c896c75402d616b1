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
 * <p>A scan that is larger than the cache would evict every block before its reuse, and allocate as
 * fast as it reads. So a full cache admits a scanned block only if it missed recently as well.
 */
public final class BlockCache {
  private static final int ENTRY_OVERHEAD_BYTES = 128;
  private static final int MISS_HISTORY_SIZE = 1 << 14;

  private final long capacityBytes;
  private final Map<Key, Entry> entries = new ConcurrentHashMap<>();
  private final ArrayDeque<Entry> clock = new ArrayDeque<>();
  private final long[] missHashes = new long[MISS_HISTORY_SIZE];
  private final long[] missPositions = new long[MISS_HISTORY_SIZE];
  private long missedBytes;
  private long usedBytes;

  /** The length tells a block from its first chunk. */
  private record Key(DataFile file, long offset, int length) {
    long computeHash() {
      return Hashing.absorbWord(file.getFileId(), offset);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Key that
          && file.equals(that.file)
          && offset == that.offset
          && length == that.length;
    }

    @Override
    public int hashCode() {
      return (int) computeHash();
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
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  public synchronized long getUsedBytes() {
    return usedBytes;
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

  /** Records a scan's miss, and returns whether the block is worth adding. */
  public synchronized boolean shouldAdmitScanned(DataFile file, Block block) {
    if (usedBytes + block.length() + ENTRY_OVERHEAD_BYTES <= capacityBytes) {
      return true;
    }
    long hash = new Key(file, block.offset(), block.length()).computeHash();
    int slot = (int) hash & (MISS_HISTORY_SIZE - 1);
    missedBytes += block.length();
    boolean isRecent =
        missHashes[slot] == hash && missedBytes - missPositions[slot] < capacityBytes / 2;
    missHashes[slot] = hash;
    missPositions[slot] = missedBytes;
    return isRecent;
  }

  /** Adds a verified block and takes ownership of {@code data}. */
  public synchronized void addBlock(DataFile file, Block block, byte[] data) {
    Entry added = new Entry(new Key(file, block.offset(), block.length()), data);
    long addedBytes = (long) data.length + ENTRY_OVERHEAD_BYTES;
    if (addedBytes > capacityBytes || entries.putIfAbsent(added.key, added) != null) {
      return;
    }
    usedBytes += addedBytes;
    int sparedLimit = clock.size();
    while (usedBytes > capacityBytes) {
      Entry candidate = clock.removeFirst();
      if (candidate.isReferenced && sparedLimit-- > 0) {
        candidate.isReferenced = false;
        clock.addLast(candidate);
      } else {
        entries.remove(candidate.key);
        usedBytes -= candidate.data.length + ENTRY_OVERHEAD_BYTES;
      }
    }
    clock.addLast(added);
  }
}
