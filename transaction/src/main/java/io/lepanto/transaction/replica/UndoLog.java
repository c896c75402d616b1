package io.lepanto.transaction.replica;

import io.lepanto.storage.TableWrites;
import io.lepanto.storage.WriteSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The actions that undo a participant's changes since its transaction's first savepoint, oldest
 * first. They retain only rows that count toward the limit on its buffered writes.
 */
final class UndoLog {
  /** The rows, by their buffered bytes, that one task of the event loop may undo. */
  private static final long MAX_STEP_BYTES = 256 << 10;

  private static final long ENTRY_BYTES = 128;

  private record Entry(int subtransactionId, long byteCount, Runnable action) {}

  private final List<Entry> entries = new ArrayList<>();

  /** For each table with undone writes, whether any of those were staged segments. */
  private final Map<Long, Boolean> undoneTables = new TreeMap<>();

  void addAction(int subtransactionId, Runnable action) {
    entries.add(new Entry(subtransactionId, 0, action));
  }

  /** Appends {@code later} to {@code writes} for the given subtransaction. */
  void appendWrites(int subtransactionId, WriteSet writes, WriteSet later) {
    entries.add(
        new Entry(subtransactionId, later.getBufferedBytes(), writes.appendWritesWithUndo(later)));
    boolean isStaged = !later.getStagedIds().isEmpty();
    for (TableWrites table : later.getTables()) {
      long tableId = table.getTableId();
      addAction(subtransactionId, () -> undoneTables.merge(tableId, isStaged, Boolean::logicalOr));
    }
  }

  /** Undoes a bounded part of the changes since {@code savepointId}; true if none is left. */
  boolean undoStep(int savepointId) {
    for (long byteCount = 0; byteCount < MAX_STEP_BYTES; ) {
      if (entries.isEmpty() || entries.getLast().subtransactionId() < savepointId) {
        return true;
      }
      Entry entry = entries.removeLast();
      entry.action().run();
      byteCount += ENTRY_BYTES + entry.byteCount();
    }
    return false;
  }

  boolean hasUndoneTable(long tableId) {
    return undoneTables.containsKey(tableId);
  }

  List<Long> listUndoneStagedTableIds() {
    return undoneTables.entrySet().stream()
        .filter(Map.Entry::getValue)
        .map(Map.Entry::getKey)
        .toList();
  }
}
