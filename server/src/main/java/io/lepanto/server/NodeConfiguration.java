package io.lepanto.server;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.lepanto.common.io.FileModes;
import io.lepanto.rpc.security.TlsContexts;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.Reader;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.Channels;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one node, stored as a properties file. An unknown, missing or invalid setting
 * throws {@link ConfigurationException}, which names it.
 *
 * @param rpcAddresses the unresolved RPC address of every node, indexed by node id
 * @param listenAddress the local address of the client and HTTP ports
 * @param secretFile holds the secret with which nodes authenticate each other
 * @param passwordFile holds the password of the user {@code lepanto}
 * @param tlsDirectory holds the files of {@link TlsContexts}; it may be null only on loopback
 */
public record NodeConfiguration(
    int nodeId,
    List<InetSocketAddress> rpcAddresses,
    String listenAddress,
    int clientPort,
    int httpPort,
    Path dataDirectory,
    Path secretFile,
    Path passwordFile,
    ResourceLimits limits,
    @Nullable Path tlsDirectory) {
  public static final String LOOPBACK_ADDRESS = "127.0.0.1";

  public static final int MAX_PORT = 65_535;
  private static final int DEFAULT_CLIENT_PORT = 5432;
  public static final int HTTP_PORT_OFFSET = 1000;
  public static final int RPC_PORT_OFFSET = 500;

  public NodeConfiguration {
    rpcAddresses = List.copyOf(rpcAddresses);
    if (rpcAddresses.size() < 2) {
      throw new ConfigurationException(
          "rpc_addresses must list at least 2 nodes, but lists " + rpcAddresses.size());
    }
    if (rpcAddresses.stream().distinct().count() < rpcAddresses.size()) {
      throw new ConfigurationException(
          "rpc_addresses lists an address twice: " + formatAddresses(rpcAddresses));
    }
    if (tlsDirectory == null) {
      checkLoopback("listen_address", listenAddress);
      rpcAddresses.forEach(address -> checkLoopback("rpc_addresses", address.getHostString()));
    }
    ConfigurationException.checkRange("node_id", nodeId, 0, rpcAddresses.size() - 1);
    ConfigurationException.checkRange("client_port", clientPort, 1, MAX_PORT);
    ConfigurationException.checkRange("http_port", httpPort, 1, MAX_PORT);
  }

  /**
   * Returns the settings of a node of a local cluster. Its data is in {@code
   * clusterDirectory/node-I/data}, and the files {@code secret} and {@code password} are in {@code
   * clusterDirectory}.
   */
  public static NodeConfiguration createLocal(
      Path clusterDirectory, int nodeId, int nodeCount, int basePort, ResourceLimits limits) {
    ConfigurationException.checkRange("node count", nodeCount, 2, HTTP_PORT_OFFSET);
    int firstRpcPort =
        basePort + (nodeCount > RPC_PORT_OFFSET ? 2 * HTTP_PORT_OFFSET : RPC_PORT_OFFSET);
    int lastPort = Math.max(firstRpcPort, basePort + HTTP_PORT_OFFSET) + nodeCount - 1;
    ConfigurationException.checkRange("base port", basePort, 1, MAX_PORT - (lastPort - basePort));
    Path directory = clusterDirectory.toAbsolutePath();
    return new NodeConfiguration(
        nodeId,
        IntStream.range(firstRpcPort, firstRpcPort + nodeCount)
            .mapToObj(port -> InetSocketAddress.createUnresolved(LOOPBACK_ADDRESS, port))
            .toList(),
        LOOPBACK_ADDRESS,
        basePort + nodeId,
        basePort + HTTP_PORT_OFFSET + nodeId,
        directory.resolve("node-" + nodeId).resolve("data"),
        directory.resolve("secret"),
        directory.resolve("password"),
        limits,
        null);
  }

  /** Reads {@code file}. Relative paths in it are resolved against the file's directory. */
  public static NodeConfiguration readFile(Path file) throws IOException {
    Properties properties = new Properties();
    try (Reader reader = Files.newBufferedReader(file)) {
      properties.load(reader);
    }
    SettingReader settings = new SettingReader(properties, file.toAbsolutePath());
    int clientPort = settings.readInt("client_port", DEFAULT_CLIENT_PORT);
    NodeConfiguration configuration =
        new NodeConfiguration(
            settings.readInt("node_id"),
            settings.readAddresses("rpc_addresses"),
            settings.readString("listen_address", LOOPBACK_ADDRESS),
            clientPort,
            settings.readInt("http_port", clientPort + HTTP_PORT_OFFSET),
            settings.readPath("data_directory"),
            settings.readPath("secret_file"),
            settings.readPath("password_file"),
            new ResourceLimits(
                settings.readInt("memory_mb", 0),
                settings.readInt("disk_mb_per_second", 0),
                settings.readInt("network_mb_per_second", 0),
                settings.readInt("max_connections", ResourceLimits.DEFAULT_MAX_CONNECTIONS),
                settings.readInt("suspicion_timeout_ms", 0),
                settings.readInt("scrub_interval_s", 0),
                settings.readInt("scan_cache_mb", 0),
                settings.readInt("exchange_credit_kb", 0),
                settings.readEnum("warm_up", WarmUpScope.ALL)),
            settings.readOptionalPath("tls_directory"));
    settings.rejectUnreadSettings();
    return configuration;
  }

  public void writeFile(Path file) throws IOException {
    try (Writer writer =
        Channels.newWriter(
            FileModes.openChannel(file, CREATE, TRUNCATE_EXISTING, WRITE),
            StandardCharsets.UTF_8)) {
      writeSetting(writer, "node_id", nodeId);
      writeSetting(writer, "rpc_addresses", formatAddresses(rpcAddresses));
      writeSetting(writer, "listen_address", listenAddress);
      writeSetting(writer, "client_port", clientPort);
      writeSetting(writer, "http_port", httpPort);
      writeSetting(writer, "data_directory", dataDirectory);
      writeSetting(writer, "secret_file", secretFile);
      writeSetting(writer, "password_file", passwordFile);
      writeSetting(writer, "tls_directory", Objects.toString(tlsDirectory, ""));
      writeSetting(writer, "memory_mb", limits.memoryMegabytes());
      writeSetting(writer, "disk_mb_per_second", limits.diskMegabytesPerSecond());
      writeSetting(writer, "network_mb_per_second", limits.networkMegabytesPerSecond());
      writeSetting(writer, "max_connections", limits.maxConnections());
      writeSetting(writer, "suspicion_timeout_ms", limits.suspicionTimeoutMillis());
      writeSetting(writer, "scrub_interval_s", limits.scrubIntervalSeconds());
      writeSetting(writer, "scan_cache_mb", limits.scanCacheMegabytes());
      writeSetting(writer, "exchange_credit_kb", limits.exchangeCreditKilobytes());
      writeSetting(writer, "warm_up", SettingReader.formatEnum(limits.warmUpScope()));
    }
  }

  public NodeConfiguration withTlsDirectory(Path directory) {
    return new NodeConfiguration(
        nodeId,
        rpcAddresses,
        listenAddress,
        clientPort,
        httpPort,
        dataDirectory,
        secretFile,
        passwordFile,
        limits,
        directory);
  }

  public InetSocketAddress getRpcAddress() {
    return rpcAddresses.get(nodeId);
  }

  public int getNodeCount() {
    return rpcAddresses.size();
  }

  /** Returns the value of {@code rpc_addresses} for {@code addresses}. */
  public static String formatAddresses(List<InetSocketAddress> addresses) {
    return addresses.stream()
        .map(address -> address.getHostString() + ":" + address.getPort())
        .collect(Collectors.joining(","));
  }

  private static void checkLoopback(String settingName, String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    if (!(literal == null ? host.equals("localhost") : literal.isLoopbackAddress())) {
      throw new ConfigurationException(
          "%s has the host %s, which is not loopback, so tls_directory is required; lepanto cluster init writes one"
              .formatted(settingName, host));
    }
  }

  private static void writeSetting(Writer writer, String name, Object value) throws IOException {
    writer.write(name + " = " + value.toString().replace("\\", "\\\\") + "\n");
  }
}
