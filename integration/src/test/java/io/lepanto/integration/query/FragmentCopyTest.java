package io.lepanto.integration.query;

import static io.lepanto.integration.Jdbc.assertFails;
import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.client.Fragments;
import io.lepanto.integration.SharedServers;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.postgresql.PGConnection;

/** COPY with the option FRAGMENT. */
@ExtendWith(SharedServers.class)
class FragmentCopyTest {
  private static final int FRAGMENT_COUNT = 3;
  private static final int KEY_COUNT = 6000;

  @Test
  void loadsEachFragmentThroughAnyNode(LocalCluster cluster) throws Exception {
    try (Connection connection = cluster.openConnection(0)) {
      executeSql(connection, "CREATE TABLE routed (id bigint PRIMARY KEY)");
      for (int fragmentId = 0; fragmentId < FRAGMENT_COUNT; fragmentId++) {
        copyKeys(connection, "routed", fragmentId, listKeys(fragmentId));
      }
      assertThat(queryValue(connection, "SELECT count(DISTINCT id) FROM routed"))
          .isEqualTo(String.valueOf(KEY_COUNT));
      assertFails("23505", () -> copyKeys(connection, "routed", 1, listKeys(1)));
    }
  }

  @Test
  void seesAnAcknowledgedDeletionThatAnotherFragmentDecided(LocalCluster cluster) throws Exception {
    try (Connection loader = cluster.openConnection(1);
        Connection deleter = cluster.openConnection(2)) {
      executeSql(loader, "CREATE TABLE reloaded (id bigint PRIMARY KEY)");
      for (int round = 0; round < 20; round++) {
        copyKeys(loader, "reloaded", 1, listKeys(1));
        executeSql(deleter, "DELETE FROM reloaded");
      }
      assertThat(queryValue(loader, "SELECT count(*) FROM reloaded")).isEqualTo("0");
    }
  }

  @Test
  void takesPartInATransactionBlock(LocalCluster cluster) throws Exception {
    try (Connection connection = cluster.openConnection(2)) {
      executeSql(connection, "CREATE TABLE routed_block (id bigint PRIMARY KEY)");
      connection.setAutoCommit(false);
      for (int fragmentId = 0; fragmentId < FRAGMENT_COUNT; fragmentId++) {
        copyKeys(connection, "routed_block", fragmentId, listKeys(fragmentId));
      }
      String count = "SELECT count(*) FROM routed_block";
      assertThat(queryValue(connection, count)).isEqualTo(String.valueOf(KEY_COUNT));
      connection.rollback();
      assertThat(queryValue(connection, count)).isEqualTo("0");
    }
  }

  @Test
  void rejectsWhatIsNotOneFragmentsShare(LocalCluster cluster) throws Exception {
    try (Connection connection = cluster.openConnection(0)) {
      executeSql(connection, "CREATE TABLE misrouted (id bigint PRIMARY KEY)");
      executeSql(connection, "CREATE TABLE copied (id bigint PRIMARY KEY) DISTRIBUTED REPLICATED");
      assertFails("23514", () -> copyKeys(connection, "misrouted", 1, listKeys(1) + listKeys(0)));
      assertFails("23514", () -> copyKeys(connection, "misrouted", 1, listKeys(2)));
      assertFails("22023", () -> copyKeys(connection, "misrouted", FRAGMENT_COUNT, ""));
      assertFails("22023", () -> copyKeys(connection, "misrouted", -1, ""));
      assertFails("0A000", () -> copyKeys(connection, "copied", 0, listKeys(0)));
      assertThat(queryValue(connection, "SELECT count(*) FROM misrouted")).isEqualTo("0");
    }
  }

  private static String listKeys(int fragmentId) {
    return LongStream.range(-KEY_COUNT / 2, KEY_COUNT / 2)
        .filter(key -> Fragments.computeFragment(key, FRAGMENT_COUNT) == fragmentId)
        .mapToObj(key -> key + "\n")
        .collect(Collectors.joining());
  }

  private static void copyKeys(Connection connection, String tableName, int fragmentId, String keys)
      throws SQLException, IOException {
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn(
            "COPY %s FROM STDIN (FRAGMENT %d)".formatted(tableName, fragmentId),
            new StringReader(keys));
  }
}
