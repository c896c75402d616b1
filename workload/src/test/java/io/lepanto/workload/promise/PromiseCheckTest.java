package io.lepanto.workload.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.client.ClusterEndpoints;
import io.lepanto.client.PostgresServer;
import io.lepanto.workload.sql.Dialect;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Runs the whole check on PostgreSQL, whose isolation levels have known anomalies. The interleaved
 * clients produce each expected anomaly in their first step, however slow the machine.
 */
class PromiseCheckTest {
  private static final Duration LOAD_DURATION = Duration.ofSeconds(8);

  private static PostgresServer server;

  @BeforeAll
  static void startServer() throws IOException, InterruptedException {
    // PostgreSQL 15 tracks ten serializable transactions for each connection or prepared one. It
    // summarizes any more, and then misses write skew. The second setting saves shared memory.
    server =
        PostgresServer.startServer(
            "max_prepared_transactions=10000", "max_locks_per_transaction=10");
  }

  @AfterAll
  static void stopServer() throws IOException, InterruptedException {
    server.stopServer();
  }

  @Test
  void findsNothingUnderSerializable() throws Exception {
    PromiseReport report = runCheck("serializable");
    assertThat(report.getViolations()).as(report.formatReport()).isEmpty();
  }

  @Test
  void findsWriteSkewButNoBrokenSnapshotUnderRepeatableRead() throws Exception {
    PromiseReport report = runCheck("repeatable%5C%20read");
    assertThat(report.getViolations())
        .as(report.formatReport())
        .containsKey(Property.SERIALIZABILITY)
        .doesNotContainKeys(Property.SNAPSHOT, Property.DURABILITY);
  }

  @Test
  void findsBrokenSnapshotsUnderReadCommitted() throws Exception {
    PromiseReport report = runCheck("read%5C%20committed");
    assertThat(report.getViolations())
        .as(report.formatReport())
        .containsKeys(Property.SERIALIZABILITY, Property.SNAPSHOT);
  }

  private static PromiseReport runCheck(String encodedIsolationLevel) throws Exception {
    String url =
        PostgresServer.buildUrl(server.getPort())
            + "&options=-cdeadlock_timeout=10%20-cdefault_transaction_isolation="
            + encodedIsolationLevel;
    return new PromiseCheck(Dialect.POSTGRESQL, ClusterEndpoints.parseUrl(url), 1, _ -> {})
        .runCheck(null, LOAD_DURATION);
  }
}
