package io.lepanto.integration.node;

import static io.lepanto.integration.Conditions.waitUntil;
import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.cli.cluster.NodeFiles;
import io.lepanto.integration.Clusters;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Checks that both copies of an otherwise idle cluster return the space of deleted rows. */
@Timeout(600)
class RetentionTest {
  private static final int NODE_COUNT = 3;
  private static final int WIDE_VALUE_BYTES = 2000;
  private static final int KEYED_ROW_COUNT = 30_000;
  private static final int BULK_ROW_COUNT = 10_000;

  @TempDir Path directory;

  @Test
  void returnsSpaceOfExpiredPeriods() throws Exception {
    try (LocalCluster cluster = Clusters.startStableCluster(directory, NODE_COUNT, 512);
        Connection connection = cluster.openConnection(0);
        Connection reader = cluster.openConnection(1)) {
      executeSql(
          connection,
          """
          CREATE TABLE narrow (id bigint PRIMARY KEY, period integer, noise bigint);
          CREATE TABLE wide (id bigint PRIMARY KEY, period integer, payload bytea)""");
      // Every segment holds all ten periods.
      executeSql(
          connection,
          "INSERT INTO narrow SELECT n, n % 10, 9e18 * random() FROM generate_series(1, 3000000) AS n");
      // Sizes are no snapshot: a fragment counts the rows once it has applied the commit.
      String narrowSize = " FROM lepanto_table_sizes WHERE table_name = 'narrow'";
      waitUntil(
          () ->
              assertThat(queryValue(connection, "SELECT row_count" + narrowSize))
                  .isEqualTo("3000000"));
      long narrowBytes = Long.parseLong(queryValue(connection, "SELECT byte_count" + narrowSize));
      // Small statements write under key locks, so their wide values first go to the log.
      for (int firstId = 0; firstId < KEYED_ROW_COUNT; firstId += 200) {
        insertWideRows(connection, "0", firstId, 200);
      }
      insertWideRows(connection, "1 + n % 10", KEYED_ROW_COUNT, BULK_ROW_COUNT);
      String narrowCount = "SELECT count(*) FROM narrow";
      executeSql(reader, "BEGIN READ ONLY");
      assertThat(queryValue(reader, narrowCount)).isEqualTo("3000000");

      executeSql(connection, "DELETE FROM narrow WHERE period = 3");
      executeSql(connection, "DELETE FROM wide WHERE period < 10");

      assertThat(queryValue(reader, "SELECT sum(length(payload)) FROM wide"))
          .isEqualTo(Long.toString((long) (KEYED_ROW_COUNT + BULK_ROW_COUNT) * WIDE_VALUE_BYTES));
      executeSql(reader, "COMMIT");
      // Two copies of 90% of the narrow rows and a tenth of the bulk ones, with some overhead.
      double limitBytes = 2 * (0.94 * narrowBytes + 0.11 * BULK_ROW_COUNT * WIDE_VALUE_BYTES);
      waitUntil(
          () -> assertThat(NodeFiles.sumDataFileBytes(cluster)).isLessThan((long) limitBytes));
      assertThat(queryValue(connection, narrowCount)).isEqualTo("2700000");
      assertThat(
              queryValue(
                  connection, "SELECT count(*) FROM wide WHERE payload = " + formatPayload("id")))
          .isEqualTo(Integer.toString(BULK_ROW_COUNT / 10));

      executeSql(connection, "DROP TABLE narrow, wide");
      waitUntil(() -> assertThat(NodeFiles.sumDataFileBytes(cluster)).isLessThan(1_000_000));
    }
  }

  private static void insertWideRows(Connection connection, String period, int firstId, int count)
      throws SQLException {
    executeSql(
        connection,
        "INSERT INTO wide SELECT n, %s, %s FROM generate_series(%d, %d) AS n"
            .formatted(period, formatPayload("n"), firstId, firstId + count - 1));
  }

  private static String formatPayload(String idColumn) {
    return "rpad(%s::text, %d, 'x')::bytea".formatted(idColumn, WIDE_VALUE_BYTES);
  }
}
