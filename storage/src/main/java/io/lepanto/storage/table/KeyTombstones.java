package io.lepanto.storage.table;

import io.lepanto.common.type.ByteString;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.storage.file.BlockAccess;
import io.lepanto.storage.segment.SegmentReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The tombstones of a {@link Memtable}. One thread adds them. Updates and point reads use a hash
 * table, and the keys are sorted only when a scan or a flush needs their order.
 */
public final class KeyTombstones extends Tombstones {
  private final Map<ByteString, Tombstone> tombstones = new ConcurrentHashMap<>();
  private final AtomicInteger count = new AtomicInteger();

  /** The oldest tombstones in key order. Guarded by this, and replaced but never changed. */
  private List<Tombstone> sorted = List.of();

  private record Tombstone(ByteString key, long timestamp, int number) {}

  KeyTombstones(long generation) {
    super(generation);
  }

  /** Adds a tombstone unless the key has one: older runs can only hold what the first deleted. */
  void addKey(ByteString key, long timestamp) {
    if (tombstones.putIfAbsent(key, new Tombstone(key, timestamp, count.get())) == null) {
      count.incrementAndGet();
    }
  }

  @Override
  public int getCount() {
    return count.get();
  }

  @Override
  public long findTimestamp(SegmentReader reader, ByteString key, Run run, int group, int row) {
    Tombstone tombstone = tombstones.get(key);
    return tombstone == null ? GroupDeletes.NEVER : tombstone.timestamp();
  }

  @Override
  Map<Run, MatchedRows> matchRuns(List<Run> runs, int from, int to, BlockAccess access) {
    TombstoneMatcher matcher = new TombstoneMatcher(runs, access);
    BytesVector keys = new BytesVector();
    LongVector timestamps = new LongVector();
    for (Tombstone tombstone : sortTombstones(to)) {
      if (tombstone.number() < from || tombstone.number() >= to) {
        continue;
      }
      byte[] key = tombstone.key().getBytes();
      if (keys.getSize() > 0 && keys.getData()[0] != key[0]) {
        matcher.matchKeys(keys, index -> timestamps.getValues()[index]);
        keys.clear();
        timestamps.clear();
      }
      keys.appendBytes(key, 0, key.length);
      timestamps.appendLong(tombstone.timestamp());
    }
    if (keys.getSize() > 0) {
      matcher.matchKeys(keys, index -> timestamps.getValues()[index]);
    }
    return matcher.getMatches();
  }

  /** Returns at least the first {@code minCount} tombstones, in key order. */
  private synchronized List<Tombstone> sortTombstones(int minCount) {
    int sortedCount = sorted.size();
    int endNumber = Math.min(minCount, count.get());
    if (sortedCount < endNumber) {
      List<Tombstone> extended = new ArrayList<>(sorted);
      for (Tombstone tombstone : tombstones.values()) {
        if (tombstone.number() >= sortedCount && tombstone.number() < endNumber) {
          extended.add(tombstone);
        }
      }
      // The merge sort takes the sorted prefix as one run.
      extended.sort(Comparator.comparing(Tombstone::key));
      sorted = extended;
    }
    return sorted;
  }
}
