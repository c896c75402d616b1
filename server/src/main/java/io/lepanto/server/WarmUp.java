package io.lepanto.server;

import io.lepanto.common.io.Disk;
import io.lepanto.common.io.LocalDisk;
import io.lepanto.common.io.RateLimiter;
import io.lepanto.server.pgwire.LoopbackClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;

/**
 * Loads and compiles the code of short transactions and of a failover before a node joins its
 * cluster. Without it, a returning node stalls for longer than the suspicion timeout on its first
 * transactions (journal/failure-detection.md). It runs a scratch cluster inside this JVM, on
 * loopback ports and with its own secret, and stops one of its nodes part of the way through.
 */
final class WarmUp implements AutoCloseable {
  private static final String DIRECTORY_NAME = "warm-up";
  private static final int NODE_COUNT = 3;
  private static final int PORTS_PER_NODE = 3;
  private static final int CLIENT_COUNT = 8;
  private static final int BUDGET_COUNT = 64;
  private static final int NODE_MEMORY_MEGABYTES = 48;

  /** Enough for queries to run on several drivers and not spill, as they will later. */
  private static final int QUERY_NODE_MEMORY_MEGABYTES = 256;

  private static final Duration START_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration START_POLL_INTERVAL = Duration.ofMillis(10);

  private static final String SCHEMA =
      """
      CREATE TABLE stores (id integer PRIMARY KEY, state text NOT NULL) DISTRIBUTED REPLICATED;
      CREATE TABLE orders (id bigint PRIMARY KEY, store integer NOT NULL, at timestamp NOT NULL);
      CREATE TABLE items (id bigint, item smallint, data bytea, PRIMARY KEY (id, item));
      CREATE TABLE budgets (id bigint PRIMARY KEY, amount bigint NOT NULL CHECK (amount >= 0));
      INSERT INTO stores VALUES (1, 'active');
      INSERT INTO budgets SELECT id, 1000000 FROM generate_series(0, %d) AS id
      """
          .formatted(BUDGET_COUNT);
  private static final List<String> STATEMENTS =
      List.of(
          "INSERT INTO orders VALUES"
              + " ($1, (SELECT id FROM stores WHERE id = $2 AND state = 'active'), $3)",
          "INSERT INTO items VALUES ($1, $2, $3), ($1, $4, $5)",
          "UPDATE budgets SET amount = amount - $1 WHERE id = $2 RETURNING amount",
          "SELECT store, at FROM orders WHERE id = $1");

  private final Path directory;
  private final Disk disk;
  private final String password = UUID.randomUUID().toString();
  private final Random random = new Random();
  private final List<Node> nodes = new ArrayList<>();
  private final List<LoopbackClient> clients = new ArrayList<>();
  private long nextOrderId;
  private long successCount;

  private WarmUp(Path parentDirectory) {
    directory = parentDirectory.resolve(DIRECTORY_NAME);
    disk = new LocalDisk(parentDirectory, RateLimiter.UNLIMITED);
  }

  /**
   * Runs {@link WarmUpQueries} for at most {@code queryDuration}, and then transactions for {@code
   * duration}, and returns the number of transactions that succeeded. The scratch files are in a
   * subdirectory of {@code parentDirectory}, which is removed.
   */
  static long runTransactions(Path parentDirectory, Duration queryDuration, Duration duration)
      throws IOException {
    try (WarmUp warmUp = new WarmUp(parentDirectory)) {
      List<Integer> ports = chooseFreePorts();
      warmUp.startNodes(
          ports, queryDuration.isZero() ? NODE_MEMORY_MEGABYTES : QUERY_NODE_MEMORY_MEGABYTES);
      WarmUpQueries.runQueries(ports.getFirst(), warmUp.password, queryDuration);
      warmUp.connectClients(ports);
      warmUp.runRounds(duration.dividedBy(2), false);
      warmUp.runRounds(duration.dividedBy(2), true);
      return warmUp.successCount;
    }
  }

  @Override
  public void close() throws IOException {
    nodes.forEach(Node::close);
    for (LoopbackClient client : clients) {
      client.close();
    }
    disk.deletePath(DIRECTORY_NAME);
  }

  /** Returns the client, HTTP and RPC ports of all nodes, in that order. */
  private static List<Integer> chooseFreePorts() throws IOException {
    List<ServerSocket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < PORTS_PER_NODE * NODE_COUNT) {
        sockets.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
      }
      return sockets.stream().map(ServerSocket::getLocalPort).toList();
    } finally {
      for (ServerSocket socket : sockets) {
        socket.close();
      }
    }
  }

  private void startNodes(List<Integer> ports, int memoryMegabytes) throws IOException {
    disk.deletePath(DIRECTORY_NAME);
    disk.createDirectories(DIRECTORY_NAME);
    Path secretFile = Files.writeString(directory.resolve("secret"), password);
    String host = NodeConfiguration.LOOPBACK_ADDRESS;
    List<InetSocketAddress> rpcAddresses =
        ports.stream()
            .skip(2 * NODE_COUNT)
            .map(port -> InetSocketAddress.createUnresolved(host, port))
            .toList();
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      NodeConfiguration configuration =
          new NodeConfiguration(
              nodeId,
              rpcAddresses,
              host,
              ports.get(nodeId),
              ports.get(NODE_COUNT + nodeId),
              directory.resolve("node-" + nodeId),
              secretFile,
              secretFile,
              new ResourceLimits(memoryMegabytes, 0, 0, CLIENT_COUNT),
              null);
      // A failed scratch node shows as a timeout, and must not stop the process.
      nodes.add(Node.startNode(configuration, _ -> {}));
    }
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    while (!nodes.stream().allMatch(node -> node.getStatus().serving())) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException("the scratch cluster did not start: timeout=" + START_TIMEOUT);
      }
      LockSupport.parkNanos(START_POLL_INTERVAL.toNanos());
    }
  }

  /** Leaves out the last node, which will be stopped. */
  private void connectClients(List<Integer> ports) throws IOException {
    for (int index = 0; index < CLIENT_COUNT; index++) {
      LoopbackClient client = new LoopbackClient(ports.get(index % (NODE_COUNT - 1)));
      clients.add(client);
      client.logIn(password);
      if (index == 0 && !client.runQuery(SCHEMA)) {
        throw new IOException("could not create the scratch tables");
      }
      for (int statementIndex = 0; statementIndex < STATEMENTS.size(); statementIndex++) {
        client.addParse("s" + statementIndex, STATEMENTS.get(statementIndex));
      }
    }
  }

  /** Stops the last node with transactions in flight, if {@code stopsNode}. */
  private void runRounds(Duration duration, boolean stopsNode) throws IOException {
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    do {
      for (LoopbackClient client : clients) {
        sendTransaction(client);
      }
      if (stopsNode && nodes.size() == NODE_COUNT) {
        nodes.removeLast().close();
      }
      for (LoopbackClient client : clients) {
        successCount += client.readUntilReady() ? 1 : 0;
      }
    } while (System.nanoTime() - deadlineNanos < 0);
  }

  /** Mixes one-phase and two-phase commits with point reads and duplicate keys. */
  private void sendTransaction(LoopbackClient client) throws IOException {
    int kind = random.nextInt(16);
    if (kind == 0) {
      client.addExecution("s3", List.of(nextOrderId));
    } else {
      long orderId = kind == 1 ? nextOrderId : ++nextOrderId;
      client.addExecution("s0", List.of(orderId, 1, "2000-01-02 03:04:05.678+00"));
      for (int item = 2 * random.nextInt(2); item >= 0; item -= 2) {
        byte[] data = new byte[1 << random.nextInt(13)];
        random.nextBytes(data);
        // A driver prepares each statement on each new connection.
        String name = kind % 4 == 0 ? "" : "s1";
        if (name.isEmpty()) {
          client.addParse(name, STATEMENTS.get(1));
        }
        client.addExecution(
            name, List.of(orderId, Integer.toString(item), data, Integer.toString(item + 1), data));
      }
      if (kind % 3 == 0) {
        client.addExecution("s2", List.of("1", random.nextLong(BUDGET_COUNT)));
      }
    }
    client.sendSync();
  }
}
