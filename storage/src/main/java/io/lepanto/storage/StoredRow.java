package io.lepanto.storage;

import io.lepanto.common.type.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One version of a row.
 *
 * @param values a scalar for each column of the table's newest schema
 * @param commitTimestamp {@link #UNCOMMITTED} for a row of the reader's own write set; a timestamp
 *     at or below the store's horizon may be reported as 0
 */
public record StoredRow(ByteString key, List<@Nullable Object> values, long commitTimestamp) {
  public static final long UNCOMMITTED = -1;
}
