package io.lepanto.storage;

import io.lepanto.common.type.ByteString;
import java.util.List;
import java.util.NavigableMap;

/** One step of a transaction's writes to a table. It applies on top of the earlier layers. */
public sealed interface WriteLayer {
  /** Writes that are held in memory, by key. */
  record BufferedRows(NavigableMap<ByteString, RowWrite> writes) implements WriteLayer {}

  /** The staged segments of one statement. All their deletions precede all their insertions. */
  record StagedSegments(List<Long> stagedIds) implements WriteLayer {}
}
