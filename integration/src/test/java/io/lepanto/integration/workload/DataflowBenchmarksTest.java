package io.lepanto.integration.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.Jdbc;
import io.lepanto.integration.SharedServers;
import io.lepanto.workload.dataflow.ExchangeBenchmark;
import io.lepanto.workload.dataflow.JoinBenchmark;
import io.lepanto.workload.dataflow.QueryMeter;
import io.lepanto.workload.dataflow.SkewBenchmark;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Runs the benchmarks of distributed execution on tiny tables. Each checks its own answers. */
@ExtendWith(SharedServers.class)
class DataflowBenchmarksTest {
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final PrintStream output = new PrintStream(bytes, true, StandardCharsets.UTF_8);
  private final Connection connection;
  private final QueryMeter meter;

  DataflowBenchmarksTest(LocalCluster cluster) throws Exception {
    connection = cluster.openConnection(0);
    meter = new QueryMeter(connection, 0, 1, List.of("statement_timeout=120s"));
  }

  @AfterEach
  void dropTables() throws SQLException {
    try (connection) {
      Jdbc.executeSql(
          connection,
          """
          DROP TABLE IF EXISTS bench_exchange, bench_exchange_keys, bench_skew_facts,
                               bench_skew_keys, bench_join_probe, bench_join_build
          """);
    }
  }

  @Test
  void measuresEachPatternOfTrafficWithAndWithoutSharedCredit() throws SQLException {
    ExchangeBenchmark benchmark = new ExchangeBenchmark(meter);
    benchmark.loadTables(1);

    benchmark.runBenchmark(List.of("128kB"), output);

    assertThat(bytes.toString(StandardCharsets.UTF_8))
        .containsPattern("one flow +128kB +[\\d.]+ +[\\d.]+ +100%")
        .containsPattern("all to all +128kB +[\\d.]+ +[\\d.]+ +\\d+%")
        .containsPattern("all to all +each sender +[\\d.]+ +[\\d.]+ +\\d+%");
  }

  @Test
  void timesEachOperatorOnSkewedKeys() throws SQLException {
    SkewBenchmark benchmark = new SkewBenchmark(meter);
    benchmark.loadTables(5000);

    benchmark.runBenchmark(
        SkewBenchmark.selectOperators(List.of()), SkewBenchmark.selectKeys(List.of()), output);

    assertThat(bytes.toString(StandardCharsets.UTF_8))
        .containsPattern("full-join +null_40pct +\\d+")
        .containsPattern("both-hot-join +key_40pct +\\d+");
  }

  @Test
  void reportsTheChoiceForEachBuildSize() throws SQLException {
    JoinBenchmark benchmark = new JoinBenchmark(meter);
    benchmark.loadTables(2000);

    benchmark.runBenchmark(output);

    assertThat(bytes.toString(StandardCharsets.UTF_8))
        .containsPattern("right +250 .* broadcast the build side");
  }
}
