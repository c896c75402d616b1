package io.lepanto.transaction.gateway;

import io.lepanto.common.table.ScanConstraint;
import io.lepanto.transaction.protocol.KeySpan;
import io.lepanto.transaction.protocol.ReadSet;
import io.lepanto.transaction.protocol.ReadSet.ScanRead;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Collects a transaction's snapshot reads of one fragment. Beyond a limit they are widened to whole
 * tables, which bounds their memory and can only add conflicts.
 */
final class ReadRecorder {
  private static final int MAX_KEY_READ_COUNT = 1024;
  private static final int MAX_SCAN_READ_COUNT = 64;

  private final Set<KeySpan> keyReads = new LinkedHashSet<>();
  private Set<ScanRead> scanReads = new LinkedHashSet<>();

  void addKeyReads(List<KeySpan> reads) {
    keyReads.addAll(reads);
    if (keyReads.size() > MAX_KEY_READ_COUNT) {
      keyReads.forEach(read -> addScanRead(new ScanRead(read.tableId(), ScanConstraint.ALL_ROWS)));
      keyReads.clear();
    }
  }

  void addScanRead(ScanRead read) {
    scanReads.add(read);
    if (scanReads.size() > MAX_SCAN_READ_COUNT) {
      Set<ScanRead> widened = new LinkedHashSet<>();
      scanReads.forEach(scan -> widened.add(new ScanRead(scan.tableId(), ScanConstraint.ALL_ROWS)));
      scanReads = widened;
    }
  }

  ReadSet createReadSet() {
    return new ReadSet(List.copyOf(keyReads), List.copyOf(scanReads));
  }
}
