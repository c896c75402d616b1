package io.lepanto.integration;

import io.lepanto.cli.cluster.ClusterSettings;
import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.server.ResourceLimits;
import java.io.IOException;
import java.nio.file.Path;

/** Starts clusters for tests that are not about failure detection. */
public final class Clusters {
  /** A stall of a busy machine must not cause a failover, which aborts open transactions. */
  private static final int SUSPICION_TIMEOUT_MILLIS = 30_000;

  private Clusters() {}

  public static LocalCluster startStableCluster(Path parent, int nodeCount, int memoryMegabytes)
      throws IOException, InterruptedException {
    return startStableCluster(
        parent, nodeCount, ResourceLimits.DEFAULT.withMemory(memoryMegabytes));
  }

  /** Starts a temporary cluster that fails over only when a node's process ends. */
  public static LocalCluster startStableCluster(Path parent, int nodeCount, ResourceLimits limits)
      throws IOException, InterruptedException {
    return LocalCluster.startTemporaryCluster(
        parent,
        ClusterSettings.createOnFreePorts(
            nodeCount, limits.withSuspicionTimeout(SUSPICION_TIMEOUT_MILLIS)));
  }
}
