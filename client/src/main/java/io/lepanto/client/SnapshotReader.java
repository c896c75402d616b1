package io.lepanto.client;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A read-only transaction that outlives its gateway. It exports its snapshot at the start. When the
 * gateway fails or stops answering probes on a second connection, it imports the snapshot through
 * the next node and repeats the current query there. Not thread-safe.
 */
public final class SnapshotReader implements AutoCloseable {
  private static final Duration RETRY_DELAY = Duration.ofMillis(20);

  /** A long query may use up the recovery timeout in one attempt that was making progress. */
  private static final int MIN_RETRY_COUNT = 3;

  private final ClusterEndpoints endpoints;
  private final Duration probeTimeout;
  private final Duration recoveryTimeout;
  private int nodeIndex;
  private ProbedConnection gateway;
  private @Nullable String snapshotId;
  private int resumeCount;

  /**
   * Connects to node {@code nodeIndex}. The first query takes the snapshot.
   *
   * @param probeTimeout how long the gateway may leave a probe unanswered, at first
   * @param recoveryTimeout how long after a query's first failure it may still be repeated, beyond
   *     three times
   */
  public SnapshotReader(
      ClusterEndpoints endpoints, int nodeIndex, Duration probeTimeout, Duration recoveryTimeout)
      throws SQLException {
    this.endpoints = endpoints;
    this.nodeIndex = nodeIndex;
    this.probeTimeout = probeTimeout;
    this.recoveryTimeout = recoveryTimeout;
    gateway = openGateway();
  }

  /**
   * Runs {@code query} on the snapshot. It may run more than once, and an abandoned run may still
   * be in progress, so it must return its rows instead of publishing them.
   *
   * @throws SQLException if the query is rejected, the snapshot is no longer available, or the
   *     recovery timeout passes
   */
  public <T> T runQuery(ConnectionTask<T> query) throws SQLException, InterruptedException {
    long deadlineNanos = 0;
    for (int failureCount = 0; ; failureCount++) {
      try {
        if (failureCount > 0) {
          replaceGateway();
        } else if (snapshotId == null) {
          snapshotId = gateway.runWhileResponsive(session -> beginSnapshot(session, null));
        }
        return gateway.runWhileResponsive(query);
      } catch (SQLException error) {
        if (failureCount == 0) {
          deadlineNanos = System.nanoTime() + recoveryTimeout.toNanos();
        }
        if (ErrorClass.classifyError(error) == ErrorClass.REJECTION
            || (failureCount >= MIN_RETRY_COUNT && System.nanoTime() - deadlineNanos >= 0)) {
          throw error;
        }
        if (failureCount > 0) {
          Thread.sleep(RETRY_DELAY);
        }
        nodeIndex = (nodeIndex + 1) % endpoints.getNodeCount();
      }
    }
  }

  /** Returns how often the transaction has moved to another node. */
  public int getResumeCount() {
    return resumeCount;
  }

  @Override
  public void close() {
    gateway.close();
  }

  /** Keeps the old gateway's transaction, which pins the snapshot, until the new one has it. */
  private void replaceGateway() throws SQLException, InterruptedException {
    ProbedConnection newGateway = openGateway();
    try {
      String previousId = snapshotId;
      snapshotId = newGateway.runWhileResponsive(session -> beginSnapshot(session, previousId));
    } catch (SQLException | InterruptedException error) {
      newGateway.close();
      throw error;
    }
    gateway.close();
    gateway = newGateway;
    resumeCount++;
  }

  private ProbedConnection openGateway() throws SQLException {
    return new ProbedConnection(endpoints, nodeIndex, probeTimeout);
  }

  /** Begins a read-only transaction on a new or imported snapshot, and returns its identifier. */
  public static String beginSnapshot(Connection session, @Nullable String importedId)
      throws SQLException {
    try (Statement statement = session.createStatement()) {
      statement.execute("BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY");
      if (importedId != null) {
        statement.execute("SET TRANSACTION SNAPSHOT '" + importedId.replace("'", "''") + "'");
      }
      try (ResultSet rows = statement.executeQuery("SELECT pg_export_snapshot()")) {
        rows.next();
        return rows.getString(1);
      }
    }
  }
}
