package io.lepanto.server;

import io.lepanto.common.codec.ClusterVersion;
import java.util.ResourceBundle;

/**
 * Identifies a build of Lepanto, and the range of {@link ClusterVersion}s that it supports.
 *
 * @param revision the commit from which it was built
 */
public record BuildVersion(
    String release, String revision, int oldestClusterVersion, int newestClusterVersion) {
  private static final ResourceBundle PROPERTIES = ResourceBundle.getBundle("lepanto-build");

  public static final BuildVersion CURRENT =
      new BuildVersion(
          PROPERTIES.getString("release"),
          PROPERTIES.getString("revision"),
          ClusterVersion.getOldest(),
          ClusterVersion.getNewest());

  @Override
  public String toString() {
    return "Lepanto %s (%s), for cluster versions %d to %d"
        .formatted(release, revision, oldestClusterVersion, newestClusterVersion);
  }
}
