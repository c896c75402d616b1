package io.lepanto.integration.client;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.client.PostgresServer;
import io.lepanto.integration.Jdbc;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;

/** What a client needs to connect to a local server. The database has the name of the user. */
public record Endpoint(int port, String user, String password) {
  public static Endpoint createForNode(LocalCluster cluster, int nodeId) throws IOException {
    return new Endpoint(
        cluster.getClientPort(nodeId), LocalCluster.USER_NAME, cluster.readPassword());
  }

  public static Endpoint createForPostgresql(PostgresServer server) {
    return new Endpoint(server.getPort(), "postgres", "");
  }

  public String formatUrl() {
    return "jdbc:postgresql://127.0.0.1:%d/%s".formatted(port, user);
  }

  public Connection openConnection() throws SQLException {
    return DriverManager.getConnection(formatUrl(), user, password);
  }

  public String queryValue(String sql) throws SQLException {
    try (Connection connection = openConnection()) {
      return Jdbc.queryValue(connection, sql);
    }
  }

  public void executeSql(String sql) throws SQLException {
    try (Connection connection = openConnection()) {
      Jdbc.executeSql(connection, sql);
    }
  }
}
