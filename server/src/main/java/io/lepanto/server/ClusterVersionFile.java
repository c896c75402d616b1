package io.lepanto.server;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.ChecksummedRecord;
import io.lepanto.common.codec.ClusterVersion;
import io.lepanto.common.codec.DiskFormat;
import io.lepanto.common.io.Disk;
import io.lepanto.common.io.IoPriority;
import io.lepanto.common.io.LocalDisk;
import io.lepanto.common.io.RateLimiter;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the active {@link ClusterVersion} in a data directory. Without a valid file a node writes
 * its oldest version, which any peer that accepts it can read, until a peer reports a later one.
 */
final class ClusterVersionFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterVersionFile.class);
  private static final String FILE_NAME = "version";
  private static final ChecksummedRecord ENVELOPE =
      new ChecksummedRecord(0x4C455056, DiskFormat.CLUSTER_VERSION);

  private ClusterVersionFile() {}

  /** Makes the stored version that of this process, or fails if this build does not support it. */
  static void loadVersion(Path directory) {
    Disk disk = new LocalDisk(directory, RateLimiter.UNLIMITED);
    BinaryReader stored =
        disk.exists(FILE_NAME) ? ENVELOPE.decode(disk.readFile(FILE_NAME, IoPriority.LOG)) : null;
    int version = stored == null ? ClusterVersion.getOldest() : stored.readInt();
    if (version < ClusterVersion.getOldest() || version > ClusterVersion.getNewest()) {
      throw new ConfigurationException(
          "data_directory %s has cluster version %d, but this is %s"
              .formatted(directory, version, BuildVersion.CURRENT));
    }
    if (stored == null) {
      storeVersion(disk, version);
    }
    ClusterVersion.initializeVersion(version, newVersion -> storeVersion(disk, newVersion));
    LOGGER.info("Starting {}: activeVersion={}", BuildVersion.CURRENT, version);
  }

  private static void storeVersion(Disk disk, int version) {
    disk.replaceFile(
        FILE_NAME, ENVELOPE.encode(writer -> writer.writeInt(version)), IoPriority.LOG);
  }
}
