package io.lepanto.storage;

import java.util.List;

/** Approximate statistics of a table, or of its part in one fragment. */
public record TableStatistics(long rowCount, List<ColumnStatistics> columns) {}
