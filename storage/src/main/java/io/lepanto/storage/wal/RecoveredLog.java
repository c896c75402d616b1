package io.lepanto.storage.wal;

import io.lepanto.common.io.Disk;
import io.lepanto.common.io.IoPriority;
import io.lepanto.storage.wal.LogEndFile.LogEnd;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * What a log directory holds. An invalid record is a torn write, which ends the log, unless a later
 * record, a later segment or the {@link LogEndFile} shows that it was synced. Then it is damage,
 * which divides the log into ranges.
 *
 * @param segments all segments, in sequence order
 * @param mainRange the range that the log continues: the last one that contains the checkpoint, or
 *     else the last one
 * @param otherRanges the remaining readable entries, superseded ones included. A position
 *     identifies an entry for good, so any of them can fill a gap in another log.
 */
record RecoveredLog(
    List<LogSegment> segments, LogRange mainRange, List<LogRange> otherRanges, LogEnd end) {

  /** Reads every segment, makes it durable, and deletes the files that hold none. Blocks. */
  static RecoveredLog recoverLog(Disk disk, String directory, long checkpointIndex) {
    List<SegmentScan> scans = scanSegments(disk, directory);
    LogEnd end = LogEndFile.readEnd(disk, directory);
    if (end == null) {
      boolean predatesEndFile = !scans.isEmpty() && scans.getLast().segment().isChained();
      end = predatesEndFile ? LogEnd.INITIAL : LogEnd.INITIAL.withLoss(LogPosition.UNKNOWN);
    }
    long lastSequence = scans.isEmpty() ? 0 : scans.getLast().segment().getSequence();
    if (lastSequence >= end.sequence() && !scans.isEmpty()) {
      SegmentScan last =
          scans
              .removeLast()
              .dropTornTail(lastSequence == end.sequence() ? end.synced().index() : 0);
      last.segment().rewriteRecordsAfter(last.syncedIndex());
      scans.add(last);
    }

    List<LogRange> otherRanges = new ArrayList<>();
    List<LogRange> ranges = joinSegments(scans, otherRanges);
    LogRange mainRange =
        ranges.reversed().stream()
            .filter(range -> range.outline().containsIndex(checkpointIndex))
            .findFirst()
            .orElse(ranges.getLast());
    LogPosition expectedLast =
        end.lost()
            .max(ranges.getLast().outline().getLastPosition())
            .max(lastSequence <= end.sequence() ? end.synced() : LogPosition.ORIGIN);
    ranges.remove(mainRange);
    otherRanges.addAll(ranges);
    otherRanges.removeIf(range -> range.outline().epochEnds().isEmpty());
    boolean hasLoss = mainRange.outline().getLastPosition().isBefore(expectedLast);
    return new RecoveredLog(
        scans.stream().map(SegmentScan::segment).toList(),
        mainRange,
        otherRanges,
        end.withLoss(hasLoss ? expectedLast : LogPosition.ORIGIN));
  }

  private static List<SegmentScan> scanSegments(Disk disk, String directory) {
    List<SegmentScan> scans = new ArrayList<>();
    for (String name : disk.listDirectory(directory)) {
      if (name.equals(LogEndFile.NAME)) {
        continue;
      }
      String path = directory + "/" + name;
      ByteBuffer content = ByteBuffer.wrap(disk.readFile(path, IoPriority.FOREGROUND));
      LogFormat.Header header = LogFormat.readHeader(content);
      if (header == null) {
        disk.deletePath(path);
      } else {
        SegmentFile file = new SegmentFile(disk, path, content.capacity(), false);
        scans.add(SegmentScan.scanSegment(file, header, content));
      }
    }
    scans.sort(Comparator.comparingLong(scan -> scan.segment().getSequence()));
    return scans;
  }

  /**
   * Returns the log's ranges in order, and adds those that a truncation cut to {@code cutRanges}.
   */
  private static List<LogRange> joinSegments(List<SegmentScan> scans, List<LogRange> cutRanges) {
    List<LogRange> ranges = new ArrayList<>();
    ranges.add(new LogRange(LogOutline.createEmpty(LogPosition.ORIGIN), List.of()));
    for (SegmentScan scan : scans) {
      LogSegment segment = scan.segment();
      LogOutline first = scan.pieces().getFirst();
      int slot = ranges.size() - 1;
      while (slot >= 0 && !ranges.get(slot).outline().containsPosition(first.base())) {
        slot--;
      }
      if (slot >= 0) {
        LogRange continued = ranges.get(slot).append(first, segment);
        List<LogRange> replaced = ranges.subList(slot, ranges.size());
        replaced.removeIf(range -> range.outline().getLastPosition().equals(first.base()));
        cutRanges.addAll(replaced);
        replaced.clear();
        ranges.add(continued);
      } else {
        if (segment.isReset()) {
          ranges.clear();
        }
        ranges.add(new LogRange(first, List.of(segment)));
      }
      for (LogOutline piece : scan.pieces().subList(1, scan.pieces().size())) {
        ranges.add(new LogRange(piece, List.of(segment)));
      }
    }
    return ranges;
  }
}
