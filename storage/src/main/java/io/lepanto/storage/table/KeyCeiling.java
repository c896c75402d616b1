package io.lepanto.storage.table;

import io.lepanto.common.type.ByteString;
import io.lepanto.storage.segment.Segment;

/**
 * Recognizes a key above all that one {@link TableState} has ever held, without visiting its
 * segments. That is the duplicate check of almost every insert whose keys ascend. Event loop only.
 */
public final class KeyCeiling {
  private final long segmentWord;
  private final Memtable[] memtables;

  public KeyCeiling(TableState table) {
    segmentWord =
        table.getSegmentRuns().stream()
            .mapToLong(run -> run.getSegment().getMaximumKeyWord())
            .max()
            .orElse(Long.MIN_VALUE);
    memtables = table.runs().stream().filter(Memtable.class::isInstance).toArray(Memtable[]::new);
  }

  /** Returns true only if no run has a version of {@code key}. */
  public boolean isBelowKey(ByteString key) {
    long word = Segment.computeKeyWord(key);
    boolean isBelow = segmentWord < word;
    for (Memtable memtable : memtables) {
      isBelow &= memtable.getMaximumKeyWord(key.getBytes()[0]) < word;
    }
    return isBelow;
  }
}
