package io.lepanto.storage;

/**
 * The approximate size of a table in one store.
 *
 * @param byteCount its memtables, segments and wide values, with the versions not yet compacted
 */
public record TableSize(long tableId, long rowCount, long byteCount) {}
