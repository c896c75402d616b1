package io.lepanto.client;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A connection for statements of any duration. A second connection probes the node meanwhile, so a
 * paused or unreachable node fails the statement with 08006. Not thread-safe.
 */
public final class ProbedConnection implements AutoCloseable {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(50);
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

  private final int nodeIndex;
  private final Connection probe;
  private final Connection session;

  /** Connects to node {@code nodeIndex}, which must answer each probe within {@code timeout}. */
  public ProbedConnection(ClusterEndpoints endpoints, int nodeIndex, Duration timeout)
      throws SQLException {
    this.nodeIndex = nodeIndex;
    probe = endpoints.openConnection(nodeIndex, CONNECT_TIMEOUT, timeout);
    try {
      session = endpoints.openConnection(nodeIndex, CONNECT_TIMEOUT, Duration.ZERO);
    } catch (SQLException error) {
      Connections.abortConnection(probe);
      throw error;
    }
  }

  /** Runs {@code task} on another thread, where it may continue until {@link #close}. */
  public <T> T runWhileResponsive(ConnectionTask<T> task)
      throws SQLException, InterruptedException {
    FutureTask<T> result = new FutureTask<>(() -> task.runTask(session));
    Thread.startVirtualThread(result);
    while (true) {
      try {
        return result.get(PROBE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
      } catch (TimeoutException timeout) {
        if (!probe.isValid(0)) {
          throw new SQLException(
              "the gateway did not answer a probe: nodeIndex=" + nodeIndex, "08006", timeout);
        }
      } catch (ExecutionException failure) {
        if (failure.getCause() instanceof SQLException error) {
          throw error;
        }
        throw new IllegalStateException("the query failed: nodeIndex=" + nodeIndex, failure);
      }
    }
  }

  @Override
  public void close() {
    Connections.abortConnection(session);
    Connections.abortConnection(probe);
  }
}
