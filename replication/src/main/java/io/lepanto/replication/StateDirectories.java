package io.lepanto.replication;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.io.Disk;
import io.lepanto.common.io.IoPriority;
import io.lepanto.replication.register.ChecksummedRecord;
import io.lepanto.storage.wal.LogPosition;
import org.jspecify.annotations.Nullable;

/**
 * The layout of one replica's directory. A rebuild fills the next generation while the current one
 * stays usable, and then switches by replacing one small file. Every method blocks.
 *
 * <pre>
 * fragment-F/log/       the write-ahead log
 * fragment-F/state-G/   the state machine's files, for generation G
 * fragment-F/current    G and the position of the checkpoint that it began with; absent for G = 0
 * fragment-F/download   the source of the files in generation G + 1
 * </pre>
 */
final class StateDirectories {
  private static final ChecksummedRecord CURRENT = new ChecksummedRecord(0x4C455043, 1);
  private static final ChecksummedRecord DOWNLOAD = new ChecksummedRecord(0x4C455044, 1);
  private static final String STATE_PREFIX = "state-";

  record Generation(long number, LogPosition installedPosition) {
    static final Generation INITIAL = new Generation(0, LogPosition.ORIGIN);
  }

  private final Disk disk;
  private final String root;

  StateDirectories(Disk disk, int fragmentId) {
    this.disk = disk;
    root = "fragment-" + fragmentId;
  }

  String getLogDirectory() {
    return root + "/log";
  }

  String getStateDirectory(long generationNumber) {
    return root + "/" + STATE_PREFIX + generationNumber;
  }

  /**
   * Returns the current generation, and deletes the directories that neither it nor the next uses.
   */
  Generation recoverGeneration() {
    BinaryReader reader = readRecord("current", CURRENT);
    Generation generation =
        reader == null
            ? Generation.INITIAL
            : new Generation(
                reader.readLong(), new LogPosition(reader.readLong(), reader.readLong()));
    for (String name : disk.listDirectory(root)) {
      String path = root + "/" + name;
      if (name.startsWith(STATE_PREFIX)
          && !path.equals(getStateDirectory(generation.number()))
          && !path.equals(getStateDirectory(generation.number() + 1))) {
        disk.deletePath(path);
      }
    }
    return generation;
  }

  /** Returns the directory of the next generation, which keeps only files of the same source. */
  String prepareDownload(long sourceId) {
    long number = recoverGeneration().number() + 1;
    String directory = getStateDirectory(number);
    BinaryReader reader = readRecord("download", DOWNLOAD);
    if (reader == null || reader.readLong() != number || reader.readLong() != sourceId) {
      disk.createDirectories(root);
      disk.deletePath(directory);
      disk.syncDirectory(root);
      byte[] content =
          DOWNLOAD.encode(
              writer -> {
                writer.writeLong(number);
                writer.writeLong(sourceId);
              });
      disk.replaceFile(root + "/download", content, IoPriority.BACKGROUND);
    }
    disk.createDirectories(directory);
    return directory;
  }

  /** Makes the downloaded generation current, and deletes the previous one. */
  Generation installDownload(LogPosition position) {
    long number = recoverGeneration().number() + 1;
    // From here on the directory may change, so it must never pass for a partial download.
    disk.deletePath(root + "/download");
    disk.syncDirectory(root);
    byte[] content =
        CURRENT.encode(
            writer -> {
              writer.writeLong(number);
              writer.writeLong(position.epoch());
              writer.writeLong(position.index());
            });
    disk.replaceFile(root + "/current", content, IoPriority.BACKGROUND);
    return recoverGeneration();
  }

  /** Deletes everything but the log. The two descriptions sort, and so go, before the state. */
  void deleteState() {
    for (String name : disk.listDirectory(root)) {
      if (!getLogDirectory().equals(root + "/" + name)) {
        disk.deletePath(root + "/" + name);
        disk.syncDirectory(root);
      }
    }
  }

  private @Nullable BinaryReader readRecord(String name, ChecksummedRecord envelope) {
    String path = root + "/" + name;
    return disk.exists(path) ? envelope.decode(disk.readFile(path, IoPriority.BACKGROUND)) : null;
  }
}
