package io.lepanto.integration.security;

import static io.lepanto.integration.Jdbc.assertFails;
import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.SharedServers;
import io.lepanto.integration.client.Endpoint;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedServers.class)
final class SetRoleTest {
  @Test
  void appliesPrivilegesOfAssumedRoleWhileMembershipLasts(LocalCluster cluster) throws Exception {
    Endpoint administrator = Endpoint.createForNode(cluster, 0);
    administrator.executeSql(
        """
        CREATE ROLE assumed_owner; CREATE ROLE assumed_other; CREATE ROLE assumed_superuser SUPERUSER;
        CREATE USER assuming PASSWORD 'secret' IN ROLE assumed_owner, assumed_superuser;
        GRANT CREATE ON SCHEMA public TO assumed_owner;
        CREATE TABLE personal (id integer PRIMARY KEY); GRANT SELECT ON personal TO assuming
        """);
    try (Connection session =
        DriverManager.getConnection(
            Endpoint.createForNode(cluster, 1).formatUrl(), "assuming", "secret")) {
      for (String role : List.of("assumed_other", "assumed_superuser", "lepanto")) {
        assertFails("42501", () -> executeSql(session, "SET ROLE " + role));
        assertFails(
            "42501",
            () -> executeSql(session, "SELECT set_config('role', '%s', false)".formatted(role)));
      }
      assertFails("22023", () -> executeSql(session, "SET ROLE missing"));
      executeSql(
          session,
          "BEGIN; SET ROLE assumed_owner; ROLLBACK; BEGIN; SET LOCAL ROLE assumed_owner; COMMIT");
      executeSql(session, "SELECT * FROM personal WHERE id = 1");

      executeSql(
          session,
          "SET ROLE assumed_owner; RESET ALL; CREATE TABLE owned (id integer PRIMARY KEY)");
      assertThat(
              queryValue(
                  session,
                  "SELECT concat_ws(' ', session_user, current_user, tableowner) FROM pg_tables WHERE tablename = 'owned'"))
          .isEqualTo("assuming assumed_owner assumed_owner");
      assertFails("42501", () -> executeSql(session, "SELECT * FROM personal WHERE id = 1"));
      assertFails("42501", () -> executeSql(session, "COMMENT ON TABLE personal IS 'mine'"));
      assertFails("42501", () -> executeSql(session, "BEGIN; LOCK TABLE personal"));
      executeSql(session, "ROLLBACK");
      executeSql(session, "SELECT * FROM owned WHERE id = 1");

      administrator.executeSql("REVOKE assumed_owner FROM assuming");
      assertFails("42501", () -> executeSql(session, "SELECT * FROM owned WHERE id = 1"));
      executeSql(session, "RESET ROLE");
      executeSql(session, "SELECT * FROM personal WHERE id = 1");
    } finally {
      administrator.executeSql(
          """
          DROP TABLE IF EXISTS owned, personal; REVOKE CREATE ON SCHEMA public FROM assumed_owner;
          DROP ROLE assuming, assumed_owner, assumed_other, assumed_superuser
          """);
    }
  }
}
