package io.lepanto.cli.backup;

import io.lepanto.client.ClusterEndpoints;
import io.lepanto.client.ProbedConnection;
import io.lepanto.session.backup.BackupProcedure;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** Finds out which node each endpoint of a URL is. Thread-safe. */
final class NodeDirectory {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);

  private final ClusterEndpoints endpoints;
  private final Map<Integer, Integer> endpointIndexesByNodeId = new ConcurrentHashMap<>();
  private volatile int nodeCount;

  /** Fails if no endpoint answers. */
  NodeDirectory(ClusterEndpoints endpoints) throws SQLException {
    this.endpoints = endpoints.withProperty("preferQueryMode", "simple");
    Queue<SQLException> failures = identifyEndpoints();
    if (endpointIndexesByNodeId.isEmpty()) {
      throw failures.element();
    }
  }

  int getNodeCount() {
    return nodeCount;
  }

  int getFirstNodeId() {
    return Collections.min(endpointIndexesByNodeId.keySet());
  }

  ProbedConnection openConnection(int nodeId) throws SQLException {
    if (!endpointIndexesByNodeId.containsKey(nodeId)) {
      identifyEndpoints();
    }
    Integer endpointIndex = endpointIndexesByNodeId.get(nodeId);
    if (endpointIndex == null) {
      throw new SQLException("node %d is down, or missing from the URL".formatted(nodeId), "57P03");
    }
    return new ProbedConnection(endpoints, endpointIndex, PROBE_TIMEOUT);
  }

  /** Asks each endpoint that has not answered yet, and returns the failures. */
  private Queue<SQLException> identifyEndpoints() {
    Queue<SQLException> failures = new ConcurrentLinkedQueue<>();
    Set<Integer> knownIndexes = Set.copyOf(endpointIndexesByNodeId.values());
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, endpoints.getNodeCount())
          .filter(index -> !knownIndexes.contains(index))
          .forEach(index -> executor.execute(() -> identifyEndpoint(index, failures)));
    }
    return failures;
  }

  private void identifyEndpoint(int index, Queue<SQLException> failures) {
    try (Connection connection =
        endpoints.openConnection(index, CONNECT_TIMEOUT, CONNECT_TIMEOUT)) {
      List<String> row =
          Statements.callProcedure(connection, BackupProcedure.DESCRIBE_NODE).getFirst();
      nodeCount = Integer.parseInt(row.get(1));
      endpointIndexesByNodeId.put(Integer.parseInt(row.getFirst()), index);
    } catch (SQLException failure) {
      failures.add(failure);
    }
  }
}
