package io.lepanto.transaction.protocol;

import io.lepanto.common.table.ScanConstraint;
import java.util.List;

/** What a transaction has read from one fragment's snapshot, without locks. */
public record ReadSet(List<KeySpan> keyReads, List<ScanRead> scanReads) {
  public static final ReadSet EMPTY = new ReadSet(List.of(), List.of());

  /** A scan, which depends on exactly the rows that satisfy {@code constraint}. */
  public record ScanRead(long tableId, ScanConstraint constraint) {}
}
