package io.lepanto.storage.wal;

import java.util.ArrayList;
import java.util.List;

/** The consecutive entries at the end of a log that are held in memory. */
final class EntryCache {
  private final List<LogEntry> entries = new ArrayList<>();

  /** The slots before this one are evicted, and are removed once they are the majority. */
  private int firstSlot;

  private long byteCount;

  boolean containsIndex(long index) {
    return firstSlot < entries.size()
        && entries.get(firstSlot).index() <= index
        && index <= entries.getLast().index();
  }

  LogEntry getEntry(long index) {
    return entries.get((int) (index - entries.getFirst().index()));
  }

  void addEntry(LogEntry entry) {
    entries.add(entry);
    byteCount += LogFormat.getRecordBytes(entry);
  }

  void truncateAfter(long index) {
    while (firstSlot < entries.size() && entries.getLast().index() > index) {
      byteCount -= LogFormat.getRecordBytes(entries.removeLast());
    }
    compactSlots();
  }

  /** Evicts entries up to {@code index} for as long as more than {@code retainedBytes} are held. */
  void evictThrough(long index, long retainedBytes) {
    while (byteCount > retainedBytes && entries.get(firstSlot).index() <= index) {
      byteCount -= LogFormat.getRecordBytes(entries.get(firstSlot++));
    }
    compactSlots();
  }

  private void compactSlots() {
    if (2 * firstSlot >= entries.size()) {
      entries.subList(0, firstSlot).clear();
      firstSlot = 0;
    }
  }
}
