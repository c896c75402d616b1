package io.lepanto.storage.wal;

import io.lepanto.common.io.Disk;
import io.lepanto.common.io.IoPriority;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * What a log directory holds. Segments are replayed in sequence order. One that does not continue
 * the log so far starts it anew, so damage costs the entries before it and never the latest ones,
 * unless it is in the last segment. There it cannot be told from a torn write; replication treats
 * both as an old disk.
 */
record RecoveredLog(List<LogSegment> segments, LogOutline outline) {
  private record ScannedSegment(LogSegment segment, LogOutline outline) {}

  /** Reads every segment, makes it durable, and deletes the files that hold none. Blocks. */
  static RecoveredLog recoverLog(Disk disk, String directory) {
    List<ScannedSegment> scannedSegments = new ArrayList<>();
    for (String name : disk.listDirectory(directory)) {
      String path = directory + "/" + name;
      ByteBuffer content = ByteBuffer.wrap(disk.readFile(path, IoPriority.FOREGROUND));
      LogFormat.Header header = LogFormat.readHeader(content);
      if (header == null) {
        disk.deletePath(path);
      } else {
        SegmentFile file = new SegmentFile(disk, path, content.capacity(), false);
        scannedSegments.add(scanSegment(new LogSegment(file, header), content));
        // A killed process leaves writes that can be read but would not survive a power loss.
        file.getFile().sync();
      }
    }
    scannedSegments.sort(Comparator.comparingLong(scanned -> scanned.segment().getSequence()));
    LogOutline outline = LogOutline.createEmpty(LogPosition.ORIGIN);
    for (ScannedSegment scanned : scannedSegments) {
      LogPosition previous = scanned.outline().base();
      outline =
          outline.containsPosition(previous)
              ? outline.truncateAfter(previous.index())
              : LogOutline.createEmpty(previous);
      for (LogPosition epochEnd : scanned.outline().epochEnds()) {
        outline = outline.extendTo(epochEnd);
      }
    }
    return new RecoveredLog(
        scannedSegments.stream().map(ScannedSegment::segment).toList(), outline);
  }

  private static ScannedSegment scanSegment(LogSegment segment, ByteBuffer content) {
    LogPosition last = segment.getPreviousPosition();
    LogOutline outline = LogOutline.createEmpty(last);
    LogEntry entry;
    while ((entry = LogFormat.readRecord(content, last.index() + 1)) != null) {
      if (entry.epoch() != last.epoch()) {
        outline = outline.extendTo(last);
      }
      last = entry.getPosition();
      segment.addEntry(entry);
    }
    segment.finish();
    return new ScannedSegment(segment, outline.extendTo(last));
  }
}
