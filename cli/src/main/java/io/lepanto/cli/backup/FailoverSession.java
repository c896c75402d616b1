package io.lepanto.cli.backup;

import io.lepanto.client.ConnectionTask;
import io.lepanto.client.ErrorClass;
import io.lepanto.client.ProbedConnection;
import java.sql.SQLException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Runs repeatable tasks on one node, and on its successors in the ring while it fails. Not
 * thread-safe.
 */
final class FailoverSession implements AutoCloseable {
  /** A fragment's copies are on its own node or the next few. */
  private static final int CANDIDATE_COUNT = 4;

  private static final int MAX_ATTEMPT_COUNT = 120;
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);

  private final NodeDirectory nodes;
  private final int firstNodeId;
  private final ConnectionTask<?> initializer;
  private @Nullable ProbedConnection connection;
  private int candidateIndex;

  /** Each new connection runs {@code initializer} first. */
  FailoverSession(NodeDirectory nodes, int firstNodeId, ConnectionTask<?> initializer) {
    this.nodes = nodes;
    this.firstNodeId = firstNodeId;
    this.initializer = initializer;
  }

  /** Returns the result of the first attempt that succeeds. Earlier ones may still be running. */
  <T> T runTask(ConnectionTask<T> task) throws SQLException, InterruptedException {
    SQLException reportedError = null;
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        if (connection == null) {
          connection = nodes.openConnection((firstNodeId + candidateIndex) % nodes.getNodeCount());
          connection.runWhileResponsive(initializer);
        }
        return connection.runWhileResponsive(task);
      } catch (SQLException error) {
        close();
        ErrorClass errorClass = ErrorClass.classifyError(error);
        if (errorClass == ErrorClass.REJECTION) {
          throw error;
        }
        reportedError = reportedError == null || candidateIndex == 0 ? error : reportedError;
        if (attemptCount == MAX_ATTEMPT_COUNT) {
          throw reportedError;
        }
        if (errorClass != ErrorClass.CONFLICT) {
          candidateIndex = (candidateIndex + 1) % CANDIDATE_COUNT;
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  @Override
  public void close() {
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }
}
