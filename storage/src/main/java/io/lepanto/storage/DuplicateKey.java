package io.lepanto.storage;

import java.util.List;

/** A primary key that two visible rows share, as the scalars of the key columns. */
public record DuplicateKey(long tableId, List<Object> keyValues) {}
