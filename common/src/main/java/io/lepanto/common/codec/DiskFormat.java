package io.lepanto.common.codec;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;

/**
 * The versions of everything that a node stores (docs/disk-format.md). Each constant has the oldest
 * version that is read, and then the version that each {@link ClusterVersion} from 1 on writes. The
 * last one applies to all later cluster versions.
 */
@SuppressWarnings("ImmutableEnumChecker") // The array is private, and never written.
public enum DiskFormat {
  CLUSTER_VERSION(1, 1),
  ACCEPTORS(1, 2),
  GENERATION(1, 1),
  DOWNLOAD(1, 1),
  LOG_SEGMENT(1, 2),
  LOG_END(1, 1),
  LOG_ENTRY(1, 4),
  WRITE_SET(2, 2),
  MANIFEST(4, 4),
  SEGMENT_FOOTER(4, 4),
  DELETE_VECTOR(4, 5),
  PARTIAL_SEGMENT(4, 4),
  CATALOG(1, 3);

  private final int oldestVersion;
  private final int[] writtenVersions;

  DiskFormat(int oldestVersion, int... writtenVersions) {
    this.oldestVersion = oldestVersion;
    this.writtenVersions = writtenVersions;
  }

  public int getOldestVersion() {
    return oldestVersion;
  }

  /** Returns the version to write now. It can rise at any time, so a writer asks only once. */
  public int getActiveVersion() {
    return getVersion(ClusterVersion.getActive());
  }

  public int getVersion(int clusterVersion) {
    return writtenVersions[Math.min(clusterVersion, writtenVersions.length) - 1];
  }

  /** Returns {@code version}, or fails with 0A000 if this build cannot read it. */
  public int checkVersion(int version) {
    int newestVersion = getVersion(ClusterVersion.getNewest());
    if (version < oldestVersion || version > newestVersion) {
      throw new DatabaseException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "unsupported format of %s: version=%d, supportedVersions=%d to %d"
              .formatted(this, version, oldestVersion, newestVersion));
    }
    return version;
  }
}
