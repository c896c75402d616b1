package io.lepanto.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lepanto.client.ClusterEndpoints;
import io.lepanto.rpc.security.Certificates;
import io.lepanto.rpc.security.TlsContexts;
import io.lepanto.server.BuildVersion;
import io.lepanto.server.NodeConfiguration;
import io.lepanto.server.NodeStatus;
import io.lepanto.server.OperatorHandler;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Reaches the nodes of a running cluster, local or not, given the configuration of any one of them.
 * It assumes that the three ports of every node are as far apart as those of that node.
 */
public final class ClusterAccess {
  private static final int REQUEST_TIMEOUT_MILLIS = 30_000;

  /** With more TLS handshakes at once, a small client would be too late for its nodes' timeouts. */
  private static final int MAX_CONCURRENT_PROBES = 64;

  private static final int STATUS_TIMEOUT_MILLIS = 2000;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /**
   * A node's answer to a request for its status.
   *
   * @param failure why there is no status, or empty
   */
  public record Probe(Optional<NodeStatus> status, String failure) {
    public boolean isInSync() {
      return status.filter(LocalCluster::isInSync).isPresent();
    }
  }

  private final NodeConfiguration configuration;
  private @Nullable SSLSocketFactory socketFactory;

  ClusterAccess(NodeConfiguration configuration) {
    this.configuration = configuration;
  }

  /** Opens the directory of a local cluster, that of {@code cluster init}, or that of one node. */
  public static ClusterAccess openDirectory(Path directory) throws IOException {
    Path file =
        Stream.of(directory, directory.resolve("node-0"))
            .map(path -> path.resolve(NodeProcess.CONFIGURATION_FILE))
            .filter(Files::exists)
            .findFirst()
            .orElseThrow(
                () -> new ClusterException("directory %s holds no cluster".formatted(directory)));
    return new ClusterAccess(NodeConfiguration.readFile(file));
  }

  public int getNodeCount() {
    return configuration.getNodeCount();
  }

  /** Returns {@code host:port} of the node's client port. */
  public String getClientAddress(int nodeId) {
    return formatAddress(nodeId, configuration.clientPort());
  }

  /** Returns the URL of the node's HTTP port, without a path. */
  public String getHttpUrl(int nodeId) {
    return (findAuthorityFile().isPresent() ? "https://" : "http://")
        + formatAddress(nodeId, configuration.httpPort());
  }

  /** Returns the certificate that signs those of the nodes, or empty without TLS. */
  public Optional<Path> findAuthorityFile() {
    return Optional.ofNullable(configuration.tlsDirectory())
        .map(directory -> directory.resolve(TlsContexts.AUTHORITY_FILE));
  }

  /** Returns a URL of the given nodes, with the TLS settings but without user and password. */
  public String buildJdbcUrl(IntStream nodeIds) {
    return "jdbc:postgresql://%s/%s%s"
        .formatted(
            nodeIds.mapToObj(this::getClientAddress).collect(Collectors.joining(",")),
            LocalCluster.DATABASE_NAME,
            findAuthorityFile()
                .map(
                    file ->
                        "?sslmode=verify-full&sslrootcert="
                            + URLEncoder.encode(file.toString(), UTF_8))
                .orElse(""));
  }

  /** Returns all nodes, without user and password. */
  public ClusterEndpoints getAnonymousEndpoints() {
    return ClusterEndpoints.parseUrl(buildJdbcUrl(IntStream.range(0, getNodeCount())));
  }

  /** Returns all nodes, with the name and the password of the built-in superuser. */
  public ClusterEndpoints getEndpoints() throws IOException {
    return getAnonymousEndpoints()
        .withProperty("user", LocalCluster.USER_NAME)
        .withProperty("password", readPassword());
  }

  /** Returns the sum of each metric over all nodes and labels, by name. */
  public Map<String, Double> sumMetrics() throws IOException {
    Map<String, Double> sums = new HashMap<>();
    for (int nodeId = 0; nodeId < getNodeCount(); nodeId++) {
      fetchPage(nodeId, "/metrics", REQUEST_TIMEOUT_MILLIS)
          .lines()
          .filter(line -> !line.isEmpty() && !line.startsWith("#"))
          .forEach(
              line ->
                  sums.merge(
                      line.split("[{ ]", 2)[0],
                      Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)),
                      Double::sum));
    }
    return sums;
  }

  /** Lets the node recover the fragment with a loss, if it is failing to recover it. */
  public void acceptLoss(int nodeId, int fragmentId) throws IOException {
    sendCommand(nodeId, OperatorHandler.ACCEPT_LOSS_PATH + "?fragment=" + fragmentId);
  }

  /** Activates the newest cluster version that every node supports, and returns it. */
  public int finalizeUpgrade() throws IOException {
    List<Probe> probes = probeNodes();
    int version = Integer.MAX_VALUE;
    for (int nodeId : listNodeIds()) {
      Optional<BuildVersion> build = probes.get(nodeId).status().map(NodeStatus::build);
      if (build.isEmpty()) {
        throw new ClusterException(
            "nothing was changed, because node %d does not report its build: %s"
                .formatted(nodeId, probes.get(nodeId).failure()));
      }
      version = Math.min(version, build.get().newestClusterVersion());
    }
    for (int nodeId : listNodeIds()) {
      if (probes.get(nodeId).status().orElseThrow().clusterVersion() < version
          && !sendCommand(nodeId, OperatorHandler.FINALIZE_PATH + "?version=" + version)) {
        throw new ClusterException("node %d refuses cluster version %d".formatted(nodeId, version));
      }
    }
    return version;
  }

  /** Returns whether the request to the node's {@link OperatorHandler} applied to it. */
  private boolean sendCommand(int nodeId, String path) throws IOException {
    HttpURLConnection connection = openConnection(nodeId, path, REQUEST_TIMEOUT_MILLIS);
    connection.setRequestMethod("POST");
    connection.setRequestProperty(
        "Authorization", OperatorHandler.formatAuthorization(readPassword()));
    int statusCode = connection.getResponseCode();
    connection.disconnect();
    if (statusCode == HttpURLConnection.HTTP_UNAUTHORIZED) {
      throw new ClusterException(
          "node %d rejects the password in %s".formatted(nodeId, configuration.passwordFile()));
    }
    if (statusCode != HttpURLConnection.HTTP_OK && statusCode != HttpURLConnection.HTTP_CONFLICT) {
      throw new ClusterException(
          "node %d answered with HTTP status %d".formatted(nodeId, statusCode));
    }
    return statusCode == HttpURLConnection.HTTP_OK;
  }

  public Probe probeNode(int nodeId) {
    try {
      return new Probe(
          Optional.of(NodeStatus.parseJson(fetchPage(nodeId, "/status", STATUS_TIMEOUT_MILLIS))),
          "");
    } catch (IOException e) {
      return new Probe(Optional.empty(), e.getClass().getSimpleName() + ": " + e.getMessage());
    }
  }

  /** Probes many nodes at once, and returns all answers by node id. */
  public List<Probe> probeNodes() {
    return probeNodes(listNodeIds());
  }

  private List<Integer> listNodeIds() {
    return IntStream.range(0, getNodeCount()).boxed().toList();
  }

  private List<Probe> probeNodes(List<Integer> nodeIds) {
    try (ExecutorService executor =
        Executors.newFixedThreadPool(MAX_CONCURRENT_PROBES, Thread.ofVirtual().factory())) {
      List<CompletableFuture<Probe>> probes =
          nodeIds.stream()
              .map(nodeId -> CompletableFuture.supplyAsync(() -> probeNode(nodeId), executor))
              .toList();
      return probes.stream().map(CompletableFuture::join).toList();
    }
  }

  /** Waits until every node serves and every fragment has both home copies in sync. */
  public void awaitInSync(Duration timeout) throws InterruptedException {
    awaitInSync(listNodeIds(), timeout);
  }

  /** Waits until the given nodes serve, and have their home copies in sync. */
  public void awaitInSync(List<Integer> nodeIds, Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      List<Probe> probes = probeNodes(nodeIds);
      List<Integer> pendingIds =
          IntStream.range(0, nodeIds.size())
              .filter(index -> !probes.get(index).isInSync())
              .mapToObj(nodeIds::get)
              .toList();
      if (pendingIds.isEmpty()) {
        return;
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new ClusterException(
            "nodes %s are not in sync after %d s".formatted(pendingIds, timeout.toSeconds()));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private String readPassword() throws IOException {
    return Files.readString(configuration.passwordFile()).strip();
  }

  private String formatAddress(int nodeId, int referencePort) {
    InetSocketAddress rpcAddress = configuration.rpcAddresses().get(nodeId);
    int port = referencePort + rpcAddress.getPort() - configuration.getRpcAddress().getPort();
    return rpcAddress.getHostString() + ":" + port;
  }

  private synchronized SSLSocketFactory getSocketFactory() throws IOException {
    if (socketFactory == null) {
      SslContext context =
          SslContextBuilder.forClient()
              .sslProvider(SslProvider.JDK)
              .trustManager(Certificates.readCertificates(findAuthorityFile().orElseThrow()))
              .build();
      socketFactory = ((JdkSslContext) context).context().getSocketFactory();
    }
    return socketFactory;
  }

  private String fetchPage(int nodeId, String path, int timeoutMillis) throws IOException {
    try (InputStream body = openConnection(nodeId, path, timeoutMillis).getInputStream()) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }

  private HttpURLConnection openConnection(int nodeId, String path, int timeoutMillis)
      throws IOException {
    HttpURLConnection connection =
        (HttpURLConnection)
            URI.create(getHttpUrl(nodeId) + path).toURL().openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection secureConnection) {
      secureConnection.setSSLSocketFactory(getSocketFactory());
    }
    connection.setConnectTimeout(timeoutMillis);
    connection.setReadTimeout(timeoutMillis);
    return connection;
  }
}
