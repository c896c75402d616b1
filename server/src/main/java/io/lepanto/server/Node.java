package io.lepanto.server;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CountDownLatch;

/** One running node: owns its data directory and ports. Several nodes may share a JVM. */
public final class Node implements AutoCloseable {
  private final NodeConfiguration configuration;
  private final DataDirectoryLock lock;
  private final StatusServer statusServer;
  private final CountDownLatch closed = new CountDownLatch(1);

  private Node(NodeConfiguration configuration) throws IOException {
    this.configuration = configuration;
    lock =
        DataDirectoryLock.acquireLock(
            configuration.dataDirectory(),
            configuration.nodeId(),
            configuration.getNodeCount(),
            "");
    statusServer =
        new StatusServer(
            new InetSocketAddress(configuration.listenAddress(), configuration.httpPort()),
            this::getStatus,
            new PrometheusRegistry());
  }

  /** Opens the ports and returns. {@link #getStatus} tells when the node serves. */
  public static Node startNode(NodeConfiguration configuration) throws IOException {
    return new Node(configuration);
  }

  public NodeStatus getStatus() {
    return new NodeStatus(configuration.nodeId(), configuration.getNodeCount(), true, 0, List.of());
  }

  void awaitClose() throws InterruptedException {
    closed.await();
  }

  @Override
  public void close() {
    statusServer.close();
    try {
      lock.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      closed.countDown();
    }
  }
}
