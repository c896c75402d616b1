package io.lepanto.integration.client;

import static io.lepanto.integration.client.ClientProcess.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.SharedServers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs psql, pgbench, node-postgres and knex. */
@ExtendWith(SharedServers.class)
final class CommandLineClientsTest {
  private final LocalCluster cluster;

  CommandLineClientsTest(LocalCluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void psqlDescribesRelations() throws Exception {
    runPsql(
        """
        CREATE TABLE described (
          id integer PRIMARY KEY,
          code varchar(10) NOT NULL DEFAULT 'x' CHECK (code <> ''),
          price numeric(5, 2),
          UNIQUE (id, price));
        CREATE INDEX ON described (code) INCLUDE (price);
        CREATE UNIQUE INDEX ON described (price);
        CREATE VIEW described_ids AS SELECT id FROM described
        """);
    assertThat(runPsql("\\d"))
        .contains("public|described|table|lepanto", "public|described_ids|view|lepanto");
    assertThat(runPsql("\\dt desc*")).contains("described|table").doesNotContain("described_ids");
    assertThat(runPsql("\\di desc*")).contains("public|described_pkey|index|lepanto|described");
    assertThat(
            runPsql(
                "\\d described",
                "\\d+ described_ids",
                "\\d+ described",
                "\\dt+",
                "\\du",
                "\\l",
                "\\dn"))
        .contains(
            "id|integer||not null|",
            "code|character varying(10)||not null|'x'",
            "price|numeric(5,2)|||");
    assertThat(runCommand(cluster, "psql", "-Xc", "\\d described", "-c", "\\d+ described_ids"))
        .contains(
            "\"described_pkey\" PRIMARY KEY, btree (id)",
            "\"described_id_price_key\" UNIQUE CONSTRAINT, btree (id, price)",
            "\"described_code_price_idx\" btree (code) INCLUDE (price)",
            "\"described_price_idx\" UNIQUE, btree (price)",
            "\"described_code_check\" CHECK (code <> '')",
            "SELECT id FROM described");
    assertThat(
            runPsql(
                """
                SELECT column_name, data_type, is_nullable, numeric_scale
                FROM information_schema.columns
                WHERE table_name = 'described' ORDER BY ordinal_position
                """))
        .contains("id|integer|NO|0\ncode|character varying|NO|\nprice|numeric|YES|2\n");
  }

  @Test
  void psqlCopiesFilesInEveryFormat(@TempDir Path directory) throws Exception {
    runPsql(
        """
        CREATE TABLE exported AS
        SELECT id, repeat(E'a"\\\\,\\n\\t', id % 5) AS label, nullif(id % 7, 0) / 4.0 AS ratio,
               timestamp '2024-01-01' + id * interval '1 minute' AS added_at
        FROM generate_series(1, 20000) id;
        CREATE TABLE imported AS SELECT * FROM exported WITH NO DATA
        """);
    for (String format : List.of("text", "csv", "binary")) {
      String target = "'%s' (FORMAT %s)".formatted(directory.resolve(format), format);
      assertThat(
              runPsql(
                  "TRUNCATE imported",
                  "\\copy exported TO " + target,
                  "\\copy imported FROM " + target,
                  "SELECT count(*) FROM (TABLE exported INTERSECT ALL TABLE imported) common"))
          .endsWith("COPY 20000\nCOPY 20000\n20000\n");
    }
  }

  @ParameterizedTest
  @CsvSource({"not_null, '', ''", "checked, '', -1", "indexed, UNIQUE, -1"})
  void psqlShowsLineOfFirstViolatedConstraint(
      String table, String columnOption, String badValue, @TempDir Path directory)
      throws Exception {
    runPsql(
        "CREATE TABLE %s_copy (id integer, amount integer NOT NULL CHECK (amount > 0) %s, added_at timestamptz DEFAULT now())"
            .formatted(table, columnOption));
    List<String> lines =
        new ArrayList<>(IntStream.rangeClosed(1, 10_000).mapToObj(id -> id + "," + id).toList());
    lines.set(8_999, "9000," + badValue);
    lines.set(9_000, "9001,");
    Path file = Files.write(directory.resolve("rows.csv"), lines);
    String command = "\\copy %s_copy (id, amount) FROM '%s' CSV HEADER".formatted(table, file);
    try (ClientProcess psql = new ClientProcess(cluster, List.of("psql", "-Xc", command))) {
      assertThat(psql.awaitOutput())
          .contains("CONTEXT:  COPY %s_copy, line 9000\n".formatted(table));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "repeated_key; 10000; 17,-1; 9000",
        "repeated_unique; 10000; -1,17; 9000",
        "existing_key; 10000; 0,-1; 9000",
        "few_rows; 20; 17,-1; 18"
      })
  void psqlShowsLineOfDuplicateKey(
      String table, int lineCount, String duplicate, int lineNumber, @TempDir Path directory)
      throws Exception {
    runPsql("CREATE TABLE %s (id integer PRIMARY KEY, code integer UNIQUE)".formatted(table));
    runPsql("INSERT INTO %s VALUES (0, 0)".formatted(table));
    List<String> lines =
        new ArrayList<>(IntStream.rangeClosed(1, lineCount).mapToObj(id -> id + "," + id).toList());
    lines.set(lineNumber - 1, duplicate);
    Path file = Files.write(directory.resolve("rows.csv"), lines);
    String command = "\\copy %s FROM '%s' CSV".formatted(table, file);
    try (ClientProcess psql = new ClientProcess(cluster, List.of("psql", "-Xc", command))) {
      assertThat(psql.awaitOutput())
          .contains("duplicate key", "CONTEXT:  COPY %s, line %d\n".formatted(table, lineNumber));
    }
  }

  @Test
  void psqlShowsLineAndColumnOfBadValue(@TempDir Path directory) throws Exception {
    runPsql("CREATE TABLE rejected (id integer PRIMARY KEY, listed_on date)");
    Path file = Files.writeString(directory.resolve("rows.csv"), "1,2024-01-01\n2,someday\n");
    String command = "\\copy rejected FROM '%s' CSV".formatted(file);
    try (ClientProcess psql = new ClientProcess(cluster, List.of("psql", "-Xc", command))) {
      assertThat(psql.awaitOutput())
          .contains("CONTEXT:  COPY rejected, line 2, column listed_on: \"someday\"");
    }
    assertThat(runPsql("SELECT count(*) FROM rejected")).isEqualTo("0\n");
  }

  @Test
  void psqlCancelsQueryOnInterrupt() throws Exception {
    String query = "SELECT sum(value) FROM generate_series(1, 1000000000000000) value";
    try (ClientProcess psql =
        new ClientProcess(cluster, List.of("psql", "-Xc", "\\warn connected", "-c", query))) {
      // An interrupt that precedes the query has no effect on it, so it is repeated.
      for (int attempt = 0; attempt < 100 && !psql.awaitExit(300); attempt++) {
        if (psql.readOutput().contains("connected")) {
          psql.interrupt();
        }
      }
      assertThat(psql.awaitOutput()).contains("canceling statement due to user request");
    }
  }

  @Test
  void pgbenchKeepsBalancesInEveryProtocolMode() throws Exception {
    runCommand(cluster, "pgbench", "--initialize", "--quiet");
    for (String mode : List.of("simple", "extended", "prepared")) {
      assertThat(
              runCommand(cluster, "pgbench", "-n", "-M", mode, "-c4", "-t50", "--max-tries=1000"))
          .contains("number of transactions actually processed: 200/200");
    }
    assertThat(
            runPsql(
                """
                SELECT count(*),
                       sum(delta) = (SELECT sum(abalance) FROM pgbench_accounts),
                       sum(delta) = (SELECT sum(bbalance) FROM pgbench_branches)
                FROM pgbench_history
                """))
        .isEqualTo("600|t|t\n");
  }

  @ParameterizedTest
  @CsvSource({"client.js", "knex.js"})
  void nodeProgramPasses(String program) throws Exception {
    runCommand(
        cluster,
        "npm",
        "ci",
        "--prefix",
        "src/test/node",
        "--prefer-offline",
        "--no-audit",
        "--no-fund");
    assertThat(runCommand(cluster, "node", "src/test/node/" + program)).isEqualTo("passed\n");
  }

  private String runPsql(String... commands) throws Exception {
    List<String> arguments = new ArrayList<>(List.of("psql", "-XAt", "-vON_ERROR_STOP=1"));
    List.of(commands).forEach(command -> arguments.addAll(List.of("-c", command)));
    return runCommand(cluster, arguments.toArray(String[]::new));
  }
}
