package io.lepanto.storage.wal;

import io.lepanto.storage.wal.LogFormat.RecordHeader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The valid records of one segment.
 *
 * @param pieces the sequences of consecutive records. The first starts at the header, even if that
 *     leaves it empty.
 * @param syncedIndex the last index that one of the records proves to have been synced
 */
record SegmentScan(LogSegment segment, List<LogOutline> pieces, long syncedIndex) {
  static SegmentScan scanSegment(SegmentFile file, LogFormat.Header header, ByteBuffer content) {
    LogSegment segment = new LogSegment(file, header);
    List<LogOutline> pieces = new ArrayList<>();
    LogPosition last = header.previous();
    LogOutline piece = LogOutline.createEmpty(last);
    int syncedCount = 0;
    RecordHeader record = null;
    while ((record = LogFormat.findNextRecord(content, header, record)) != null) {
      long previousIndex = header.previous().index() + record.slot();
      if (previousIndex < last.index()) {
        continue; // A misdirected write has duplicated it.
      }
      if (previousIndex > last.index()) {
        pieces.add(piece.extendTo(last));
        last = new LogPosition(record.previousEpoch(), previousIndex);
        piece = LogOutline.createEmpty(last);
      }
      if (record.epoch() != last.epoch()) {
        piece = piece.extendTo(last);
      }
      last = new LogPosition(record.epoch(), previousIndex + 1);
      segment.addRecord(record.slot(), record.startOffset(), record.endOffset());
      syncedCount = Math.max(syncedCount, record.syncedCount());
    }
    pieces.add(piece.extendTo(last));
    segment.finish();
    return new SegmentScan(segment, pieces, header.previous().index() + syncedCount);
  }

  /**
   * Ends the segment at the first missing record that is not known to have been synced, either from
   * the other records or because it is at or before {@code minimumSyncedIndex}.
   */
  SegmentScan dropTornTail(long minimumSyncedIndex) {
    long lastSyncedIndex = Math.max(syncedIndex, minimumSyncedIndex);
    int count = 1;
    while (count < pieces.size()
        && pieces.get(count - 1).getLastPosition().index() < lastSyncedIndex) {
      count++;
    }
    return new SegmentScan(segment, pieces.subList(0, count), lastSyncedIndex);
  }
}
