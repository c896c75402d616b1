package io.lepanto.integration;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.client.PostgresServer;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolutionException;
import org.junit.jupiter.api.extension.ParameterResolver;

/**
 * Supplies a three-node {@link LocalCluster} and a {@link PostgresServer} as test parameters. Each
 * starts on first use and serves all test classes, which must not stop nodes or share table names.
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
      return getOrStart(context, Postgres.class, () -> new Postgres(PostgresServer.startServer()))
          .server();
    }
    return getOrStart(
        context,
        LocalCluster.class,
        () ->
            Clusters.startStableCluster(
                Path.of(System.getProperty("java.io.tmpdir")), NODE_COUNT, MEMORY_MEGABYTES));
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
