package io.lepanto.replication;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.ChecksummedRecord;
import io.lepanto.common.codec.DiskFormat;
import io.lepanto.common.io.Disk;
import io.lepanto.common.io.IoPriority;
import io.lepanto.storage.wal.LogPosition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The layout of one replica's directory. A rebuild fills the next generation while the current one
 * stays usable, and then switches by replacing one small file. Every method blocks. Thread-safe.
 *
 * <pre>
 * fragment-F/log/       the write-ahead log
 * fragment-F/state-G/   the state machine's files, for generation G
 * fragment-F/current    G and the position of the checkpoint that it began with; absent for G = 0
 * fragment-F/download   the source of the files in generation G + 1
 * </pre>
 */
final class StateDirectories {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateDirectories.class);
  private static final ChecksummedRecord CURRENT =
      new ChecksummedRecord(0x4C455043, DiskFormat.GENERATION);
  private static final ChecksummedRecord DOWNLOAD =
      new ChecksummedRecord(0x4C455044, DiskFormat.DOWNLOAD);
  private static final String STATE_PREFIX = "state-";

  record Generation(long number, LogPosition installedPosition) {
    static final Generation INITIAL = new Generation(0, LogPosition.ORIGIN);
  }

  private final Disk disk;
  private final String root;

  /** What the file {@code current} should contain. */
  private Generation currentGeneration = Generation.INITIAL;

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
  synchronized Generation recoverGeneration() {
    BinaryReader reader = readRecord("current", CURRENT);
    Generation generation =
        reader == null
            ? currentGeneration
            : new Generation(reader.readLong(), LogPosition.readFrom(reader));
    currentGeneration = generation;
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
  synchronized Generation installDownload(LogPosition position) {
    long number = recoverGeneration().number() + 1;
    // From here on the directory may change, so it must never pass for a partial download.
    disk.deletePath(root + "/download");
    disk.syncDirectory(root);
    writeGeneration(new Generation(number, position));
    return recoverGeneration();
  }

  /** Rewrites the file {@code current} if it is damaged or missing. */
  synchronized void repairGeneration() {
    if (currentGeneration.number() > 0 && readRecord("current", CURRENT) == null) {
      LOGGER.error("Rewriting a damaged file: path={}/current", root);
      writeGeneration(currentGeneration);
    }
  }

  /** Deletes everything but the log. The two descriptions sort, and so go, before the state. */
  synchronized void deleteState() {
    currentGeneration = Generation.INITIAL;
    for (String name : disk.listDirectory(root)) {
      if (!getLogDirectory().equals(root + "/" + name)) {
        disk.deletePath(root + "/" + name);
        disk.syncDirectory(root);
      }
    }
  }

  private void writeGeneration(Generation generation) {
    byte[] content =
        CURRENT.encode(
            writer -> {
              writer.writeLong(generation.number());
              generation.installedPosition().writeTo(writer);
            });
    disk.replaceFile(root + "/current", content, IoPriority.BACKGROUND);
  }

  private @Nullable BinaryReader readRecord(String name, ChecksummedRecord envelope) {
    String path = root + "/" + name;
    return disk.exists(path) ? envelope.decode(disk.readFile(path, IoPriority.BACKGROUND)) : null;
  }
}
