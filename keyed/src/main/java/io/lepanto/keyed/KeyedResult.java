package io.lepanto.keyed;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one statement produced.
 *
 * @param rowCount the number of rows that it returned or wrote
 * @param rows the scalars of those rows, or no rows if the plan has no output columns
 */
public record KeyedResult(long rowCount, List<List<@Nullable Object>> rows) {}
