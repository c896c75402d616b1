package io.lepanto.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of consecutive writes to one key.
 *
 * @param replacesRow whether an earlier row may have the key, and is deleted
 * @param values the new row, or null if there is none
 */
public record RowWrite(boolean replacesRow, @Nullable List<@Nullable Object> values) {}
