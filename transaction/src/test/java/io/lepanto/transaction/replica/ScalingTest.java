package io.lepanto.transaction.replica;

import static io.lepanto.transaction.replica.ScenarioCluster.createAppend;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.transaction.ProcedureCall;
import io.lepanto.transaction.Transaction;
import io.lepanto.transaction.replica.Ledger.RowId;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Counts the messages that operations cost in a cluster of {@code -Dlepanto.nodeCount} nodes, and
 * prints them. One node may send a few to each of sqrt(N) nodes; the typical node sends a constant
 * number.
 */
class ScalingTest {
  private static final int NODE_COUNT = Integer.getInteger("lepanto.nodeCount", 64);
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** Beyond 256 nodes, the rate of heartbeats to distant nodes grows, and varies by this much. */
  private static final int HEARTBEAT_VARIATION = NODE_COUNT > 256 ? NODE_COUNT / 8 : 0;

  /** Messages sent during one {@link #PERIOD}. */
  private record Traffic(long median, long maximum) {}

  private final ScenarioCluster cluster = new ScenarioCluster(1, NODE_COUNT);

  @Test
  void sendsConstantNumberOfMessagesFromTypicalNode() {
    cluster.runFor(Duration.ofSeconds(3));
    Traffic sample = measureTraffic("idle", () -> {});
    Traffic idle = new Traffic(sample.median(), sample.maximum() + HEARTBEAT_VARIATION);
    assertThat(idle.maximum()).isLessThan(400);
    System.out.println("idle: connections=" + cluster.getNetwork().countConnections(0));

    ProcedureCall purchase = createAppend(new RowId(NODE_COUNT / 2, 0, 0), 1);
    assertCost(
        idle,
        0,
        measureTraffic(
            "one fragment", () -> cluster.awaitResult(cluster.startCommit(0, purchase))));
    assertCost(
        idle,
        2,
        measureTraffic(
            "snapshot", () -> cluster.awaitResult(cluster.beginTransaction(0).getSnapshot())));

    ProcedureCall[] calls =
        IntStream.range(0, NODE_COUNT)
            .mapToObj(fragmentId -> createAppend(new RowId(fragmentId, 0, 1), 2))
            .toArray(ProcedureCall[]::new);
    assertCost(
        idle,
        2,
        measureTraffic("all fragments", () -> cluster.awaitResult(cluster.startCommit(0, calls))));

    // The other fragments stay prepared while the commit waits for one lock.
    Transaction holder = cluster.beginTransaction(1);
    cluster.executeCall(holder, calls[2]);
    Traffic delayed =
        measureTraffic(
            "all fragments, delayed",
            () -> {
              cluster.runLater(Duration.ofMillis(900), holder::rollback);
              cluster.awaitResult(cluster.startCommit(0, calls));
            });
    assertThat(delayed.maximum()).isLessThan(idle.maximum() + 100);

    Traffic failover =
        measureTraffic(
            "failover",
            () -> {
              cluster.getNode(NODE_COUNT / 2).losePower();
              cluster.awaitWithin(Duration.ofMillis(120), cluster.startCommit(0, purchase));
            });
    // The neighbours of the failed node also send their heartbeats promptly.
    assertCost(new Traffic(idle.median(), idle.maximum() + 230), 3, failover);
  }

  private static void assertCost(Traffic idle, int messagesPerRelay, Traffic actual) {
    assertThat(actual.median()).isLessThan(idle.median() + 150);
    assertThat(actual.maximum())
        .isLessThan(
            idle.maximum() + 20L + messagesPerRelay * (long) Math.ceil(Math.sqrt(NODE_COUNT)));
  }

  private Traffic measureTraffic(String name, Runnable operation) {
    cluster.getNetwork().takeSentMessageCounts();
    long[][] counts = new long[1][];
    cluster.runLater(PERIOD, () -> counts[0] = cluster.getNetwork().takeSentMessageCounts());
    operation.run();
    cluster.runFor(PERIOD);
    Arrays.sort(counts[0]);
    Traffic traffic = new Traffic(counts[0][NODE_COUNT / 2], counts[0][NODE_COUNT - 1]);
    System.out.println(name + ": " + traffic);
    return traffic;
  }
}
