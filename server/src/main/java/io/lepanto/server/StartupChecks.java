package io.lepanto.server;

import io.lepanto.common.io.FileModes;
import io.lepanto.rpc.security.TlsContexts;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds what would keep a node from starting, before the seconds that its warm-up takes. */
public final class StartupChecks {
  private static final Logger LOGGER = LoggerFactory.getLogger(StartupChecks.class);

  private StartupChecks() {}

  /** Throws a {@link ConfigurationException} that names the offending setting. */
  static void checkNode(NodeConfiguration configuration) {
    Credentials credentials = Credentials.readCredentials(configuration);
    Path directory = configuration.dataDirectory();
    try {
      DataDirectoryLock.acquireLock(
              directory,
              configuration.nodeId(),
              configuration.getNodeCount(),
              credentials.deriveClusterId())
          .close();
      ClusterVersionFile.loadVersion(directory);
    } catch (IOException e) {
      throw new ConfigurationException(
          "cannot use data_directory %s: %s".formatted(directory, e), e);
    }
    findPortConflict(configuration)
        .ifPresent(
            conflict -> {
              throw new ConfigurationException(conflict);
            });
    restrictIfPublic(configuration.secretFile());
    restrictIfPublic(configuration.passwordFile());
    if (configuration.tlsDirectory() != null) {
      restrictIfPublic(configuration.tlsDirectory().resolve(TlsContexts.KEY_FILE));
    }
  }

  /** Describes the first of the node's addresses on which it could not listen. */
  public static Optional<String> findPortConflict(NodeConfiguration node) {
    InetSocketAddress rpcAddress = node.getRpcAddress();
    return findBindFailure(
            "listen_address and client_port", node.listenAddress(), node.clientPort())
        .or(
            () ->
                findBindFailure(
                    "listen_address and http_port", node.listenAddress(), node.httpPort()))
        .or(
            () ->
                findBindFailure("rpc_addresses", rpcAddress.getHostString(), rpcAddress.getPort()));
  }

  private static Optional<String> findBindFailure(String settingName, String host, int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(host, port));
      return Optional.empty();
    } catch (IOException e) {
      String reason =
          String.valueOf(e.getMessage()).contains("in use")
              ? "port %d is in use".formatted(port)
              : e.getMessage();
      return Optional.of(
          "cannot listen on %s:%d (%s): %s".formatted(host, port, settingName, reason));
    }
  }

  private static void restrictIfPublic(Path file) {
    try {
      if (Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ)) {
        FileModes.restrictPath(file);
        LOGGER.warn("Every user could read {}; now only its owner can", file);
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot give {} the mode 0600: {}", file, e.toString());
    }
  }
}
