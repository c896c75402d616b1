package io.lepanto.workload.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.lepanto.client.ClusterEndpoints;
import io.lepanto.client.RetryPolicy;
import io.lepanto.client.TerminalClient;
import java.security.GeneralSecurityException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Properties;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.postgresql.Driver;
import org.postgresql.PGConnection;

/**
 * Creates the roles of {@code roles.sql}, and logs in as them.
 *
 * <p>Their passwords derive from the superuser's, so that all processes of a run know them without
 * storing them. A user who is not a superuser keeps its own login.
 */
record WorkloadRoles(ClusterEndpoints endpoints) {
  static final String TERMINAL = "draw_night_terminal";
  static final String ANALYST = "draw_night_analyst";

  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Pattern LOGIN_PARAMETER =
      Pattern.compile("(?<=[?&])(user|password)=[^&]*&?");
  private static final String INVALID_PASSWORD = "28P01";
  private static final String INSUFFICIENT_PRIVILEGE = "42501";
  private static final String PRIVILEGE_PROBE =
      "SELECT purchase_id FROM purchases WHERE purchase_id = 0";

  /** Returns the endpoints of a role. The workload's tables must exist. */
  ClusterEndpoints prepareLogin(String roleName) throws SQLException, InterruptedException {
    try (TerminalClient client = openClient(endpoints)) {
      return client.runQuery(connection -> createLogin(connection, roleName));
    }
  }

  private ClusterEndpoints createLogin(Connection connection, String roleName) throws SQLException {
    PGConnection session = connection.unwrap(PGConnection.class);
    if (!"on".equals(session.getParameterStatus("is_superuser"))) {
      return endpoints;
    }
    String password = derivePassword(roleName);
    List<String> urls =
        endpoints.getNodeUrls().stream()
            .map(url -> LOGIN_PARAMETER.matcher(url).replaceAll(""))
            .toList();
    ClusterEndpoints login =
        new ClusterEndpoints(urls, endpoints.getProperties())
            .withProperty("user", roleName)
            .withProperty("password", password);
    // Each change of the catalog involves every fragment, so only the first process makes them.
    if (!isPrepared(login)) {
      Database.executeStatements(
          connection, List.of(String.join(";\n", WorkloadSql.getRoleStatements())));
      session.alterUserPassword(roleName, password.toCharArray(), null);
    }
    return login;
  }

  private String derivePassword(String roleName) {
    Properties defaults = new Properties();
    defaults.putAll(endpoints.getProperties());
    // The driver also finds a password in the URL or in ~/.pgpass.
    String superuserPassword =
        requireNonNull(Driver.parseURL(endpoints.getNodeUrls().getFirst(), defaults))
            .getProperty("password");
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(superuserPassword.getBytes(UTF_8), mac.getAlgorithm()));
      return HexFormat.of().formatHex(mac.doFinal(roleName.getBytes(UTF_8)));
    } catch (GeneralSecurityException error) {
      throw new IllegalStateException("HmacSHA256 is unavailable", error);
    }
  }

  /** One privilege stands for all, because one transaction grants them. */
  private static boolean isPrepared(ClusterEndpoints login) throws SQLException {
    try (TerminalClient client = openClient(login)) {
      return client.runQuery(
          connection -> {
            Database.executeStatements(connection, List.of(PRIVILEGE_PROBE));
            return true;
          });
    } catch (InterruptedException error) {
      Thread.currentThread().interrupt();
      throw new SQLException("the check of a role was interrupted", error);
    } catch (SQLException error) {
      if (INVALID_PASSWORD.equals(error.getSQLState())
          || INSUFFICIENT_PRIVILEGE.equals(error.getSQLState())) {
        return false;
      }
      throw error;
    }
  }

  private static TerminalClient openClient(ClusterEndpoints login) throws SQLException {
    return TerminalClient.openClient(login, 0, RetryPolicy.createUnhedged(TIMEOUT));
  }
}
