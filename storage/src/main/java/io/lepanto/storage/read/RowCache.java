package io.lepanto.storage.read;

import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Hashing;
import io.lepanto.storage.StoredRow;
import io.lepanto.storage.table.Run;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The decoded form of recently read segment rows, in a direct-mapped table. Segments never change,
 * so an entry never becomes wrong; the reader still checks whether its version is visible.
 */
final class RowCache {
  private static final int SLOT_COUNT = 512;
  private static final int MAX_ROW_BYTES = 4096;

  private final @Nullable Entry[] slots = new Entry[SLOT_COUNT];

  /** A row with an unmodifiable value for each column of {@code schema}. */
  record Entry(TableSchema schema, Run run, int group, int row, StoredRow stored) {}

  @Nullable Entry findRow(TableSchema schema, ByteString key) {
    Entry entry = slots[computeSlot(schema, key)];
    boolean isHit =
        entry != null && entry.stored().key().equals(key) && entry.schema().equals(schema);
    return isHit ? entry : null;
  }

  static long measureValues(StoredRow row) {
    long rowBytes = 0;
    for (Object value : row.values()) {
      rowBytes += value instanceof ByteString string ? string.getLength() : Long.BYTES;
    }
    return rowBytes;
  }

  void addRow(Entry entry) {
    if (measureValues(entry.stored()) <= MAX_ROW_BYTES) {
      slots[computeSlot(entry.schema(), entry.stored().key())] = entry;
    }
  }

  void clear() {
    Arrays.fill(slots, null);
  }

  private static int computeSlot(TableSchema schema, ByteString key) {
    return (int) Hashing.absorbWord(schema.tableId(), key.hashCode()) & (SLOT_COUNT - 1);
  }
}
