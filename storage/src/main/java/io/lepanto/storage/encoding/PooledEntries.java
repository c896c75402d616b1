package io.lepanto.storage.encoding;

import io.lepanto.common.vector.StringPool;
import org.jspecify.annotations.Nullable;

/** The strings of one {@link ColumnBlock}, as starts in a {@link StringPool}. */
public record PooledEntries(StringPool pool, int[] starts) {
  private static final int MAX_ENTRY_COUNT = 256;

  /** Pools the strings of a block, or returns null unless they are few, short and repeated. */
  public static @Nullable PooledEntries create(byte[] block, int rowCount) {
    if (block[0] != ColumnBlock.STRINGS) {
      return null;
    }
    int table = LittleEndian.getInt(block, 1);
    int entryCount = (LittleEndian.getInt(block, table) - table) / Integer.BYTES - 1;
    if (entryCount == 0 || entryCount > Math.min(MAX_ENTRY_COUNT, rowCount / 2)) {
      return null;
    }
    StringPool pool = StringPool.getCurrent();
    int[] starts = new int[entryCount];
    for (int code = 0; code < entryCount; code++) {
      int start = LittleEndian.getInt(block, table + code * Integer.BYTES);
      int end = LittleEndian.getInt(block, table + (code + 1) * Integer.BYTES);
      starts[code] = pool.addString(block, start, end - start);
      if (starts[code] == StringPool.REJECTED) {
        return null;
      }
    }
    return new PooledEntries(pool, starts);
  }
}
