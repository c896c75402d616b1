package io.lepanto.integration.client;

import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.Clusters;
import io.lepanto.integration.SharedServers;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** The cursor behavior that cursors.test cannot express. */
@ExtendWith(SharedServers.class)
final class CursorTest {
  /** pgjdbc switches to the binary format at the fifth execution. */
  @Test
  void fetchesSpilledRowsInChangingFormats(LocalCluster cluster) throws Exception {
    try (Connection connection = cluster.openConnection(0);
        PreparedStatement declare =
            connection.prepareStatement(
                "DECLARE c CURSOR WITH HOLD FOR SELECT n, nullif(n % 2, 0) / 4.0 FROM generate_series(1, ?) n ORDER BY n");
        PreparedStatement fetch = connection.prepareStatement("FETCH 7000 c")) {
      declare.setInt(1, 70_000);
      declare.execute();
      int rowCount = 0;
      for (int index = 0; index <= 10; index++) {
        try (ResultSet rows = fetch.executeQuery()) {
          while (rows.next()) {
            assertThat(rows.getInt(1)).isEqualTo(++rowCount);
            assertThat(rows.getDouble(2)).isEqualTo(rowCount % 2 / 4.0);
          }
        }
      }
      assertThat(rowCount).isEqualTo(70_000);
    }
  }

  /** These queries end, and leave their last batches of 1 MB to their suspended portals. */
  @Test
  void chargesResultsOfSuspendedQueries(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = Clusters.startStableCluster(directory, 2, 256);
        Connection connection = cluster.openConnection(0)) {
      connection.setAutoCommit(false);
      try {
        for (int index = 0; index < 200; index++) {
          executeSql(
              connection,
              "DECLARE c%d CURSOR FOR SELECT lpad(n::text, 240) FROM generate_series(1, 16000) n"
                  .formatted(index));
        }
      } catch (SQLException error) {
        assertThat(error.getSQLState()).isEqualTo("53200");
      }
      connection.rollback();
      assertThat(queryValue(connection, "SELECT 1")).isEqualTo("1");
    }
  }
}
