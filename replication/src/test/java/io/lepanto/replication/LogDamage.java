package io.lepanto.replication;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.io.DiskFile;
import io.lepanto.common.io.IoPriority;
import io.lepanto.simulation.SimulatedDisk;
import java.nio.ByteBuffer;

/** The ways in which a stopped node's disk loses the log record of one value. */
enum LogDamage {
  FLIPPED_BIT,
  ZEROED_SUFFIX,
  TRUNCATED_SEGMENT,
  DAMAGED_HEADER,
  DELETED_SEGMENT,
  DELETED_LOG,
  DELETED_REPLICA,
  EMPTY_DISK;

  void damageRecord(SimulatedDisk disk, int fragmentId, long value) {
    disk.restorePower();
    String directory = "fragment-" + fragmentId;
    switch (this) {
      case DELETED_LOG -> disk.deletePath(directory + "/log");
      case DELETED_REPLICA -> disk.deletePath(directory);
      case EMPTY_DISK -> disk.erase();
      default -> {
        BinaryWriter pattern = new BinaryWriter();
        pattern.writeLong(value);
        for (String name : disk.listDirectory(directory + "/log")) {
          damageSegment(disk, directory + "/log/" + name, pattern.toByteArray());
        }
      }
    }
    disk.restoreImage(disk.createImage());
  }

  private void damageSegment(SimulatedDisk disk, String path, byte[] pattern) {
    byte[] content = disk.readFile(path, IoPriority.LOG);
    int offset = new String(content, ISO_8859_1).indexOf(new String(pattern, ISO_8859_1));
    if (offset < 0) {
      return;
    }
    try (DiskFile file = disk.openFile(path)) {
      switch (this) {
        case ZEROED_SUFFIX ->
            file.write(offset, ByteBuffer.allocate(content.length - offset), IoPriority.LOG);
        case TRUNCATED_SEGMENT -> file.truncate(offset);
        case DELETED_SEGMENT -> disk.deletePath(path);
        default -> {
          content[this == DAMAGED_HEADER ? 0 : offset] ^= 1;
          file.write(0, ByteBuffer.wrap(content), IoPriority.LOG);
        }
      }
    }
  }

  boolean keepsEarlierRecords() {
    return this == FLIPPED_BIT || this == ZEROED_SUFFIX || this == TRUNCATED_SEGMENT;
  }
}
