package io.lepanto.dataflow.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.RowSource;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Counts the messages of exchanges in a cluster of {@code -Dlepanto.nodeCount} nodes, with relays
 * and without, and prints them.
 */
@Timeout(600)
class ExchangeScalingTest {
  private static final int NODE_COUNT = Integer.getInteger("lepanto.nodeCount", 100);
  private static final int BROADCAST_ROW_COUNT = 50_000;
  private static final int REPARTITIONED_ROWS_PER_NODE = 10_000;

  /** Two hops with an offer, a grant, a chunk and an end for each peer, twice over for slack. */
  private static final long MAX_MEDIAN_COUNT = 16 * (long) Math.ceil(Math.sqrt(NODE_COUNT));

  @TempDir Path directory;

  @Test
  void repartitionsFewRowsWithMessagesInProportionToTheRootOfTheNodeCount() {
    assertMessageCounts(
        "repartition",
        (nodeId, exchange) ->
            exchange.repartition(
                createIncompressibleInput(nodeId, REPARTITIONED_ROWS_PER_NODE),
                new int[] {0},
                ExchangeTest::countRows));
  }

  @Test
  void broadcastsWithMessagesInProportionToTheRootOfTheNodeCount() {
    assertMessageCounts(
        "broadcast",
        (nodeId, exchange) ->
            exchange.broadcast(
                createIncompressibleInput(nodeId, BROADCAST_ROW_COUNT / NODE_COUNT),
                ExchangeTest::countRows));
  }

  private void assertMessageCounts(String name, BiFunction<Integer, Exchange, Long> operation) {
    List<Long> relayed = countMessages(true, operation);
    List<Long> direct = countMessages(false, operation);
    System.out.printf(
        "%s: relayed median=%d, maximum=%d; direct median=%d, maximum=%d%n",
        name,
        relayed.get(NODE_COUNT / 2),
        relayed.getLast(),
        direct.get(NODE_COUNT / 2),
        direct.getLast());
    assertThat(relayed.get(NODE_COUNT / 2)).isLessThan(MAX_MEDIAN_COUNT);
    assertThat(direct.get(NODE_COUNT / 2)).isGreaterThanOrEqualTo(NODE_COUNT - 1);
  }

  /** Returns the messages that each node sent, in ascending order. */
  private List<Long> countMessages(
      boolean usesRelays, BiFunction<Integer, Exchange, Long> operation) {
    ExchangeCluster cluster = new ExchangeCluster();
    cluster.nodeCount = NODE_COUNT;
    cluster.fanOut = 16;
    cluster.creditBytes = 1 << 20;
    cluster.sendBufferBytes = Math.max(32 << 20, NODE_COUNT * (87L << 10));
    cluster.relaysBroadcasts = usesRelays;
    cluster.runOnAllNodes(directory, operation);
    return IntStream.range(0, NODE_COUNT)
        .mapToObj(nodeId -> cluster.network.getTraffic(nodeId).messageCount.get())
        .sorted()
        .toList();
  }

  /** Returns distinct values that do not compress. */
  static Exchange.Input createIncompressibleInput(int nodeId, int rowCount) {
    RowBatch rows = RowBatch.create(List.of(Representation.LONG));
    for (long index = 0; index < rowCount; index++) {
      rows.appendValues(List.of((index * NODE_COUNT + nodeId) * 0x9E3779B97F4A7C15L));
    }
    return new Exchange.Input(rows.getRepresentations(), RowSource.of(rows));
  }
}
