package io.lepanto.server.console;

import io.lepanto.catalog.monitor.ClusterReport;
import io.lepanto.catalog.monitor.LatencyHistogram;
import io.lepanto.catalog.monitor.NodeSample;
import io.lepanto.catalog.monitor.QueryStatus;
import io.lepanto.catalog.monitor.QueryStatus.TaskStatus;
import io.lepanto.replication.ReplicaStatus;
import io.lepanto.replication.ReplicaStatus.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /console/state}. The types in console.js mirror it.
 *
 * @param nodeId the node that collected it
 * @param nodes indexed by node id
 * @param fragmentStates indexed by fragment id
 * @param recoveries the replicas that are catching up or being rebuilt
 * @param queries the oldest running queries
 */
record ConsoleState(
    int nodeId,
    double commitRate,
    @Nullable Double commitP50Millis,
    @Nullable Double commitP99Millis,
    List<Node> nodes,
    List<String> fragmentStates,
    List<Recovery> recoveries,
    List<Query> queries) {
  static final int MAX_QUERY_COUNT = 10;

  /** {@code load} is absent if the node did not answer. */
  record Node(String state, double scanShare, @Nullable Load load) {}

  record Load(
      int cpuPercent,
      int sessionCount,
      long commitRate,
      long diskBytesPerSecond,
      long networkBytesPerSecond,
      long freeDiskBytes) {}

  record Recovery(int fragmentId, int nodeId, String role, long copiedBytes, long totalBytes) {}

  /** {@code scannedRowCounts} is indexed by node id. */
  record Query(
      int processId,
      String userName,
      String text,
      String plan,
      long elapsedMillis,
      double progress,
      double scanSkew,
      double memorySkew,
      long[] scannedRowCounts) {}

  static ConsoleState describeCluster(int nodeId, ClusterReport report) {
    long[] commitCounts = new long[LatencyHistogram.BUCKET_COUNT];
    List<Recovery> recoveries = new ArrayList<>();
    report
        .samplesByNodeId()
        .forEach(
            (sampledNodeId, sample) -> {
              Arrays.setAll(
                  commitCounts,
                  bucket -> commitCounts[bucket] + sample.commitLatencyCounts()[bucket]);
              sample.replicas().stream()
                  .filter(
                      replica ->
                          replica.role() == Role.REBUILDING || replica.role() == Role.CATCHING_UP)
                  .forEach(replica -> recoveries.add(describeRecovery(sampledNodeId, replica)));
            });
    double[] scanShares = report.computeScanShares();
    int nodeCount = scanShares.length;
    return new ConsoleState(
        nodeId,
        report.samplesByNodeId().values().stream().mapToDouble(NodeSample::commitRate).sum(),
        LatencyHistogram.findQuantileMillis(commitCounts, 0.5),
        LatencyHistogram.findQuantileMillis(commitCounts, 0.99),
        IntStream.range(0, nodeCount)
            .mapToObj(id -> describeNode(report, id, scanShares[id]))
            .toList(),
        IntStream.range(0, nodeCount)
            .mapToObj(report::getFragmentState)
            .map(ClusterReport::formatName)
            .toList(),
        recoveries,
        report.queries().stream()
            .limit(MAX_QUERY_COUNT)
            .map(query -> describeQuery(query, nodeCount))
            .toList());
  }

  private static Node describeNode(ClusterReport report, int nodeId, double scanShare) {
    NodeSample sample = report.samplesByNodeId().get(nodeId);
    return new Node(
        ClusterReport.formatName(report.getNodeState(nodeId)),
        scanShare,
        sample == null
            ? null
            : new Load(
                (int) Math.round(100 * sample.cpuUsage()),
                sample.sessionCount(),
                Math.round(sample.commitRate()),
                sample.diskBytesPerSecond(),
                sample.networkBytesPerSecond(),
                sample.freeDiskBytes()));
  }

  private static Recovery describeRecovery(int nodeId, ReplicaStatus replica) {
    return new Recovery(
        replica.fragmentId(),
        nodeId,
        ClusterReport.formatName(replica.role()),
        replica.copiedBytes(),
        replica.totalBytes());
  }

  private static Query describeQuery(QueryStatus query, int nodeCount) {
    long[] scannedRowCounts = new long[nodeCount];
    query.tasks().forEach(task -> scannedRowCounts[task.nodeId()] = task.scannedRowCount());
    return new Query(
        query.processId(),
        query.userName(),
        query.query(),
        query.plan(),
        query.elapsedMillis(),
        query.getProgress(),
        QueryStatus.computeSkew(query.summarizeTasks(TaskStatus::scannedRowCount)),
        QueryStatus.computeSkew(query.summarizeTasks(TaskStatus::peakMemoryBytes)),
        scannedRowCounts);
  }
}
