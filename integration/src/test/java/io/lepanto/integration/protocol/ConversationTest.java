package io.lepanto.integration.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.client.PostgresServer;
import io.lepanto.integration.SharedServers;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Sends the same messages to Lepanto and to PostgreSQL, and expects the same replies. */
@ExtendWith(SharedServers.class)
final class ConversationTest {
  static final String SET_UP =
      """
      DROP TABLE IF EXISTS item, other CASCADE;
      CREATE TABLE item (id integer PRIMARY KEY, label text CHECK (label <> 'bad'));
      INSERT INTO item VALUES (1, 'one'), (2, 'two'), (3, NULL)
      """;

  static Stream<Conversation> readConversations() throws IOException {
    Path directory = Path.of("src/test/resources/protocol");
    return Stream.concat(
        Conversation.readFile(directory.resolve("session.txt")),
        Conversation.readFile(directory.resolve("copy.txt")));
  }

  @ParameterizedTest
  @MethodSource("readConversations")
  void repliesAsPostgreSql(Conversation conversation, LocalCluster cluster, PostgresServer postgres)
      throws IOException {
    assertSameReplies(conversation, cluster, postgres);
  }

  static void assertSameReplies(
      Conversation conversation, LocalCluster cluster, PostgresServer postgres) throws IOException {
    try (WireClient expectedClient = WireClient.connect(postgres);
        WireClient actualClient = WireClient.connect(cluster, 1)) {
      assertThat(runConversation(conversation, actualClient))
          .as("%s:%n%s", conversation, String.join("\n", conversation.lines()))
          .isEqualTo(runConversation(conversation, expectedClient));
    }
  }

  private static List<String> runConversation(Conversation conversation, WireClient client)
      throws IOException {
    assertThat(client.runQuery(SET_UP)).contains("C INSERT 0 3");
    List<String> replies =
        Conversation.exchangeMessages(
            client, conversation.encodeMessages(), new Random(conversation.title().hashCode()));
    replies.addAll(client.runQuery("SELECT * FROM item ORDER BY id"));
    return replies;
  }
}
