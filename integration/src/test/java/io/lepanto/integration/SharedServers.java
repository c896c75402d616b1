package io.lepanto.integration;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.client.PostgresServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolutionException;
import org.junit.jupiter.api.extension.ParameterResolver;
import org.postgresql.PGConnection;

/**
 * Supplies a three-node {@link LocalCluster} and a {@link PostgresServer} as test parameters. Each
 * starts on first use and serves all test classes of this JVM in turn, which must not stop nodes.
 * The tables and views of a class are dropped when it ends, so the order of classes does not
 * matter.
 */
public final class SharedServers implements ParameterResolver {
  private static final int NODE_COUNT = 3;
  private static final int MEMORY_MEGABYTES = 512;

  private record Postgres(PostgresServer server) implements AutoCloseable {
    @Override
    public void close() throws Exception {
      server.stopServer();
    }
  }

  @Override
  public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
    Class<?> type = parameter.getParameter().getType();
    return type == LocalCluster.class || type == PostgresServer.class;
  }

  @Override
  public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
    if (parameter.getParameter().getType() == PostgresServer.class) {
      PostgresServer server =
          getOrStart(context, Postgres.class, () -> new Postgres(PostgresServer.startServer()))
              .server();
      dropRelationsAfterClass(context, server, server::openConnection);
      return server;
    }
    LocalCluster cluster =
        getOrStart(
            context,
            LocalCluster.class,
            () ->
                Clusters.startStableCluster(
                    Path.of(System.getProperty("java.io.tmpdir")), NODE_COUNT, MEMORY_MEGABYTES));
    dropRelationsAfterClass(context, cluster, () -> cluster.openConnection(0));
    return cluster;
  }

  private static void dropRelationsAfterClass(
      ExtensionContext context, Object server, Callable<Connection> connector) {
    ExtensionContext classContext = context;
    while (classContext.getTestMethod().isPresent()) {
      classContext = classContext.getParent().orElseThrow();
    }
    AutoCloseable cleanup =
        () -> {
          try (Connection connection = connector.call()) {
            dropRelations(connection, "VIEW");
            dropRelations(connection, "TABLE");
            dropRelations(connection, "SEQUENCE");
          }
        };
    classContext.getStore(ExtensionContext.Namespace.GLOBAL).computeIfAbsent(server, _ -> cleanup);
  }

  private static void dropRelations(Connection connection, String type) throws SQLException {
    ResultSet relations =
        connection.getMetaData().getTables(null, "public", "%", new String[] {type});
    for (String name : Jdbc.readRows(relations, "TABLE_NAME")) {
      String identifier = connection.unwrap(PGConnection.class).escapeIdentifier(name);
      Jdbc.executeSql(connection, "DROP %s IF EXISTS %s CASCADE".formatted(type, identifier));
    }
  }

  private static <T> T getOrStart(ExtensionContext context, Class<T> type, Callable<T> starter) {
    return context
        .getRoot()
        .getStore(ExtensionContext.Namespace.GLOBAL)
        .computeIfAbsent(
            type,
            _ -> {
              try {
                return starter.call();
              } catch (Exception e) {
                throw new ParameterResolutionException("cannot start " + type.getSimpleName(), e);
              }
            },
            type);
  }
}
