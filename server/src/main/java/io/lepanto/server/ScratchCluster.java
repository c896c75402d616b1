package io.lepanto.server;

import io.lepanto.common.io.Disk;
import io.lepanto.common.io.EventLoop;
import io.lepanto.common.io.FileModes;
import io.lepanto.common.io.LocalDisk;
import io.lepanto.common.io.PageCache;
import io.lepanto.common.io.RateLimiter;
import io.lepanto.common.io.ReservedPorts;
import io.lepanto.server.pgwire.LoopbackClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * A cluster of the {@link WarmUp}: nodes inside this JVM, on loopback ports and with a secret of
 * their own. Closing it removes its files.
 */
final class ScratchCluster implements AutoCloseable {
  private static final String DIRECTORY_NAME = "warm-up";
  private static final int PORTS_PER_NODE = 3;
  private static final Duration START_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** Long enough for a failover, and for the repetition of the requests that it interrupts. */
  private static final Duration PAUSE_DURATION = Duration.ofMillis(250);

  private final Path directory;
  private final Disk disk;
  private final String password = UUID.randomUUID().toString();
  private final LoopbackClient.Password clientPassword = new LoopbackClient.Password(password);
  private final List<NodeConfiguration> configurations = new ArrayList<>();
  private final List<Node> nodes = new ArrayList<>();
  private final ReservedPorts reservedPorts = new ReservedPorts();

  ScratchCluster(Path parentDirectory) {
    directory = parentDirectory.resolve(DIRECTORY_NAME);
    disk = new LocalDisk(parentDirectory, RateLimiter.UNLIMITED);
  }

  String getPassword() {
    return password;
  }

  /** Returns a client that has logged in to the node with the cluster's password. */
  LoopbackClient connectClient(int nodeId, String userName) throws IOException {
    LoopbackClient client = new LoopbackClient(configurations.get(nodeId).clientPort());
    client.logIn(userName, clientPassword);
    return client;
  }

  /** Returns once every node serves. */
  void startNodes(int nodeCount, ResourceLimits limits) throws IOException {
    disk.deletePath(DIRECTORY_NAME);
    disk.createDirectories(DIRECTORY_NAME);
    Path secretFile =
        Files.writeString(
            Files.createFile(directory.resolve("secret"), FileModes.PRIVATE_FILE), password);
    String host = NodeConfiguration.LOOPBACK_ADDRESS;
    // The client, HTTP and RPC ports of all nodes, in that order.
    List<Integer> ports = reservedPorts.reservePorts(PORTS_PER_NODE * nodeCount);
    List<InetSocketAddress> rpcAddresses =
        ports.stream()
            .skip(2L * nodeCount)
            .map(port -> InetSocketAddress.createUnresolved(host, port))
            .toList();
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      configurations.add(
          new NodeConfiguration(
              nodeId,
              rpcAddresses,
              host,
              ports.get(nodeId),
              ports.get(nodeCount + nodeId),
              directory.resolve("node-" + nodeId),
              secretFile,
              secretFile,
              limits,
              null));
      nodes.add(startNode(nodeId));
    }
    if (!waitUntil(
        () -> nodes.stream().allMatch(node -> node.getStatus().serving()), START_TIMEOUT)) {
      throw new IOException("the scratch cluster did not start: timeout=" + START_TIMEOUT);
    }
  }

  boolean isInSync() {
    return nodes.stream()
        .flatMap(node -> node.getStatus().replicas().stream())
        .allMatch(NodeStatus.Replica::inSync);
  }

  /** Makes a node silent for a moment, as a stopped process is, and returns at once. */
  void pauseNode(int nodeId) {
    Runnable pause = () -> waitUntil(() -> false, PAUSE_DURATION);
    EventLoop eventLoop = nodes.get(nodeId).getEventLoop();
    eventLoop.scheduleWatchdog(Duration.ZERO, pause);
    eventLoop.execute(pause);
  }

  /** Asks Linux to drop the data files of a node from its page cache. */
  void evictFiles(int nodeId) throws IOException {
    try (Stream<Path> paths = Files.walk(configurations.get(nodeId).dataDirectory())) {
      paths.filter(path -> path.toString().endsWith(".dat")).forEach(PageCache::evictFile);
    } catch (UncheckedIOException _) {
      // The node has deleted a file meanwhile.
    }
  }

  /** Closes a node without a hand-over, as a crash would, and starts it again. */
  void restartNode(int nodeId) throws IOException {
    nodes.get(nodeId).close();
    nodes.set(nodeId, startNode(nodeId));
  }

  @Override
  public void close() throws IOException {
    nodes.forEach(Node::close);
    reservedPorts.close();
    disk.deletePath(DIRECTORY_NAME);
  }

  /** A failed scratch node shows as a timeout, and must not stop the process. */
  private Node startNode(int nodeId) throws IOException {
    NodeConfiguration configuration = configurations.get(nodeId);
    // Rounds to all nodes are relayed, as on a large cluster.
    return Node.startNode(configuration, _ -> {}, configuration.getNodeCount() - 1, () -> {});
  }

  private static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    return true;
  }
}
