package io.lepanto.catalog.monitor;

import io.lepanto.replication.ReplicaStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of one node, and its load during about the last second.
 *
 * @param cpuUsage the share of its cores that the process used, from 0 to 1
 * @param queryCpuShare the share of time that admission control leaves to queries
 * @param commitLatencyCounts the {@link LatencyHistogram} of the commits of its sessions
 */
public record NodeSample(
    boolean isServing,
    long uptimeSeconds,
    int sessionCount,
    double cpuUsage,
    double queryCpuShare,
    double commitRate,
    long[] commitLatencyCounts,
    long diskBytesPerSecond,
    long networkBytesPerSecond,
    long freeDiskBytes,
    List<ReplicaStatus> replicas) {
  public @Nullable Double findCommitMillis(double quantile) {
    return LatencyHistogram.findQuantileMillis(commitLatencyCounts, quantile);
  }
}
