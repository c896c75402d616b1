package io.lepanto.client;

import java.io.IOException;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** Gives each test an empty table {@code orders} on PostgreSQL, behind two proxies as nodes. */
@Timeout(60)
abstract class ProxiedServerTest {
  static PostgresServer server;

  FaultyProxy firstNode;
  FaultyProxy secondNode;
  ClusterEndpoints endpoints;

  @BeforeAll
  static void startServer() throws IOException, InterruptedException {
    server = PostgresServer.startServer();
  }

  @AfterAll
  static void stopServer() throws IOException, InterruptedException {
    server.stopServer();
  }

  @BeforeEach
  void startProxies() throws IOException, SQLException {
    server.executeSql(
        """
        DROP TABLE IF EXISTS orders;
        CREATE TABLE orders (id bigint PRIMARY KEY, amount integer CHECK (amount > 0))""");
    firstNode = new FaultyProxy(server.getPort());
    secondNode = new FaultyProxy(server.getPort());
    endpoints =
        ClusterEndpoints.parseUrl(
            PostgresServer.buildUrl(firstNode.getPort(), secondNode.getPort()));
  }

  @AfterEach
  void stopProxies() throws IOException {
    firstNode.close();
    secondNode.close();
  }
}
