package io.lepanto.server;

import io.lepanto.rpc.security.TlsContexts;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the changes that a running node accepts: the addresses of other nodes in its
 * configuration file, and the files in {@code tls_directory}. An invalid change is logged and has
 * no effect, so a file that is only partly copied does no harm.
 */
final class ConfigurationWatcher implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConfigurationWatcher.class);
  private static final long POLL_SECONDS = 1;

  private final Path file;
  private final NodeConfiguration initialConfiguration;
  private final Node node;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());
  private List<String> lastContents = List.of();

  ConfigurationWatcher(Path file, NodeConfiguration initialConfiguration, Node node) {
    this.file = file;
    this.initialConfiguration = initialConfiguration;
    this.node = node;
    executor.scheduleWithFixedDelay(this::pollFiles, 0, POLL_SECONDS, TimeUnit.SECONDS);
    // Reloading repeats the warning about a certificate that expires soon.
    executor.scheduleWithFixedDelay(this::reloadFiles, 1, 1, TimeUnit.DAYS);
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void pollFiles() {
    List<String> contents = listFiles().map(ConfigurationWatcher::readContent).toList();
    if (contents.equals(lastContents)) {
      return;
    }
    boolean isFirstPoll = lastContents.isEmpty();
    lastContents = contents;
    if (reloadFiles() && !isFirstPoll) {
      LOGGER.info("Reloaded rpc_addresses and certificates; other settings need a restart");
    }
  }

  private boolean reloadFiles() {
    try {
      List<InetSocketAddress> addresses = NodeConfiguration.readFile(file).rpcAddresses();
      checkAddresses(addresses);
      node.reloadConfiguration(addresses);
      return true;
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("Ignoring a change of the configuration: {}", e.getMessage());
      return false;
    }
  }

  private void checkAddresses(List<InetSocketAddress> addresses) {
    int nodeId = initialConfiguration.nodeId();
    if (addresses.size() != initialConfiguration.getNodeCount()
        || !addresses.get(nodeId).equals(initialConfiguration.getRpcAddress())) {
      throw new ConfigurationException(
          "rpc_addresses of the running node %d must keep its length %d and its own entry %s"
              .formatted(
                  nodeId,
                  initialConfiguration.getNodeCount(),
                  initialConfiguration.getRpcAddress()));
    }
  }

  private Stream<Path> listFiles() {
    Path directory = initialConfiguration.tlsDirectory();
    return directory == null
        ? Stream.of(file)
        : Stream.of(
            file,
            directory.resolve(TlsContexts.AUTHORITY_FILE),
            directory.resolve(TlsContexts.CERTIFICATE_FILE),
            directory.resolve(TlsContexts.KEY_FILE));
  }

  private static String readContent(Path path) {
    try {
      return Files.readString(path);
    } catch (IOException e) {
      return e.toString();
    }
  }
}
