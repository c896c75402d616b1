package io.lepanto.storage.table;

import io.lepanto.common.type.ByteString;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.storage.segment.SegmentReader;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;

/** The tombstones of a {@link Memtable}. One thread adds them. */
public final class KeyTombstones implements Tombstones {
  private final long generation;
  private final NavigableMap<ByteString, Tombstone> tombstones = new ConcurrentSkipListMap<>();
  private final AtomicInteger count = new AtomicInteger();

  private record Tombstone(long timestamp, int number) {}

  KeyTombstones(long generation) {
    this.generation = generation;
  }

  /** Adds a tombstone unless the key has one: older runs can only hold what the first deleted. */
  void addKey(ByteString key, long timestamp) {
    if (tombstones.putIfAbsent(key, new Tombstone(timestamp, count.get())) == null) {
      count.incrementAndGet();
    }
  }

  @Override
  public long getGeneration() {
    return generation;
  }

  @Override
  public int getCount() {
    return count.get();
  }

  @Override
  public long findTimestamp(SegmentReader reader, ByteString key) {
    Tombstone tombstone = tombstones.get(key);
    return tombstone == null ? GroupDeletes.NEVER : tombstone.timestamp();
  }

  @Override
  public void visitBatches(SegmentReader reader, int from, int to, BatchVisitor visitor) {
    BytesVector keys = new BytesVector();
    LongVector timestamps = new LongVector();
    for (Map.Entry<ByteString, Tombstone> entry : tombstones.entrySet()) {
      Tombstone tombstone = entry.getValue();
      if (tombstone.number() < from || tombstone.number() >= to) {
        continue;
      }
      byte[] key = entry.getKey().getBytes();
      if (keys.getSize() > 0 && keys.getData()[0] != key[0]) {
        visitor.visitBatch(keys, timestamps);
        keys.clear();
        timestamps.clear();
      }
      keys.appendBytes(key, 0, key.length);
      timestamps.appendLong(tombstone.timestamp());
    }
    if (keys.getSize() > 0) {
      visitor.visitBatch(keys, timestamps);
    }
  }
}
