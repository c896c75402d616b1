package io.lepanto.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import io.lepanto.server.NodeConfiguration;
import io.lepanto.server.ResourceLimits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * The shape of a local cluster.
 *
 * @param limits the limits of each node; a memory of 0 means a share of the machine's memory
 */
public record ClusterSettings(int nodeCount, int basePort, ResourceLimits limits) {
  private static final int FIRST_AUTOMATIC_PORT = 12_000;
  private static final int AUTOMATIC_PORT_RANGE = 480;
  private static final int PORT_SEARCH_ATTEMPTS = 50;
  private static final int MIN_DEFAULT_MEMORY_MEGABYTES = 256;
  private static final int MAX_DEFAULT_MEMORY_MEGABYTES = 3072;

  /** Above the HTTP ports of an automatically placed cluster. */
  private static final int RESERVATION_PORT_OFFSET = 1500;

  /** Sockets that are bound but do not listen. They last as long as this process. */
  private static final Queue<Socket> RESERVATIONS = new ConcurrentLinkedQueue<>();

  public ClusterSettings {
    // Validates the node count and the port range.
    NodeConfiguration.createLocal(Path.of(""), 0, nodeCount, basePort, limits);
  }

  /**
   * Returns settings whose ports are free. Until this process ends, no other call in any process
   * chooses them, even while the nodes are down.
   */
  public static ClusterSettings createOnFreePorts(int nodeCount, ResourceLimits limits) {
    for (int attempt = 0; attempt < PORT_SEARCH_ATTEMPTS; attempt++) {
      // Later attempts search further, but stay below the ephemeral ports.
      int range = AUTOMATIC_PORT_RANGE * Math.max(1, attempt - 15);
      int basePort = FIRST_AUTOMATIC_PORT + ThreadLocalRandom.current().nextInt(range);
      ClusterSettings settings = new ClusterSettings(nodeCount, basePort, limits);
      if (IntStream.range(0, nodeCount)
          .allMatch(
              id ->
                  findUsedPort(settings.createConfiguration(Path.of(""), id)).isEmpty()
                      && reservePort(basePort + RESERVATION_PORT_OFFSET + id))) {
        return settings;
      }
    }
    throw new ClusterException("no free ports were found for %d nodes".formatted(nodeCount));
  }

  static OptionalInt findUsedPort(NodeConfiguration node) {
    int rpcPort = node.rpcAddresses().get(node.nodeId()).getPort();
    return IntStream.of(node.clientPort(), node.httpPort(), rpcPort)
        .filter(port -> !isPortFree(node.listenAddress(), port))
        .findFirst();
  }

  NodeConfiguration createConfiguration(Path clusterDirectory, int nodeId) {
    ResourceLimits nodeLimits =
        limits.memoryMegabytes() == 0 ? limits.withMemory(getDefaultMemoryMegabytes()) : limits;
    return NodeConfiguration.createLocal(clusterDirectory, nodeId, nodeCount, basePort, nodeLimits);
  }

  /** Returns one node's share of the cores, but at least two if the machine has them. */
  int getProcessorsPerNode() {
    int processorCount = Runtime.getRuntime().availableProcessors();
    return Math.min(processorCount, Math.max(2, Math.ceilDiv(processorCount, nodeCount)));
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

  private static boolean isPortFree(String address, int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(address, port));
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
