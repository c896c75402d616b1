package io.lepanto.transaction.protocol;

import io.lepanto.common.type.ByteString;
import io.lepanto.storage.KeyRange;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The target of a lock or of a read by key: one key of a table, or the keys from {@code low},
 * inclusive, to {@code high}, exclusive.
 *
 * @param high null for the single key {@code low}
 */
public record KeySpan(long tableId, ByteString low, @Nullable ByteString high) {
  public static KeySpan createForKey(long tableId, ByteString key) {
    return new KeySpan(tableId, key, null);
  }

  public static KeySpan createForRange(long tableId, KeyRange range) {
    return new KeySpan(tableId, range.low(), range.high());
  }

  /** Returns the span that stands for a table's schema. No row has its key. */
  public static KeySpan createForSchema(long tableId) {
    return createForKey(tableId, ByteString.EMPTY);
  }

  /** Returns the smallest byte string above {@code key}. */
  public static ByteString computeNextKey(ByteString key) {
    return ByteString.wrap(Arrays.copyOf(key.getBytes(), key.getLength() + 1));
  }

  public boolean isSchema() {
    return high == null && low.getLength() == 0;
  }

  public KeyRange toRange() {
    return new KeyRange(low, high == null ? computeNextKey(low) : high);
  }

  public boolean overlaps(KeySpan other) {
    return tableId == other.tableId && reachesKey(other.low) && other.reachesKey(low);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof KeySpan that
        && tableId == that.tableId
        && low.equals(that.low)
        && Objects.equals(high, that.high);
  }

  @Override
  public int hashCode() {
    return 31 * Long.hashCode(tableId) + low.hashCode();
  }

  private boolean reachesKey(ByteString key) {
    return high == null ? low.compareTo(key) >= 0 : high.compareTo(key) > 0;
  }
}
