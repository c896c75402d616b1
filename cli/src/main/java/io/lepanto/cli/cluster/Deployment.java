package io.lepanto.cli.cluster;

import io.lepanto.common.io.FileModes;
import io.lepanto.rpc.security.Certificates;
import io.lepanto.rpc.security.TlsContexts;
import io.lepanto.server.ConfigurationException;
import io.lepanto.server.NodeConfiguration;
import io.lepanto.server.ResourceLimits;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a cluster of machines, kept on the operator's machine. The subdirectory
 * {@code node-I} holds all that node I needs, with relative paths, so it can be copied anywhere.
 * The key of the certificate authority is in none of them.
 */
public record Deployment(Path directory) {
  private static final Pattern HOST_NAME =
      Pattern.compile("[A-Za-z0-9]([A-Za-z0-9.-]{0,251}[A-Za-z0-9])?");
  private static final Pattern HOST_AND_PORT = Pattern.compile("([^:]+):(\\d{1,5})");
  private static final Path SECRET_FILE = Path.of("secret");
  private static final Path PASSWORD_FILE = Path.of("password");

  /**
   * What {@link #createFiles} needs.
   *
   * @param hosts in ring order, each a name or an IPv4 address, with a client port or without
   * @param listenAddress the address of the client and HTTP ports, or null for the node's host
   * @param alternativeNames further names under which clients reach any node
   */
  public record Options(
      List<String> hosts,
      int defaultClientPort,
      Path dataDirectory,
      @Nullable String listenAddress,
      List<String> alternativeNames,
      ResourceLimits limits) {}

  /**
   * Writes every file. The directory must be missing or empty, since secrets are never replaced.
   */
  public void createFiles(Options options) throws IOException {
    options.alternativeNames().forEach(Deployment::checkHost);
    List<InetSocketAddress> rpcAddresses =
        options.hosts().stream()
            .map(host -> parseRpcAddress(host, options.defaultClientPort()))
            .toList();
    List<NodeConfiguration> nodes =
        IntStream.range(0, rpcAddresses.size())
            .mapToObj(nodeId -> createConfiguration(nodeId, rpcAddresses, options))
            .toList();
    createEmptyDirectory();
    PrivateFiles.generateSecretFile(directory.resolve(SECRET_FILE));
    PrivateFiles.generateSecretFile(directory.resolve(PASSWORD_FILE));
    getAuthority().createAuthority();
    for (NodeConfiguration node : nodes) {
      Path nodeDirectory = FileModes.createDirectory(getNodeDirectory(node.nodeId()));
      node.writeFile(getConfigurationFile(node.nodeId()));
      for (Path file : List.of(SECRET_FILE, PASSWORD_FILE)) {
        PrivateFiles.writeFile(
            nodeDirectory.resolve(file), Files.readString(directory.resolve(file)));
      }
      List<String> hosts = new ArrayList<>(options.alternativeNames());
      hosts.addFirst(node.getRpcAddress().getHostString());
      getAuthority().issueCertificate(nodeDirectory, hosts);
    }
  }

  /** Gives every node a new key and a new certificate for the same names. */
  public void renewCertificates() throws IOException {
    int nodeCount = readConfiguration(0).getNodeCount();
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      getAuthority().issueCertificate(getNodeDirectory(nodeId), readCertifiedHosts(nodeId));
    }
  }

  /** Moves a node to {@code newHost}, with the same ports. Every other setting keeps its line. */
  public void replaceHost(int movedNodeId, String newHost) throws IOException {
    checkHost(newHost);
    NodeConfiguration moved = readConfiguration(movedNodeId);
    InetSocketAddress oldAddress = moved.getRpcAddress();
    InetSocketAddress newAddress =
        InetSocketAddress.createUnresolved(newHost, oldAddress.getPort());
    List<InetSocketAddress> addresses = new ArrayList<>(moved.rpcAddresses());
    addresses.set(movedNodeId, newAddress);
    if (addresses.indexOf(newAddress) != addresses.lastIndexOf(newAddress)) {
      throw new ConfigurationException(
          "host %s already belongs to another node".formatted(newHost));
    }
    List<String> hosts = new ArrayList<>(readCertifiedHosts(movedNodeId));
    hosts.set(0, newHost);
    getAuthority().issueCertificate(getNodeDirectory(movedNodeId), hosts);
    if (moved.listenAddress().equals(oldAddress.getHostString())) {
      replaceSetting(movedNodeId, "listen_address", newHost);
    }
    for (int nodeId = 0; nodeId < addresses.size(); nodeId++) {
      replaceSetting(nodeId, "rpc_addresses", NodeConfiguration.formatAddresses(addresses));
    }
  }

  public Path getNodeDirectory(int nodeId) {
    return directory.resolve("node-" + nodeId);
  }

  public Path getConfigurationFile(int nodeId) {
    return getNodeDirectory(nodeId).resolve(NodeProcess.CONFIGURATION_FILE);
  }

  private NodeConfiguration readConfiguration(int nodeId) throws IOException {
    if (!Files.exists(getConfigurationFile(nodeId))
        || new ClusterDirectory(directory).holdsLocalCluster()) {
      throw new ClusterException(
          "directory %s holds no node %d from cluster init".formatted(directory, nodeId));
    }
    return NodeConfiguration.readFile(getConfigurationFile(nodeId));
  }

  private List<String> readCertifiedHosts(int nodeId) throws IOException {
    Path file = getNodeDirectory(nodeId).resolve(TlsContexts.CERTIFICATE_FILE);
    return Certificates.listHosts(Certificates.readCertificates(file).getFirst());
  }

  private void replaceSetting(int nodeId, String name, String value) throws IOException {
    Path file = getConfigurationFile(nodeId);
    Files.writeString(
        file,
        Files.readString(file)
            .replaceAll(
                "(?m)^ *" + name + "\\b.*", Matcher.quoteReplacement(name + " = " + value)));
  }

  private CertificateAuthority getAuthority() {
    return new CertificateAuthority(directory);
  }

  private void createEmptyDirectory() throws IOException {
    try (Stream<Path> files = Files.list(Files.createDirectories(directory))) {
      if (files.findAny().isPresent()) {
        throw new ClusterException(
            "directory %s is not empty; cluster init never replaces secrets".formatted(directory));
      }
    }
    FileModes.restrictPath(directory);
  }

  private static NodeConfiguration createConfiguration(
      int nodeId, List<InetSocketAddress> rpcAddresses, Options options) {
    String host = rpcAddresses.get(nodeId).getHostString();
    int clientPort = rpcAddresses.get(nodeId).getPort() - NodeConfiguration.RPC_PORT_OFFSET;
    boolean sharesHost =
        rpcAddresses.stream().filter(address -> address.getHostString().equals(host)).count() > 1;
    return new NodeConfiguration(
        nodeId,
        rpcAddresses,
        Objects.requireNonNullElse(options.listenAddress(), host),
        clientPort,
        clientPort + NodeConfiguration.HTTP_PORT_OFFSET,
        sharesHost ? options.dataDirectory().resolve("node-" + nodeId) : options.dataDirectory(),
        SECRET_FILE,
        PASSWORD_FILE,
        options.limits(),
        Path.of("."));
  }

  private static InetSocketAddress parseRpcAddress(String text, int defaultClientPort) {
    Matcher matcher = HOST_AND_PORT.matcher(text);
    String host = matcher.matches() ? matcher.group(1) : text;
    int clientPort = matcher.matches() ? Integer.parseInt(matcher.group(2)) : defaultClientPort;
    checkHost(host);
    ConfigurationException.checkRange(
        "the client port of " + host,
        clientPort,
        1,
        NodeConfiguration.MAX_PORT - NodeConfiguration.HTTP_PORT_OFFSET);
    return InetSocketAddress.createUnresolved(host, clientPort + NodeConfiguration.RPC_PORT_OFFSET);
  }

  private static void checkHost(String host) {
    if (!HOST_NAME.matcher(host).matches()) {
      throw new ConfigurationException(
          "\"%s\" is neither a host name nor an IPv4 address".formatted(host));
    }
  }
}
