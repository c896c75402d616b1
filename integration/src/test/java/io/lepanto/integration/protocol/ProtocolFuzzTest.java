package io.lepanto.integration.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.client.PostgresServer;
import io.lepanto.integration.SharedServers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeded random input. The system property {@code fuzz.seeds} sets the number of seeds. */
@ExtendWith(SharedServers.class)
final class ProtocolFuzzTest {
  private static final int SEED_COUNT = Integer.getInteger("fuzz.seeds", 20);
  private static final int HEADER_BYTES = 1 + Integer.BYTES;
  private static final List<String> STATEMENTS =
      List.of(
          "INSERT INTO item VALUES ($1, 'new') RETURNING id",
          "INSERT INTO item VALUES ($1, 'new')",
          "UPDATE item SET label = label || '+' WHERE id = $1",
          "DELETE FROM item WHERE id = $1 RETURNING label",
          "SELECT label FROM item WHERE id = $1",
          "SELECT id FROM item WHERE id <> $1 ORDER BY id",
          "UPDATE item SET label = 'many' WHERE id % 3 = $1",
          "SELECT missing FROM item WHERE id = $1");

  /** The leading elements of {@link #STATEMENTS} that touch one known key. */
  private static final int KEYED_STATEMENT_COUNT = 5;

  private final LocalCluster cluster;

  ProtocolFuzzTest(LocalCluster cluster) {
    this.cluster = cluster;
  }

  static LongStream generateSeeds() {
    return LongStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void answersRandomMessagesAsPostgreSql(long seed, PostgresServer postgres) throws IOException {
    ConversationTest.assertSameReplies(generateMessages(seed), cluster, postgres);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void answersWholeKeyedTransactionsAsPostgreSql(long seed, PostgresServer postgres)
      throws IOException {
    Random random = new Random(seed);
    List<String> lines =
        new ArrayList<>(List.of("Parse begin BEGIN", "Parse commit COMMIT", "Sync"));
    for (int transactionIndex = 0; transactionIndex < 40; transactionIndex++) {
      boolean isBlock = random.nextInt(3) == 0;
      if (isBlock) {
        lines.addAll(List.of("Bind - begin", "Execute -"));
      }
      for (int remaining = 1 + random.nextInt(4); remaining > 0; remaining--) {
        String name = choose(random, "-", "s" + random.nextInt(60));
        lines.add("Parse " + name + " " + STATEMENTS.get(random.nextInt(KEYED_STATEMENT_COUNT)));
        lines.add("Bind - " + name + " " + (random.nextInt(30) == 0 ? "x" : random.nextInt(12)));
        lines.addAll(
            random.nextBoolean() ? List.of("Execute -") : List.of("Describe P -", "Execute -"));
      }
      if (isBlock) {
        lines.addAll(List.of("Bind - commit", "Execute -", "Sync", "Query ROLLBACK"));
      } else {
        lines.add("Sync");
      }
    }
    ConversationTest.assertSameReplies(new Conversation("seed " + seed, lines), cluster, postgres);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void readsRandomCopyDataAsPostgreSql(long seed, PostgresServer postgres) throws IOException {
    Random random = new Random(seed);
    List<String> lines = new ArrayList<>();
    for (int copyIndex = 1; copyIndex <= 8; copyIndex++) {
      String options = choose(random, "", "CSV", "CSV ESCAPE '\\' NULL 'N'", "DELIMITER ','");
      StringBuilder data = new StringBuilder();
      for (int rowIndex = random.nextInt(3); rowIndex >= 0; rowIndex--) {
        data.append(10 * copyIndex + rowIndex).append(options.isEmpty() ? "\\t" : ",");
        for (int length = random.nextInt(6); length > 0; length--) {
          data.append(choose(random, "a", "N", "x4", "1", "\"", "\"\"", "\\\\", "é", ",", "\\nz"));
        }
        data.append("\\n");
      }
      lines.addAll(
          List.of("Query COPY item FROM STDIN " + options, "CopyData " + data, "CopyDone"));
      lines.add("Query COPY (SELECT * FROM item ORDER BY id) TO STDOUT " + options);
    }
    ConversationTest.assertSameReplies(new Conversation("seed " + seed, lines), cluster, postgres);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void answersCorruptedMessagesWithoutInternalError(long seed) throws IOException {
    Random random = new Random(seed);
    List<Conversation> conversations = ConversationTest.readConversations().toList();
    List<byte[]> messages =
        conversations.get(random.nextInt(conversations.size())).encodeMessages();
    for (byte[] message : messages) {
      if (message.length > HEADER_BYTES && random.nextInt(4) == 0) {
        int offset = random.nextInt(HEADER_BYTES, message.length);
        message[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      }
    }
    try (WireClient client = WireClient.connect(cluster, 0)) {
      assertThat(client.runQuery(ConversationTest.SET_UP)).contains("C INSERT 0 3");
      assertThat(Conversation.exchangeMessages(client, messages, random))
          .doesNotContain("E ERROR XX000");
    }
  }

  private static Conversation generateMessages(long seed) {
    Random random = new Random(seed);
    List<String> lines = new ArrayList<>();
    for (String name : List.of("s", "t")) {
      lines.add("Parse " + name + " " + STATEMENTS.get(random.nextInt(STATEMENTS.size() - 1)));
    }
    while (lines.size() < 80) {
      String statement = choose(random, "-", "s", "s", "t", "t");
      String portal = choose(random, "-", "-", "-", "p");
      String parse = "Parse " + statement + " " + STATEMENTS.get(random.nextInt(STATEMENTS.size()));
      String bind = "Bind " + portal + " " + statement + " " + random.nextInt(9);
      String execute = "Execute " + portal + " " + choose(random, "0", "0", "0", "2");
      lines.addAll(
          switch (random.nextInt(16)) {
            case 0, 1 -> List.of("Close S " + statement, parse, bind, execute);
            case 2, 3, 4, 5, 6 -> List.of(bind, execute);
            case 7 -> List.of(bind, "Describe P " + portal, execute, "Execute " + portal);
            case 8 -> List.of(choose(random, "Flush", "Close P p", parse, "Bind - s x"));
            case 9 -> List.of("Sync", "Query " + choose(random, "BEGIN", "COMMIT", "ROLLBACK"));
            case 10 -> List.of("Sync", "Query ROLLBACK");
            default -> List.of("Sync");
          });
    }
    return new Conversation("seed " + seed, lines);
  }

  private static String choose(Random random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
