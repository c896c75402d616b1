package io.lepanto.integration.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.SharedServers;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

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
}
