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
 * paused or unreachable node fails the statement with 08006. The probe's timeout grows with the
 * time that statements have run, so that a short stall does not discard long work. Not thread-safe.
 */
public final class ProbedConnection implements AutoCloseable {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(50);
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
  private static final int RUN_TIME_DIVISOR = 10;
  private static final int MAX_TIMEOUT_FACTOR = 10;

  private final int nodeIndex;
  private final Connection probe;
  private final Connection session;
  private final Duration minTimeout;
  private Duration runTime = Duration.ZERO;

  /**
   * Connects to node {@code nodeIndex}, which must answer the first probe within {@code timeout}.
   */
  public ProbedConnection(ClusterEndpoints endpoints, int nodeIndex, Duration timeout)
      throws SQLException {
    this.nodeIndex = nodeIndex;
    minTimeout = timeout;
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
        runTime = runTime.plus(PROBE_INTERVAL);
        int timeoutMillis =
            Math.clamp(computeProbeTimeout(minTimeout, runTime).toMillis(), 0, Integer.MAX_VALUE);
        probe.setNetworkTimeout(Runnable::run, timeoutMillis);
        if (!probe.isValid(0)) {
          throw new SQLException(
              "the gateway did not answer a probe: nodeIndex=%d, timeoutMillis=%d"
                  .formatted(nodeIndex, timeoutMillis),
              "08006",
              timeout);
        }
      } catch (ExecutionException failure) {
        if (failure.getCause() instanceof SQLException error) {
          throw error;
        }
        throw new IllegalStateException("the query failed: nodeIndex=" + nodeIndex, failure);
      }
    }
  }

  static Duration computeProbeTimeout(Duration minTimeout, Duration runTime) {
    Duration timeout = minTimeout.plus(runTime.dividedBy(RUN_TIME_DIVISOR));
    Duration maxTimeout = minTimeout.multipliedBy(MAX_TIMEOUT_FACTOR);
    return timeout.compareTo(maxTimeout) < 0 ? timeout : maxTimeout;
  }

  @Override
  public void close() {
    Connections.abortConnection(session);
    Connections.abortConnection(probe);
  }
}
