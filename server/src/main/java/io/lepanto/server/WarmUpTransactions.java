package io.lepanto.server;

import io.lepanto.server.pgwire.LoopbackClient;
import io.lepanto.session.SessionManager;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;

/**
 * Loads and compiles the code of short transactions, failovers and fail-backs on a {@link
 * ScratchCluster}, before a node joins its own. The JVM discards compiled code that takes a branch
 * for the first time, so without this a node would be slowest while it takes over a fragment. See
 * journal/failover-latency.md.
 */
final class WarmUpTransactions implements AutoCloseable {
  private static final int NODE_COUNT = 3;
  private static final int PROCESSOR_COUNT = Runtime.getRuntime().availableProcessors();

  /** Enough for a method that each transaction calls once to reach the optimizing compiler. */
  private static final int REQUEST_COUNT = PROCESSOR_COUNT == 1 ? 5_000 : 20_000;

  /** The slowest machines decide a query's time, so one core gets enough to finish. */
  private static final Duration TIMEOUT =
      Duration.ofSeconds(PROCESSOR_COUNT == 1 ? 25 : Math.max(4, 12 / PROCESSOR_COUNT));

  /** More than a gateway serves in one turn of its loop, as in the backlog after a failover. */
  private static final int MAIN_GATEWAY_CLIENT_COUNT = 36;

  private static final int OTHER_GATEWAY_CLIENT_COUNT = 6;
  private static final int PAUSED_NODE_ID = 1;
  private static final int RESTARTED_NODE_ID = 2;
  private static final int REQUESTS_PER_GLOBAL_STATEMENT = 250;
  private static final int TRANSACTIONS_PER_BLOCK = 16;
  private static final int ROUNDS_PER_LOGIN = 8;
  private static final int ORDERS_PER_REJECTION = 40;
  private static final int ROUNDS_PER_LOAD = 60;
  private static final int MAX_TEXT_VALUE_BYTES = 256;
  private static final int BUDGET_COUNT = 64;
  private static final int NODE_MEMORY_MEGABYTES = 48;

  private static final String SCHEMA =
      """
      CREATE TABLE stores (id integer PRIMARY KEY, state text NOT NULL) DISTRIBUTED REPLICATED;
      CREATE TABLE orders (id bigint PRIMARY KEY, store integer NOT NULL, at timestamp NOT NULL);
      CREATE TABLE items (
        id bigint, item smallint, data bytea, at timestamptz, PRIMARY KEY (id, item));
      CREATE TABLE budgets (id bigint PRIMARY KEY, amount bigint NOT NULL CHECK (amount >= 0));
      CREATE TABLE rates (name text PRIMARY KEY, factor numeric(8, 2));
      CREATE TABLE notes (id uuid PRIMARY KEY, topic bigint, label text UNIQUE, total numeric(8, 2));
      CREATE INDEX ON notes (topic);
      INSERT INTO rates VALUES ('low', 0.5), ('medium', 1), ('high', 2.25);
      INSERT INTO stores VALUES (1, 'active'), (2, 'closed');
      INSERT INTO budgets SELECT id, 1000000 FROM generate_series(0, %d) AS id
      """
          .formatted(BUDGET_COUNT);
  private static final List<String> STATEMENTS =
      List.of(
          "INSERT INTO orders VALUES"
              + " ($1, (SELECT id FROM stores WHERE id = $2 AND state = 'active'), $3)",
          "INSERT INTO items VALUES ($1, $2, $3), ($1, $4, $5)",
          "UPDATE budgets SET amount = amount - $1 WHERE id = $2 RETURNING amount",
          "SELECT store, at FROM orders WHERE id = $1",
          "SELECT amount, count(*) FROM budgets GROUP BY ROLLUP (amount)",
          "UPDATE items SET at = now() WHERE id = $1 AND item = $2 AND at IS NULL RETURNING item",
          "UPDATE stores SET state = 'closed' WHERE id = 2 AND state = 'closed'");

  /** A transaction with a round trip for each statement. No two of them use the same keys. */
  private static final List<String> BLOCK =
      List.of(
          "BEGIN",
          "SELECT factor FROM rates WHERE factor < $1::bigint ORDER BY factor DESC LIMIT 1",
          "INSERT INTO notes VALUES (gen_random_uuid(), $1, $1::bigint::text, 1.5)"
              + " ON CONFLICT (label) DO UPDATE SET total = notes.total + 1 RETURNING id",
          "SELECT sum(total * factor) FROM notes, rates WHERE topic = $1 AND name = 'high'",
          "UPDATE notes SET total = total + 1 WHERE topic = $1",
          "COMMIT");

  private final ScratchCluster cluster;
  private final Random random = new Random();

  /** In the order of their gateways. */
  private final List<LoopbackClient> clients = new ArrayList<>();

  /** The index in {@link #BLOCK} of the next statement, for each client that is in a block. */
  private final Map<LoopbackClient, Integer> blockPositions = new HashMap<>();

  private long orderCount;
  private long requestCount;
  private long roundCount;
  private long successCount;

  private WarmUpTransactions(Path parentDirectory) {
    cluster = new ScratchCluster(parentDirectory);
  }

  /**
   * Returns the number of transactions that succeeded.
   *
   * @param isMinimal whether to run only enough to load the classes
   */
  static long runTransactions(Path parentDirectory, boolean isMinimal) throws IOException {
    try (WarmUpTransactions warmUp = new WarmUpTransactions(parentDirectory)) {
      warmUp.cluster.startNodes(
          NODE_COUNT, ResourceLimits.DEFAULT.withMemory(NODE_MEMORY_MEGABYTES));
      warmUp.connectClients();
      if (isMinimal) {
        warmUp.runWithFailover();
      } else {
        warmUp.runWithFaults();
      }
      return warmUp.successCount;
    }
  }

  @Override
  public void close() throws IOException {
    cluster.close();
    closeClients(clients);
  }

  private void connectClients() throws IOException {
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      int clientCount = nodeId == 0 ? MAIN_GATEWAY_CLIENT_COUNT : OTHER_GATEWAY_CLIENT_COUNT;
      for (int index = 0; index < clientCount; index++) {
        clients.add(connectClient(nodeId));
      }
    }
  }

  private LoopbackClient connectClient(int nodeId) throws IOException {
    // Only the login of an ordinary role reads the catalog, and only its statements need grants.
    LoopbackClient client =
        cluster.connectClient(
            nodeId,
            !clients.isEmpty() && random.nextBoolean() ? "clerk" : SessionManager.USER_NAME);
    if (clients.isEmpty() && !(client.runQuery(SCHEMA) && createRole(client))) {
      throw new IOException("could not create the scratch tables");
    }
    client.runQuery("SET lepanto.progress_messages = on");
    for (int index = 0; index < STATEMENTS.size(); index++) {
      client.addParse("s" + index, STATEMENTS.get(index));
    }
    for (int index = 0; index < BLOCK.size(); index++) {
      client.addParse("b" + index, BLOCK.get(index));
    }
    client.addParse("unused", STATEMENTS.getFirst());
    client.addDescribeAndClose("unused");
    return client;
  }

  private boolean createRole(LoopbackClient client) throws IOException {
    return client.runQuery(
        "CREATE ROLE clerk LOGIN PASSWORD '%s'; GRANT ALL ON ALL TABLES IN SCHEMA public TO clerk"
            .formatted(cluster.getPassword()));
  }

  /** Omits the fail-back, which takes seconds, and whose classes the node's own start loads. */
  private void runWithFailover() throws IOException {
    runRounds(4, () -> true);
    sendRound();
    cluster.pauseNode(PAUSED_NODE_ID);
    readRound();
    runRounds(6, () -> true);
  }

  /** Pauses one node and later restarts another, each with transactions in flight. */
  private void runWithFaults() throws IOException {
    runRounds(20, () -> true);

    sendRound();
    cluster.pauseNode(PAUSED_NODE_ID);
    readRound();
    runRounds(40, cluster::isInSync);

    // Three nodes survive only one failure at a time.
    if (cluster.isInSync()) {
      sendRound();
      cluster.restartNode(RESTARTED_NODE_ID);
      closeClients(clients.subList(clients.size() - OTHER_GATEWAY_CLIENT_COUNT, clients.size()));
      readRound();
    }
    runRounds(40, cluster::isInSync);
  }

  /**
   * Runs {@code percent} of the requests, or for that share of the timeout, and for up to as long
   * again until {@code isSettled}.
   */
  private void runRounds(int percent, BooleanSupplier isSettled) throws IOException {
    WarmUpTimer timer = new WarmUpTimer();
    Duration timeout = TIMEOUT.multipliedBy(percent).dividedBy(100);
    long endCount = requestCount + (long) REQUEST_COUNT * percent / 100;
    do {
      sendRound();
      if (roundCount % ROUNDS_PER_LOAD == 1 && cluster.isInSync()) {
        try (LoopbackClient loader = cluster.connectClient(0, SessionManager.USER_NAME)) {
          WarmUpLoad.loadTable(loader, random);
        }
      }
      readRound();
      if (++roundCount % ROUNDS_PER_LOGIN == 0) {
        reconnectClient(random.nextInt(MAIN_GATEWAY_CLIENT_COUNT));
      }
    } while (isSettled.getAsBoolean()
        ? requestCount < endCount && !timer.hasElapsed(timeout)
        : !timer.hasElapsed(timeout.multipliedBy(2)));
  }

  /** The first disconnections of a real client would otherwise discard the compiled socket code. */
  private void reconnectClient(int index) throws IOException {
    try (LoopbackClient previous = clients.set(index, connectClient(0))) {
      if (random.nextBoolean()) {
        previous.sendTerminate();
      }
    }
  }

  private void sendRound() throws IOException {
    for (LoopbackClient client : clients) {
      requestCount++;
      if (blockPositions.containsKey(client) || random.nextInt(TRANSACTIONS_PER_BLOCK) == 0) {
        continueBlock(client);
      } else if (requestCount % REQUESTS_PER_GLOBAL_STATEMENT == 0) {
        // Each involves every fragment: a scan, or a write to the replicated table.
        client.addExecution(
            requestCount / REQUESTS_PER_GLOBAL_STATEMENT % 2 == 0 ? "s4" : "s6", List.of());
        client.sendSync();
      } else {
        sendTransaction(client);
      }
    }
  }

  private void continueBlock(LoopbackClient client) throws IOException {
    int position = blockPositions.merge(client, 1, Integer::sum) - 1;
    blockPositions.remove(client, BLOCK.size());
    long topic = (roundCount - position) * 1000 + clients.indexOf(client);
    client.addExecution(
        "b" + position, BLOCK.get(position).contains("$1") ? List.of(topic) : List.of());
    client.sendSync();
  }

  private void readRound() throws IOException {
    for (LoopbackClient client : clients) {
      successCount += client.readUntilReady() ? 1 : 0;
    }
  }

  private static void closeClients(List<LoopbackClient> closedClients) throws IOException {
    for (LoopbackClient client : closedClients) {
      client.close();
    }
    closedClients.clear();
  }

  /** Mixes one-phase and two-phase commits with reads, updates and duplicate keys. */
  private void sendTransaction(LoopbackClient client) throws IOException {
    int kind = random.nextInt(20);
    switch (kind) {
      case 0 -> client.addExecution("s3", List.of(chooseEarlierOrderId()));
      case 1 -> client.addExecution("s5", List.of(chooseEarlierOrderId(), "0"));
      case 2 -> addOrder(client, chooseEarlierOrderId());
      default -> addOrder(client, computeOrderId(++orderCount));
    }
    client.sendSync();
  }

  private void addOrder(LoopbackClient client, long orderId) throws IOException {
    // A closed store violates NOT NULL, and too large an amount violates the CHECK constraint.
    int storeId = random.nextInt(ORDERS_PER_REJECTION) == 0 ? 2 : 1;
    String amount = random.nextInt(ORDERS_PER_REJECTION) == 0 ? "2000000" : "1";
    client.addExecution("s0", List.of(orderId, storeId, "2000-01-02 03:04:05.678+00"));
    for (int item = 2 * random.nextInt(2); item >= 0; item -= 2) {
      byte[] data = new byte[1 << random.nextInt(13)];
      random.nextBytes(data);
      // Some drivers send every value as text.
      Object value =
          data.length < MAX_TEXT_VALUE_BYTES && random.nextBoolean()
              ? "\\x" + HexFormat.of().formatHex(data)
              : data;
      // A driver prepares each statement on each new connection.
      String name = random.nextInt(4) == 0 ? "" : "s1";
      if (name.isEmpty()) {
        client.addParse(name, STATEMENTS.get(1));
      }
      client.addExecution(
          name, List.of(orderId, Integer.toString(item), value, Integer.toString(item + 1), data));
    }
    if (random.nextInt(4) == 0) {
      client.addExecution("s2", List.of(amount, random.nextLong(BUDGET_COUNT)));
    }
  }

  /** Returns the key of a transaction in flight, or any older one, which may have been flushed. */
  private long chooseEarlierOrderId() {
    long distanceLimit = random.nextBoolean() ? clients.size() : orderCount + 1;
    return computeOrderId(orderCount - random.nextLong(distanceLimit));
  }

  /** Most keys ascend, and the others fall among the flushed ones. */
  private static long computeOrderId(long orderIndex) {
    return orderIndex % 4 == 0 ? orderIndex + 1 : 4 * orderIndex;
  }
}
