package io.lepanto.transaction;

import io.lepanto.common.type.ByteString;
import org.jspecify.annotations.Nullable;

/** What a statement may read through a view: one {@code key} of a table, or all of it for null. */
public record ReadTarget(long tableId, @Nullable ByteString key) {
  public static ReadTarget createForTable(long tableId) {
    return new ReadTarget(tableId, null);
  }
}
