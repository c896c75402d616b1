package io.lepanto.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SnapshotReaderTest extends ProxiedServerTest {
  @Test
  void resumesOnTheSameSnapshotWhenTheGatewayPauses() throws Exception {
    server.executeSql("INSERT INTO orders VALUES (1, 5)");
    try (SnapshotReader reader = openReader()) {
      assertThat(reader.runQuery(SnapshotReaderTest::countOrders)).isEqualTo(1);
      server.executeSql("INSERT INTO orders VALUES (2, 5)");
      firstNode.pauseTraffic();
      assertThat(reader.runQuery(SnapshotReaderTest::countOrders)).isEqualTo(1);
      assertThat(reader.getResumeCount()).isEqualTo(1);
    }
  }

  @Test
  void failsInsteadOfChangingSnapshotWhenTheSnapshotIsGone() throws Exception {
    try (SnapshotReader reader = openReader()) {
      long backendId =
          reader.runQuery(
              connection -> PostgresServer.queryLong(connection, "SELECT pg_backend_pid()"));
      server.executeSql("SELECT pg_terminate_backend(%d, 30000)".formatted(backendId));
      assertThatThrownBy(() -> reader.runQuery(SnapshotReaderTest::countOrders))
          .isInstanceOf(SQLException.class)
          .hasMessageContaining("snapshot");
    }
  }

  @Test
  void doesNotRepeatRejectedQuery() throws Exception {
    try (SnapshotReader reader = openReader()) {
      assertThatThrownBy(
              () -> reader.runQuery(session -> PostgresServer.queryLong(session, "SELECT 1 / 0")))
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("22012"));
      assertThat(reader.getResumeCount()).isZero();
    }
  }

  @Test
  void repeatsAQueryThreeTimesEvenAfterTheRecoveryTimeout() throws Exception {
    AtomicInteger attemptCount = new AtomicInteger();
    ConnectionTask<Long> failingQuery =
        _ -> {
          throw new SQLException("attempt " + attemptCount.incrementAndGet(), "08006");
        };
    try (SnapshotReader reader =
        new SnapshotReader(endpoints, 0, Duration.ofMinutes(1), Duration.ZERO)) {
      assertThatThrownBy(() -> reader.runQuery(failingQuery)).hasMessage("attempt 4");
    }
  }

  @Test
  void extendsTheProbeTimeoutWithTheRunTimeUpToALimit() {
    Duration minTimeout = Duration.ofMillis(300);
    assertThat(ProbedConnection.computeProbeTimeout(minTimeout, Duration.ZERO)).hasMillis(300);
    assertThat(ProbedConnection.computeProbeTimeout(minTimeout, Duration.ofSeconds(10)))
        .hasMillis(1300);
    assertThat(ProbedConnection.computeProbeTimeout(minTimeout, Duration.ofHours(1)))
        .hasMillis(3000);
  }

  private SnapshotReader openReader() throws SQLException {
    return new SnapshotReader(endpoints, 0, Duration.ofSeconds(1), Duration.ofSeconds(30));
  }

  private static long countOrders(Connection connection) throws SQLException {
    return PostgresServer.queryLong(connection, "SELECT count(*) FROM orders");
  }
}
