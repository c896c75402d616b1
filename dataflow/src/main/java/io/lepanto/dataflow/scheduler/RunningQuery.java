package io.lepanto.dataflow.scheduler;

import io.lepanto.dataflow.profile.NodeLoad;
import java.util.List;

/**
 * A query in progress.
 *
 * @param processId the session's {@code pg_backend_pid()} on the gateway
 * @param startMicros when it started, in microseconds since the Unix epoch
 * @param planLines the lines of EXPLAIN ANALYZE with the counts so far, without times
 * @param nodeLoads by ascending node id. A node that does not answer in time is left out.
 */
public record RunningQuery(
    long queryId,
    int gatewayNodeId,
    int processId,
    String statementText,
    long startMicros,
    List<String> planLines,
    List<NodeLoad> nodeLoads) {
  /** Returns the mean of the nodes' {@link NodeLoad#progress}. */
  public double getProgress() {
    return nodeLoads.stream().mapToDouble(NodeLoad::progress).average().orElse(0);
  }
}
