package io.lepanto.integration.protocol;

import static io.lepanto.integration.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.SharedServers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the table of answers in docs/guarantees.md for the ways in which a session can end. */
@ExtendWith(SharedServers.class)
final class AnswerTest {
  private static final String UPDATE = "UPDATE answered SET amount = amount + 1 WHERE id = 0";
  private static final String READ = "SELECT amount FROM answered WHERE id = 0 FOR UPDATE";
  private static final String CLIENT_ROW = " FROM pg_stat_activity WHERE pid = ";

  private final WireClient observer;
  private final WireClient client;
  private final String processId;

  AnswerTest(LocalCluster cluster) throws IOException {
    observer = WireClient.connect(cluster, 0);
    observer.runQuery(
        """
        DROP TABLE IF EXISTS answered;
        CREATE TABLE answered (id bigint PRIMARY KEY, amount integer);
        INSERT INTO answered VALUES (0, -1)
        """);
    client = WireClient.connect(cluster, 1);
    processId = client.runQuery("SELECT pg_backend_pid()").get(1).replaceAll("\\D", "");
    sendLines("Parse b BEGIN|Parse c COMMIT|Parse u " + UPDATE + "|Bind - u|Execute -|Sync");
    assertThat(client.readUntilReady()).endsWith("C UPDATE 1", "Z I");
  }

  @AfterEach
  void closeClients() throws IOException {
    client.close();
    observer.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Bind - u|Execute -|Sync",
        "Bind - b|Execute -|Bind - u|Execute -|Bind - c|Execute -|Sync"
      })
  void reportsTerminationDuringCommitAsUnknownOutcome(String lines) throws Exception {
    observer.runQuery("BEGIN; " + READ);
    sendLines(lines);
    terminateClientWhen("state = 'active'");
    assertThat(client.readUntilClosed()).containsExactly("E FATAL 40003");
  }

  @Test
  void reportsTerminationBetweenCommitAndSyncAsUnknownOutcome() throws Exception {
    client.runQuery("BEGIN; " + UPDATE);
    sendLines("Bind - c|Execute -");
    assertThat(observer.runQuery(READ)).contains("D[1]");
    terminateClientWhen("true");
    assertThat(client.readUntilClosed()).containsExactly("E FATAL 40003");
  }

  @Test
  void appliesNothingOfBlockThatIsTerminatedBeforeCommit() throws Exception {
    client.runQuery("BEGIN; " + UPDATE);
    terminateClientWhen("true");
    assertThat(client.readUntilClosed()).containsExactly("E FATAL 57P01");
    assertThat(observer.runQuery(READ)).contains("D[0]");
  }

  /** The headers have an invalid type, an invalid length and an excessive length. */
  @ParameterizedTest
  @CsvSource({"?, 4", "Q, 3", "Q, 2000000000"})
  void reportsFatalProtocolErrorBehindCommitAsUnknownOutcome(char type, int length)
      throws Exception {
    observer.runQuery("BEGIN; " + READ);
    sendLines("Bind - u|Execute -|Sync");
    client.sendBytes(ByteBuffer.allocate(5).put((byte) type).putInt(length).array());
    assertThat(client.readUntilClosed()).containsExactly("E FATAL 40003");
  }

  @Test
  void appliesNothingOfStatementBeforeFatalProtocolError() throws Exception {
    sendLines("Bind - u|Execute -|Raw ?");
    assertThat(client.readUntilClosed()).containsExactly("E FATAL 08P01");
    assertThat(observer.runQuery(READ)).contains("D[0]");
  }

  @Test
  void reportsIdleTimeoutBehindUnacknowledgedCommitAsUnknownOutcome() throws Exception {
    client.runQuery("SET idle_in_transaction_session_timeout = 200");
    sendLines("Bind - b|Execute -|Bind - u|Execute -|Bind - c|Execute -|Bind - u|Execute -");
    assertThat(client.readUntilClosed()).containsExactly("E FATAL 40003");
    assertThat(observer.runQuery(READ)).contains("D[1]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " OR amount > 5"})
  void appliesNothingOfWriteWhoseReturningListFails(String scanCondition) throws Exception {
    assertThat(client.runQuery(UPDATE + scanCondition + " RETURNING 1 / (amount - 1)"))
        .endsWith("E ERROR 22012", "Z I");
    assertThat(observer.runQuery(READ)).contains("D[0]");
  }

  @Test
  void ignoresTimeoutWhileResultsOfCommitAwaitTheClient() throws Exception {
    client.runQuery("SET statement_timeout = '1s'");
    String block = "Bind - b|Execute -|Bind - r|Execute -|Bind - c|Execute -|Sync|";
    int blockCount = 200;
    sendLines(
        "Parse r "
            + UPDATE
            + " RETURNING '"
            + "x".repeat(70_000)
            + "'|"
            + block.repeat(blockCount));
    Thread.sleep(2500); // Lets the results fill the socket, and the timeout pass.
    int committedCount = 0;
    for (int index = 0; index < blockCount; index++) {
      List<String> replies = client.readUntilReady();
      committedCount += replies.get(replies.size() - 2).equals("C COMMIT") ? 1 : 0;
    }
    assertThat(observer.runQuery(READ)).contains("D[" + committedCount + "]");
  }

  private void terminateClientWhen(String condition) throws Exception {
    String query = "SELECT " + condition + CLIENT_ROW + processId;
    waitUntil(() -> assertThat(observer.runQuery(query)).contains("D[t]"));
    assertThat(observer.runQuery("SELECT pg_terminate_backend(" + processId + ")"))
        .contains("D[t]");
  }

  /** Sends {@code lines}, which are separated by bars. */
  private void sendLines(String lines) throws IOException {
    client.sendLines(lines.split("\\|", 0));
  }
}
