package io.lepanto.integration.backup;

import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.queryValue;
import static io.lepanto.integration.backup.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.Clusters;
import io.lepanto.integration.Jdbc;
import io.lepanto.integration.SharedServers;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Checks what a backup contains, and that a damaged or incomplete one is refused. */
@Timeout(300)
class BackupRestoreTest {
  private static final String SCHEMA =
      """
      CREATE TABLE "Odd ""name""\" (
          id bigint PRIMARY KEY, dropped integer, flag boolean DEFAULT true, small smallint,
          price numeric(10, 2) CONSTRAINT positive CHECK (price > 0), ratio double precision,
          single real, code char(3), label varchar(20) UNIQUE, note text DEFAULT 'it''s {x}; ?',
          image bytea, day date, moment timestamp(3), instant timestamptz, span interval,
          token uuid, numbers integer[], cutoff time(3) DEFAULT '18:00', raw json,
          rules jsonb DEFAULT '{"a": 1}' CHECK (rules ? 'a'), parts jsonb[]);
      INSERT INTO "Odd ""name""\"
      SELECT n, n, n % 2 = 0, n % 100, n / 4.0, 1.0 / n, 1.0 / n, 'a', 'label ' || n,
          CASE WHEN n % 3 > 0 THEN E'é\\n' || n END, repeat('x', n % 700)::bytea,
          DATE '2000-01-01' + n, now(), now(), n * INTERVAL '1 minute', gen_random_uuid(),
          ARRAY[n, NULL], localtime, ' [ 1e2 ]', jsonb_build_object('a', n), ARRAY[to_jsonb(n)]
      FROM generate_series(1, 3000) AS n;
      ALTER TABLE "Odd ""name""\" DROP COLUMN dropped;
      CREATE TABLE heap (a integer, b text);
      INSERT INTO heap SELECT n % 10, 'same' FROM generate_series(1, 1000) AS n;
      ALTER TABLE heap ADD CONSTRAINT "by a" CHECK (a >= 0);
      CREATE INDEX "by a" ON heap (a) INCLUDE (b);
      CREATE UNIQUE INDEX ON "Odd ""name""\" (token);
      CREATE VIEW old_heap AS SELECT * FROM heap;
      CREATE VIEW a_derived AS SELECT * FROM old_heap;
      ALTER TABLE heap ADD COLUMN c integer DEFAULT 7;
      CREATE VIEW new_heap AS SELECT * FROM heap;
      CREATE OR REPLACE VIEW old_heap AS SELECT a, b, c + 1 AS d FROM heap;
      CREATE TABLE regions (id integer PRIMARY KEY, name text NOT NULL) DISTRIBUTED REPLICATED;
      INSERT INTO regions VALUES (1, 'north'), (2, 'south');
      CREATE TABLE empty (a integer, b bigint, PRIMARY KEY (a, b)) DISTRIBUTED BY (b);
      CREATE TABLE lepanto_nodes (id integer PRIMARY KEY CHECK (id > 0), code bpchar UNIQUE);
      INSERT INTO public.lepanto_nodes VALUES (1, 'longer than one');
      CREATE VIEW pg_roles AS SELECT rolname FROM pg_catalog.pg_roles;
      CREATE TABLE "if" ("exclude" integer, "values" boolean, "owner" timestamp, "column" text);
      ALTER TABLE "if" ALTER "values" SET DEFAULT true AND NOT false -- comment
        , ALTER "owner" SET DEFAULT now() AT TIME ZONE 'UTC';
      CREATE TABLE derived AS
        SELECT NULL AS a, 'x' AS b, ARRAY['ab'::bpchar] AS c, coalesce('a'::char(2), 'abc'::char(3)) AS d,
          'infinity'::timestamp AS e, 'NaN'::float8 AS f, 1e300 AS g, ARRAY[]::text[] AS h;
      CREATE TABLE replaced (first integer);
      CREATE VIEW replaced_count AS SELECT count(*) FROM replaced;
      ALTER TABLE replaced ADD second integer, DROP first;
      CREATE TABLE fresh (created timestamptz CHECK (created >= now()));
      INSERT INTO fresh VALUES (now());

      CREATE SEQUENCE "it's" AS integer INCREMENT -2 CYCLE;
      CREATE TABLE a_orders (id serial PRIMARY KEY, region_id integer REFERENCES regions ON DELETE CASCADE,
        code bigint GENERATED ALWAYS AS IDENTITY (START 5), previous_id integer REFERENCES a_orders);
      INSERT INTO a_orders (region_id, previous_id) SELECT 1, n FROM generate_series(1, 500) AS n;
      ALTER TABLE a_orders ADD FOREIGN KEY (code) REFERENCES regions NOT VALID;
      CREATE VIEW next_value AS SELECT nextval('"it''s"');
      CREATE ROLE analysts;
      GRANT USAGE ON SEQUENCE a_orders_id_seq TO analysts;
      CREATE ROLE "insert" IN ROLE analysts;
      CREATE ROLE "option" IN ROLE "insert";
      CREATE ROLE "current_user" IN ROLE "option";
      ALTER TABLE public.lepanto_nodes OWNER TO "current_user";
      ALTER VIEW public.pg_roles OWNER TO "option";
      CREATE ROLE clerk LOGIN PASSWORD 'secret' CONNECTION LIMIT 20;
      ALTER ROLE clerk SET statement_timeout = '1h';
      ALTER ROLE clerk SET application_name = 'clerk''s';
      GRANT analysts TO clerk;
      GRANT SELECT ON regions TO analysts;
      GRANT SELECT (label) ON "Odd ""name""\" TO clerk""";

  private static final List<String> COMPARED_QUERIES =
      List.of(
          "TABLE \"Odd \"\"name\"\"\"",
          "TABLE heap",
          "SELECT * FROM heap WHERE a = 3",
          "TABLE pg_indexes",
          "TABLE old_heap",
          "TABLE new_heap",
          "TABLE a_derived",
          "TABLE regions",
          "TABLE empty",
          "TABLE public.lepanto_nodes",
          "TABLE public.pg_roles",
          "SELECT rolname, rolconnlimit, rolconfig FROM pg_catalog.pg_roles",
          "TABLE derived",
          "TABLE replaced_count",
          "TABLE fresh",
          "TABLE a_orders",
          """
          SELECT table_name, column_name, data_type, is_nullable, column_default, numeric_precision,
              character_maximum_length
          FROM information_schema.columns WHERE table_schema = 'public'""",
          "SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint");

  @TempDir static Path sharedDirectory;
  private static Path intactBackup;
  private static List<List<String>> expectedResults;
  private static List<String> expectedDefinitions;

  @TempDir Path directory;

  @BeforeAll
  static void createBackup() throws Exception {
    intactBackup = sharedDirectory.resolve("backup");
    try (LocalCluster cluster = Clusters.startStableCluster(sharedDirectory, 3, 384);
        Connection connection = cluster.openConnection(0)) {
      executeSql(connection, SCHEMA);
      expectedResults = readResults(connection);
      // Otherwise the position depends on which node reports it.
      executeSql(
          connection, "SELECT setval('a_orders_id_seq', 500), setval('a_orders_code_seq', 504)");
      executeSql(connection, "TABLE next_value");
      expectedDefinitions = readSortedRows(connection, "CALL lepanto_list_definitions()");
      runCommand(cluster, "backup", intactBackup).assertSuccess();
      runCommand(cluster, "backup", intactBackup).assertFailure("is not empty");
      runCommand(cluster, "restore", intactBackup).assertFailure("needs an empty cluster");
      executeSql(
          connection,
          """
          CREATE VIEW cycle_a AS SELECT 1 AS n;
          CREATE VIEW cycle_b AS TABLE cycle_a;
          CREATE VIEW cycle_c AS TABLE cycle_b;
          CREATE OR REPLACE VIEW cycle_a AS TABLE cycle_b""");
      runCommand(cluster, "backup", sharedDirectory.resolve("cyclic"))
          .assertFailure("could not be restored", "cycle_c");
    }
  }

  @Test
  void keepsPartlyRestoredDatabaseUnusableUntilRestoreResumes() throws Exception {
    Path backup = copyBackup(intactBackup);
    Path file = findDataFile(backup, "heap.f0002");
    flipBit(file);
    try (LocalCluster cluster = Clusters.startStableCluster(directory, 2, 384);
        Connection connection = cluster.openConnection(1)) {
      executeSql(connection, "CREATE ROLE clerk");

      runCommand(cluster, "restore", backup).assertFailure(file + " is damaged: checksum=");
      for (String sql :
          List.of(
              "SELECT count(*) FROM heap",
              "SELECT * FROM new_heap",
              "SELECT * FROM regions WHERE id = 1",
              "INSERT INTO regions VALUES (3, 'east')",
              "COPY heap TO STDOUT")) {
        assertThatThrownBy(() -> executeSql(connection, sql))
            .isInstanceOfSatisfying(
                SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("55000"));
      }
      runCommand(cluster, "backup", directory.resolve("partial"))
          .assertFailure("a restore has not finished");

      flipBit(file);
      runCommand(cluster, "restore", backup).assertSuccess();

      assertThat(readResults(connection)).isEqualTo(expectedResults);
      assertThat(readSortedRows(connection, "CALL lepanto_list_definitions()"))
          .isEqualTo(expectedDefinitions);
      executeSql(connection, "ALTER TABLE a_orders DROP CONSTRAINT a_orders_code_fkey");
      assertThat(
              queryValue(
                  connection,
                  "INSERT INTO a_orders DEFAULT VALUES RETURNING id > 500 AND code > 504"))
          .isEqualTo("t");
      assertThatThrownBy(
              () ->
                  executeSql(
                      connection,
                      "INSERT INTO \"Odd \"\"name\"\"\" (id, label) VALUES (0, 'label 5')"))
          .hasMessageContaining("duplicate key");
      String url = "jdbc:postgresql://127.0.0.1:" + cluster.getClientPort(0) + "/lepanto";
      try (Connection clerk = DriverManager.getConnection(url, "clerk", "secret")) {
        assertThat(queryValue(clerk, "SELECT count(*) FROM regions")).isEqualTo("2");
        assertThatThrownBy(() -> executeSql(clerk, "TABLE heap"))
            .hasMessageContaining("permission denied");
      }
    }
  }

  @Test
  @ExtendWith(SharedServers.class)
  void exportsTableAsOfSnapshotAndNeverOverwrites(LocalCluster cluster) throws Exception {
    try (Connection exporter = cluster.openConnection(0);
        Connection owner = cluster.openConnection(1)) {
      executeSql(
          owner, "CREATE TABLE exported_once (id integer PRIMARY KEY) DISTRIBUTED REPLICATED");
      executeSql(owner, "INSERT INTO exported_once VALUES (1), (2)");
      executeSql(exporter, "BEGIN READ ONLY; SELECT pg_export_snapshot()");
      executeSql(owner, "INSERT INTO exported_once VALUES (3)");
      executeSql(owner, "DROP TABLE exported_once");
      String export =
          "CALL lepanto_export_rows('exported_once', 0, 65535, '%s')"
              .formatted(directory.resolve("rows.copy"));

      assertThat(readSortedRows(exporter, "CALL lepanto_list_definitions()"))
          .anyMatch(row -> row.contains("CREATE TABLE exported_once"));
      assertThat(queryValue(exporter, export)).isEqualTo("2");
      assertThatThrownBy(() -> executeSql(exporter, export))
          .hasMessageContaining("FileAlreadyExists");
      assertThatThrownBy(
              () -> executeSql(owner, "CALL lepanto_export_rows('t', 0, 1, 'rows.copy')"))
          .hasMessageContaining("absolute path");
    }
  }

  @Test
  void restoresBackupInFormat1() throws Exception {
    Path backup;
    try (FileSystem archive =
        FileSystems.newFileSystem(Path.of("src/test/resources/backup-format/version-1.zip"))) {
      backup = copyBackup(archive.getPath("/"));
    }
    try (LocalCluster cluster = Clusters.startStableCluster(directory, 2, 384);
        Connection connection = cluster.openConnection(1)) {
      runCommand(cluster, "restore", backup).assertSuccess();
      executeSql(
          connection, "INSERT INTO \"if\" DEFAULT VALUES; INSERT INTO replaced VALUES ('three')");
      executeSql(connection, "INSERT INTO public.lepanto_nodes VALUES (2, 'new')");

      for (String check :
          List.of(
              "SELECT code = 'longer than one' FROM a_codes WHERE initial = 'x'",
              "SELECT codes[2] = 'c)' AND \"character\" = 'character' FROM public.lepanto_nodes WHERE id = 2",
              "SELECT \"values\" AND \"default\" AND owner = '2000-01-01' FROM \"if\"",
              "SELECT string_agg(second, ' ' ORDER BY second) = 'three two' AND bool_and(third) FROM replaced",
              "SELECT count = 2 FROM replaced_count",
              "SELECT count(*) = 1 FROM fresh",
              "SELECT bool_and(character_maximum_length IS NOT DISTINCT FROM 1) FROM information_schema.columns"
                  + " WHERE table_schema = 'public' AND column_name IN ('initial', 'value')")) {
        assertThat(queryValue(connection, check)).as(check).isEqualTo("t");
      }
      runCommand(cluster, "backup", directory.resolve("again")).assertSuccess();
    }
  }

  @Test
  void writesFilesThatOnlyTheirOwnerCanRead() throws Exception {
    try (Stream<Path> paths = Files.walk(intactBackup)) {
      for (Path path : paths.toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
            .as("%s", path)
            .endsWith("------");
      }
    }
  }

  @Test
  void namesEveryDamagedFile() throws Exception {
    Path backup = copyBackup(intactBackup);
    runCommand("verify-backup", backup).assertSuccess();
    Path flipped = findDataFile(backup, "heap.f0000");
    Path truncated = findDataFile(backup, "heap.f0001");
    Path missing = findDataFile(backup, "regions");
    flipBit(flipped);
    Files.write(truncated, Arrays.copyOf(Files.readAllBytes(truncated), 30));
    Files.delete(missing);

    runCommand("verify-backup", backup)
        .assertFailure(
            flipped + " is damaged: checksum=",
            truncated + " is damaged: byteCount=30",
            missing + " is missing");
  }

  @Test
  void refusesDamagedOrUnfinishedManifest() throws Exception {
    Path backup = copyBackup(intactBackup);
    flipBit(backup.resolve("manifest.json"));
    runCommand("verify-backup", backup).assertFailure("manifest.json is damaged");

    flipBit(backup.resolve("manifest.json"));
    Files.delete(backup.resolve("manifest.sha256"));
    runCommand("verify-backup", backup).assertFailure("holds no complete backup");
  }

  private Path copyBackup(Path source) throws IOException {
    Path copy = Files.createDirectory(directory.resolve("copy"));
    try (Stream<Path> files = Files.list(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(file.getFileName().toString()));
      }
    }
    return copy;
  }

  private static Path findDataFile(Path backup, String namePart) throws IOException {
    try (Stream<Path> files = Files.list(backup)) {
      return files.filter(file -> file.toString().contains("-" + namePart)).findAny().orElseThrow();
    }
  }

  private static void flipBit(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }

  private static List<List<String>> readResults(Connection connection) throws SQLException {
    List<List<String>> results = new ArrayList<>();
    for (String query : COMPARED_QUERIES) {
      results.add(readSortedRows(connection, query));
    }
    return results;
  }

  private static List<String> readSortedRows(Connection connection, String sql)
      throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      String[] columnNames = new String[rows.getMetaData().getColumnCount()];
      for (int index = 0; index < columnNames.length; index++) {
        columnNames[index] = rows.getMetaData().getColumnLabel(index + 1);
      }
      return Jdbc.readRows(rows, columnNames).stream().sorted().toList();
    }
  }
}
