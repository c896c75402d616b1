package io.lepanto.transaction.protocol;

import io.lepanto.common.table.ScanConstraint;
import io.lepanto.transaction.KeyRange;
import java.util.List;

/** What a transaction has read from one fragment's snapshot, without locks. */
public record ReadSet(List<KeyRead> keyReads, List<ScanRead> scanReads) {
  public static final ReadSet EMPTY = new ReadSet(List.of(), List.of());

  /** A read by key. */
  public record KeyRead(long tableId, KeyRange range) {}

  /** A scan, which depends on exactly the rows that satisfy {@code constraint}. */
  public record ScanRead(long tableId, ScanConstraint constraint) {}

  public boolean isEmpty() {
    return keyReads.isEmpty() && scanReads.isEmpty();
  }
}
