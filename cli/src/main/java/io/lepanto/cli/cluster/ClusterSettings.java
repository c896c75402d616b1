package io.lepanto.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import io.lepanto.server.NodeConfiguration;
import io.lepanto.server.ResourceLimits;
import io.lepanto.server.StartupChecks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * The shape of a local cluster.
 *
 * @param limits the limits of each node; a memory of 0 means a share of the machine's memory
 * @param usesTls whether the nodes use TLS, as they must on separate machines. It is off by
 *     default, because loopback needs no encryption; turn it on to test clients or to measure its
 *     cost (journal/tls.md).
 */
public record ClusterSettings(int nodeCount, int basePort, ResourceLimits limits, boolean usesTls) {
  private static final int FIRST_AUTOMATIC_PORT = 12_000;

  /** A block has 500 ports each for clients, RPC, HTTP and reservations. */
  private static final int BLOCK_PORT_COUNT = 2000;

  private static final int ATTEMPTS_PER_BLOCK = 6;
  private static final int PORT_SEARCH_ATTEMPTS = 50;
  private static final int MIN_DEFAULT_MEMORY_MEGABYTES = 256;
  private static final int MAX_DEFAULT_MEMORY_MEGABYTES = 3072;
  private static final int MANY_NODE_COUNT = 16;

  /** Above the HTTP ports of an automatically placed cluster. */
  private static final int RESERVATION_PORT_OFFSET = 1500;

  /** Sockets that are bound but do not listen. They last as long as this process. */
  private static final Queue<Socket> RESERVATIONS = new ConcurrentLinkedQueue<>();

  public ClusterSettings {
    // Validates the node count and the port range.
    NodeConfiguration.createLocal(Path.of(""), 0, nodeCount, basePort, limits);
  }

  public ClusterSettings(int nodeCount, int basePort, ResourceLimits limits) {
    this(nodeCount, basePort, limits, false);
  }

  public ClusterSettings withTls(boolean isEnabled) {
    return new ClusterSettings(nodeCount, basePort, limits, isEnabled);
  }

  /**
   * Returns settings whose ports are free. Until this process ends, no other call in any process
   * chooses them, even while the nodes are down.
   */
  public static ClusterSettings createOnFreePorts(int nodeCount, ResourceLimits limits) {
    for (int attempt = 0; attempt < PORT_SEARCH_ATTEMPTS; attempt++) {
      // Later attempts try higher blocks, but stay below the ephemeral ports.
      int blockPort = FIRST_AUTOMATIC_PORT + attempt / ATTEMPTS_PER_BLOCK * BLOCK_PORT_COUNT;
      int range = Math.max(1, NodeConfiguration.RPC_PORT_OFFSET - nodeCount + 1);
      int basePort = blockPort + ThreadLocalRandom.current().nextInt(range);
      ClusterSettings settings = new ClusterSettings(nodeCount, basePort, limits);
      if (IntStream.range(0, nodeCount)
          .allMatch(
              id ->
                  StartupChecks.findPortConflict(settings.createConfiguration(Path.of(""), id))
                          .isEmpty()
                      && reservePort(basePort + RESERVATION_PORT_OFFSET + id))) {
        return settings;
      }
    }
    throw new ClusterException("no free ports were found for %d nodes".formatted(nodeCount));
  }

  NodeConfiguration createConfiguration(Path clusterDirectory, int nodeId) {
    ResourceLimits nodeLimits =
        limits.memoryMegabytes() == 0 ? limits.withMemory(getDefaultMemoryMegabytes()) : limits;
    NodeConfiguration node =
        NodeConfiguration.createLocal(clusterDirectory, nodeId, nodeCount, basePort, nodeLimits);
    return usesTls ? node.withTlsDirectory(node.dataDirectory().resolveSibling("tls")) : node;
  }

  /**
   * Returns one node's share of the cores. It is at least two unless many nodes have at most one
   * each, because a node sizes its warm-up by this count (journal/shared-machine.md).
   */
  int getProcessorsPerNode() {
    int processorCount = Runtime.getRuntime().availableProcessors();
    int minCount = nodeCount >= Math.max(MANY_NODE_COUNT, processorCount) ? 1 : 2;
    return Math.min(processorCount, Math.max(minCount, Math.ceilDiv(processorCount, nodeCount)));
  }

  /** Returns the memory of this machine, or the limit of its container. */
  public static long getMachineMemoryMegabytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
        >> 20;
  }

  /** Leaves two thirds of the machine's memory to the page cache and the clients. */
  private int getDefaultMemoryMegabytes() {
    return Math.clamp(
        getMachineMemoryMegabytes() / 3 / nodeCount,
        MIN_DEFAULT_MEMORY_MEGABYTES,
        MAX_DEFAULT_MEMORY_MEGABYTES);
  }

  private static boolean reservePort(int port) {
    try {
      Socket socket = new Socket();
      try {
        socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      } catch (IOException _) {
        socket.close();
        return false;
      }
      return RESERVATIONS.add(socket);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
