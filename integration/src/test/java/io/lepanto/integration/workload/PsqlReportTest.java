package io.lepanto.integration.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.Clusters;
import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.DatasetParameters;
import io.lepanto.workload.data.Draws;
import io.lepanto.workload.data.GeneratedTable;
import io.lepanto.workload.load.CsvExporter;
import io.lepanto.workload.sql.Database;
import io.lepanto.workload.sql.Dialect;
import io.lepanto.workload.sql.DuckDbDatabase;
import io.lepanto.workload.sql.QueryResult;
import io.lepanto.workload.sql.SqlTemplate;
import io.lepanto.workload.sql.WorkloadSql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Loads the same CSV files into Lepanto, through psql, and into DuckDB, and compares the report.
 */
class PsqlReportTest {
  private static final String END_OF_ANSWER = "end of answer";

  @TempDir Path directory;

  @Test
  void reportEqualsThatOfDuckDb() throws Exception {
    Dataset dataset =
        new Dataset(new DatasetParameters(400_000, 7, DatasetParameters.DEFAULT_HOT_SHARE, 4));
    CsvExporter.exportTables(dataset, directory, _ -> {});
    List<String> settlement =
        List.of(
            formatStatement("close_draw", dataset),
            formatStatement("record_numbers", dataset),
            formatStatement("write_prizes", dataset));
    List<String> queries =
        WorkloadSql.getReportQueries().keySet().stream()
            .map(name -> formatStatement(name, dataset))
            .toList();

    List<String> script = new ArrayList<>();
    Dialect.LEPANTO.getSchemaStatements().forEach(statement -> script.add(statement + ";"));
    buildCopyStatements().forEach(statement -> script.add("\\" + statement));
    settlement.forEach(statement -> script.add(statement + ";"));
    script.add("BEGIN READ ONLY;");
    queries.forEach(query -> script.addAll(List.of(query + ";", "\\echo " + END_OF_ANSWER)));
    script.add("COMMIT;");

    List<String> expectedLines = new ArrayList<>();
    try (Connection duckDb = DriverManager.getConnection(DuckDbDatabase.IN_MEMORY_URL)) {
      Database.executeStatements(duckDb, Dialect.DUCKDB.getSchemaStatements());
      Database.executeStatements(duckDb, buildCopyStatements());
      Database.executeStatements(duckDb, settlement);
      for (String query : queries) {
        List<List<String>> rows =
            SqlTemplate.parseStatement(query).executeQuery(duckDb, Map.of()).formatAnswer().rows();
        assertThat(rows).as(query).isNotEmpty();
        // psql abbreviates booleans.
        rows.forEach(
            row ->
                expectedLines.add(
                    String.join("|", row).replace("|true|", "|t|").replace("|false|", "|f|")));
        expectedLines.add(END_OF_ANSWER);
      }
    }
    assertThat(runPsql(script)).containsExactlyElementsOf(expectedLines);
  }

  private List<String> buildCopyStatements() {
    return Stream.of(GeneratedTable.values())
        .map(
            table ->
                "copy %s (%s) FROM '%s' (FORMAT csv, HEADER true)"
                    .formatted(
                        table.getTableName(),
                        String.join(", ", table.getColumnNames()),
                        directory.resolve(table.getTableName() + ".csv")))
        .toList();
  }

  private static String formatStatement(String name, Dataset dataset) {
    Map<String, Long> values =
        Map.of(
            "draw", (long) Draws.CLOSING_DRAW,
            "winning_numbers", dataset.getDraws().getWinningNumbers(Draws.CLOSING_DRAW),
            "bonus_number", dataset.getDraws().getBonusNumber(Draws.CLOSING_DRAW));
    SqlTemplate template = WorkloadSql.getStatement(name);
    String text = template.text();
    for (String parameterName : template.parameterNames()) {
      text = text.replaceFirst("\\?", String.valueOf(values.get(parameterName)));
    }
    return text;
  }

  private List<String> runPsql(List<String> script) throws IOException, InterruptedException {
    Path scriptFile = Files.write(directory.resolve("report.sql"), script);
    Path outputFile = directory.resolve("output.txt");
    try (LocalCluster cluster = Clusters.startStableCluster(directory, 3, 512)) {
      ProcessBuilder command =
          new ProcessBuilder(
              "psql",
              "-XqAt",
              "-vON_ERROR_STOP=1",
              "-Pnull=" + QueryResult.NULL,
              "-f" + scriptFile,
              cluster.getJdbcUrl(1).substring("jdbc:".length()));
      command.environment().put("PGPASSWORD", cluster.readPassword());
      Process psql = command.redirectErrorStream(true).redirectOutput(outputFile.toFile()).start();
      try {
        assertThat(psql.waitFor(5, TimeUnit.MINUTES)).isTrue();
      } finally {
        psql.destroyForcibly();
      }
      assertThat(psql.exitValue())
          .as(Files.readString(outputFile) + cluster.readLogTails())
          .isZero();
    }
    return Files.readAllLines(outputFile);
  }
}
