package io.lepanto.integration.tools;

import static io.lepanto.integration.tools.ClientTools.runPsql;
import static io.lepanto.integration.tools.ClientTools.runTool;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.client.PostgresServer;
import io.lepanto.integration.Clusters;
import io.lepanto.integration.SharedServers;
import io.lepanto.integration.client.Endpoint;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Dumps the schema of docs/porting.md with pg_dump 18, and restores it into both databases. */
@ExtendWith(SharedServers.class)
final class PgDumpTest {
  private static final String LIST_DISTRIBUTIONS = "-cSELECT * FROM lepanto_tables ORDER BY 1";

  /** Prints all rows, and what the catalog says in the same words on both databases. */
  private static final String CONTENT_SCRIPT = "-fsrc/test/resources/tools/content.sql";

  @TempDir Path directory;

  @Test
  void dumpRestoresIntoPostgresqlAndLepanto(PostgresServer server) throws Exception {
    try (LocalCluster cluster = Clusters.startStableCluster(directory, 3, 512)) {
      Endpoint lepanto = Endpoint.createForNode(cluster, 0);
      Endpoint postgresql = new Endpoint(server.getPort(), lepanto.user(), "");
      String schema = Files.readString(Path.of("../docs/porting.md")).split("```(sql)?")[1];
      runPsql(lepanto, "-f" + Files.writeString(directory.resolve("schema.sql"), schema));
      runPsql(lepanto, "-fsrc/test/resources/tools/dumped.sql");
      String expectedContent = runPsql(lepanto, CONTENT_SCRIPT);
      String expectedDistributions = runPsql(lepanto, LIST_DISTRIBUTIONS);
      Path script =
          dumpDatabase(Endpoint.createForNode(cluster, 1), "script.sql", "--format=plain");
      Path archive = dumpDatabase(lepanto, "archive", "--format=directory", "--jobs=3");
      Path roles = directory.resolve("roles.sql");
      runTool(
          lepanto,
          "pg_dumpall",
          "--database=lepanto",
          "--roles-only",
          "--no-role-passwords",
          "--file=" + roles);

      runPsql(Endpoint.createForPostgresql(server), "-f" + roles);
      server.executeSql("CREATE DATABASE lepanto");
      // pg_dump 18 always sets this parameter, which PostgreSQL has only since version 17.
      Files.writeString(
          script, Files.readString(script).replace("SET transaction_timeout = 0;", ""));
      runPsql(postgresql, "-f" + script);
      assertThat(runPsql(postgresql, CONTENT_SCRIPT)).isEqualTo(expectedContent);
      Path postgresqlScript = dumpDatabase(postgresql, "postgresql.sql", "--clean");
      assertGeneratesUnusedIds(postgresql);

      runTool(
          lepanto,
          "pg_restore",
          "--dbname=lepanto",
          "--clean",
          "--exit-on-error",
          archive.toString());
      assertThat(runPsql(lepanto, CONTENT_SCRIPT)).isEqualTo(expectedContent);
      assertThat(runPsql(lepanto, LIST_DISTRIBUTIONS)).isEqualTo(expectedDistributions);
      assertGeneratesUnusedIds(lepanto);

      runPsql(lepanto, "-f" + postgresqlScript);
      assertThat(runPsql(lepanto, CONTENT_SCRIPT)).isEqualTo(expectedContent);
      assertThat(runPsql(lepanto, LIST_DISTRIBUTIONS)).isEqualTo(expectedDistributions);
      assertGeneratesUnusedIds(lepanto);
    }
  }

  private Path dumpDatabase(Endpoint source, String name, String... options) throws Exception {
    Path output = directory.resolve(name);
    String[] arguments =
        Stream.concat(Stream.of("--file=" + output), Stream.of(options)).toArray(String[]::new);
    assertThat(runTool(source, "pg_dump", arguments)).as("warnings").isEmpty();
    return output;
  }

  private static void assertGeneratesUnusedIds(Endpoint endpoint) throws SQLException {
    long maxId = Long.parseLong(endpoint.queryValue("SELECT max(id) FROM player"));
    assertThat(
            Long.parseLong(
                endpoint.queryValue("INSERT INTO player (email) VALUES ('new') RETURNING id")))
        .isGreaterThan(maxId);
    assertThat(endpoint.queryValue("SELECT nextval('ticket_id_sequence') > max(id) FROM ticket"))
        .isEqualTo("t");
  }
}
