package io.lepanto.integration.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.SharedServers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedServers.class)
final class CancellationTest {
  private static final String ENDLESS_ROWS = "generate_series(1, 1000000000000000) value";

  private final LocalCluster cluster;
  private final WireClient client;

  CancellationTest(LocalCluster cluster) throws IOException {
    this.cluster = cluster;
    client = WireClient.connect(cluster, 0);
    client.runQuery(
        """
        DROP TABLE IF EXISTS cancelled;
        CREATE TABLE cancelled (id bigint PRIMARY KEY, amount integer);
        INSERT INTO cancelled VALUES (0, 0)
        """);
  }

  @AfterEach
  void closeClient() throws IOException {
    client.close();
  }

  @Test
  void cancelsStreamingQueryThroughAnotherNode() throws IOException {
    client.sendMessage(Message.createQuery("SELECT * FROM " + ENDLESS_ROWS));
    assertThat(client.readReply().type()).isEqualTo('T');
    client.sendCancelRequest(cluster.getClientPort(2), true);
    assertThat(client.readUntilReady()).endsWith("E ERROR 57014", "Z I");
    assertThat(client.runQuery("SELECT 1")).contains("D[1]");
  }

  @Test
  void ignoresCancelRequestWithWrongSecretOrWhileIdle() throws IOException {
    client.sendCancelRequest(cluster.getClientPort(0), true);
    beginCopy();
    client.sendCancelRequest(cluster.getClientPort(0), false);
    client.sendMessage(new Message('c'));
    assertThat(client.readUntilReady()).containsExactly("C COPY 1", "Z I");
  }

  @Test
  void cancelsCopyThatAwaitsData() throws IOException {
    beginCopy();
    client.sendCancelRequest(cluster.getClientPort(1), true);
    assertThat(client.readUntilReady()).containsExactly("E ERROR 57014", "Z I");
    assertThat(client.runQuery("SELECT count(*) FROM cancelled")).contains("D[1]");
  }

  @Test
  void timesOutQueryAndWriteWithoutEffect() throws IOException {
    client.runQuery("SET statement_timeout = 200");
    for (String statement :
        List.of("SELECT sum(value) FROM ", "INSERT INTO cancelled SELECT value, 1 FROM ")) {
      assertThat(client.runQuery(statement + ENDLESS_ROWS)).endsWith("E ERROR 57014", "Z I");
    }
    client.runQuery("RESET statement_timeout");
    assertThat(client.runQuery("SELECT count(*) FROM cancelled")).contains("D[1]");
  }

  @Test
  void timesOutLockWait() throws IOException {
    client.runQuery("BEGIN; UPDATE cancelled SET amount = 1 WHERE id = 0");
    try (WireClient waiter = WireClient.connect(cluster, 1)) {
      waiter.runQuery("SET statement_timeout = 100");
      for (String prefix : List.of("", "BEGIN; ")) {
        assertThat(waiter.runQuery(prefix + "UPDATE cancelled SET amount = 2 WHERE id = 0"))
            .contains("E ERROR 57014");
      }
    }
    assertThat(client.runQuery("COMMIT; SELECT amount FROM cancelled")).contains("D[1]");
  }

  @Test
  void timesOutPreparedTransactionThatWaitsOnAnyFragmentWithoutEffect() throws IOException {
    client.runQuery("INSERT INTO cancelled SELECT value, 0 FROM generate_series(1, 8) value");
    client.runQuery("SET idle_in_transaction_session_timeout = '30s'");
    client.runQuery("BEGIN; UPDATE cancelled SET amount = 1 WHERE id = 0");
    try (WireClient waiter = WireClient.connect(cluster, 1)) {
      waiter.runQuery("SET statement_timeout = 100");
      for (int otherId = 1; otherId <= 8; otherId++) {
        List<String> lines = new ArrayList<>();
        lines.add("Parse - UPDATE cancelled SET amount = 2 WHERE id = $1");
        lines.addAll(
            List.of("Bind - - " + otherId, "Execute -", "Bind - - 0", "Execute -", "Sync"));
        for (byte[] message : new Conversation("two keys", lines).encodeMessages()) {
          waiter.sendBytes(message);
        }
        assertThat(waiter.readUntilReady()).endsWith("E ERROR 57014", "Z I");
      }
    }
    // Had each waiter run into the lock timeout, this transaction would have been idle too long.
    assertThat(client.runQuery("COMMIT; SELECT sum(amount) FROM cancelled")).contains("D[1]");
  }

  @Test
  void releasesLocksOfIdleAndDisconnectedSessions() throws IOException {
    try (WireClient idle = WireClient.connect(cluster, 1)) {
      idle.runQuery("SET idle_in_transaction_session_timeout = 100");
      idle.runQuery("BEGIN; UPDATE cancelled SET amount = amount + 10 WHERE id = 0");
      assertThat(idle.readUntilClosed()).containsExactly("E FATAL 25P03");
    }
    try (WireClient disconnected = WireClient.connect(cluster, 2)) {
      disconnected.runQuery("BEGIN; UPDATE cancelled SET amount = amount + 100 WHERE id = 0");
    }
    assertThat(
            client.runQuery(
                "UPDATE cancelled SET amount = amount + 1 WHERE id = 0 RETURNING amount"))
        .contains("D[1]");
  }

  @Test
  void preemptsLocksOfSlowClientOnlyForWaiter() throws IOException {
    client.runQuery("SET lock_preemption_timeout = 1");
    client.runQuery("BEGIN; UPDATE cancelled SET amount = 10 WHERE id = 0");
    try (WireClient waiter = WireClient.connect(cluster, 1)) {
      assertThat(waiter.runQuery("INSERT INTO cancelled VALUES (1, 0)")).contains("C INSERT 0 1");
      assertThat(client.runQuery("COMMIT")).containsExactly("C COMMIT", "Z I");

      client.runQuery("BEGIN; UPDATE cancelled SET amount = 20 WHERE id = 0");
      assertThat(
              waiter.runQuery(
                  "UPDATE cancelled SET amount = amount + 1 WHERE id = 0 RETURNING amount"))
          .contains("D[11]");
    }
    assertThat(client.runQuery("COMMIT")).containsExactly("E ERROR 40001", "Z I");
  }

  @Test
  void disconnectsClientThatNeverSendsSync() throws IOException {
    client.runQuery("SET idle_in_transaction_session_timeout = 2000");
    List<String> insert =
        List.of("Parse - INSERT INTO cancelled VALUES ($1, 0)", "Bind - - 7", "Execute -");
    for (byte[] message : new Conversation("no Sync", insert).encodeMessages()) {
      client.sendBytes(message);
    }
    assertThat(client.readUntilClosed()).containsExactly("E FATAL 25P03");
  }

  @Test
  void disconnectsClientThatStopsSendingCopyData() throws IOException {
    client.runQuery("SET idle_in_transaction_session_timeout = 2000");
    beginCopy();

    assertThat(client.readUntilClosed()).containsExactly("E FATAL 25P03");
  }

  @Test
  void disconnectsClientThatAbandonsSuspendedPortal() throws IOException {
    client.runQuery("SET idle_in_transaction_session_timeout = 2000");
    List<String> fetch =
        List.of("Parse - SELECT * FROM " + ENDLESS_ROWS, "Bind - -", "Execute - 1", "Flush");
    for (byte[] message : new Conversation("one row", fetch).encodeMessages()) {
      client.sendBytes(message);
    }

    assertThat(client.readUntilClosed()).endsWith("D[1]", "s", "E FATAL 25P03");
  }

  @Test
  void disconnectsClientThatProlongsItsTransactionInShortPauses() throws Exception {
    client.runQuery("SET client_wait_timeout = 500; SET lock_preemption_timeout = 0");
    client.runQuery("BEGIN; UPDATE cancelled SET amount = 5 WHERE id = 0");

    assertThatIOException()
        .isThrownBy(
            () -> {
              for (int count = 0; count < 1000; count++) {
                Thread.sleep(20);
                client.runQuery("SELECT 1");
              }
            });
    try (WireClient other = WireClient.connect(cluster, 1)) {
      assertThat(other.runQuery("DELETE FROM cancelled WHERE id = 0 RETURNING amount"))
          .contains("D[0]");
    }
  }

  @Test
  void keepsIdleClientThatHoldsNothing() throws Exception {
    client.runQuery("SET idle_in_transaction_session_timeout = 50");
    Thread.sleep(300); // Lets the timeout pass.

    assertThat(client.runQuery("SELECT 1")).contains("D[1]");
  }

  @Test
  void disconnectsClientThatStopsReading() throws IOException {
    try (WireClient stalled = WireClient.connect(cluster, 1)) {
      stalled.runQuery("SET idle_in_transaction_session_timeout = 100");
      stalled.sendMessage(
          Message.createQuery(
              "UPDATE cancelled SET amount = 5 WHERE id = 0; SELECT * FROM " + ENDLESS_ROWS));
      assertThat(stalled.readReply()).hasToString("C UPDATE 1");
      // The stalled transaction is older, so this waits until the node has ended it.
      assertThat(client.runQuery("DELETE FROM cancelled WHERE id = 0 RETURNING amount"))
          .contains("D[0]");
    }
  }

  private void beginCopy() throws IOException {
    client.sendMessage(Message.createQuery("COPY cancelled FROM STDIN"));
    assertThat(client.readReply().type()).isEqualTo('G');
    client.sendMessage(new Message('d').addText("1\t1\n"));
  }
}
