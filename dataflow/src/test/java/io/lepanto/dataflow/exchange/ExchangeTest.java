package io.lepanto.dataflow.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.io.Network;
import io.lepanto.common.table.Partitioning;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Hashing;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.dataflow.exchange.ExchangeMessage.Chunk;
import io.lepanto.operator.BatchSink;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.TestContext;
import io.lepanto.operator.sort.SortColumn;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ExchangeTest {
  private static final int ROWS_PER_NODE = 60_000;
  private static final List<Representation> ONE_LONG = List.of(Representation.LONG);
  private static final List<SortColumn> ASCENDING = List.of(new SortColumn(0, false, false));
  private static final int[] FIRST_COLUMN = {0};

  private final ExchangeCluster cluster = new ExchangeCluster();

  @TempDir Path directory;

  @Test
  void repartitionsEveryRowToTheOwnerOfItsHashWithinTheCreditBudget() {
    List<List<Long>> received =
        runOnAllNodes(
            (nodeId, exchange) ->
                exchange.repartition(
                    createInput(nodeId, ROWS_PER_NODE), FIRST_COLUMN, ExchangeTest::collect));

    for (int nodeId = 0; nodeId < cluster.nodeCount; nodeId++) {
      int ownerId = nodeId;
      assertThat(received.get(nodeId).stream().sorted().toList())
          .isEqualTo(
              listValues(ROWS_PER_NODE).filter(value -> findOwner(value) == ownerId).toList());
      assertThat(cluster.network.getTraffic(nodeId).peakGrantCount).hasValue(1);
      assertThat(cluster.network.getTraffic(nodeId).peakOfferCount)
          .hasValueBetween(1, ExchangeOptions.MAX_GRANT_COUNT);
    }
  }

  @Test
  void growsChunksWithTheBudgetOfTheReceiver() {
    cluster.nodeCount = 2;
    cluster.creditBytes = 4 << 20;
    cluster.sendBufferBytes = 2 << 20;
    long initialChunkBytes = 32 << 10;

    assertThat(repartitionAndCount(8_000_000).stream().mapToLong(Long::longValue).sum())
        .isEqualTo(16_000_000);

    List<Integer> chunkSizes = List.copyOf(cluster.network.getTraffic(0).chunkSizes);
    assertThat(chunkSizes.getFirst()).isLessThanOrEqualTo((int) initialChunkBytes);
    assertThat(chunkSizes).anyMatch(byteCount -> byteCount > 4 * initialChunkBytes);
  }

  @ParameterizedTest(name = "nodeCount={0}")
  @ValueSource(ints = {3, 5, 7, 13, 31, 64, 255})
  void repartitionsAndBroadcastsThroughAGridOfAnySize(int nodeCount) {
    int rowsPerNode = 2000;
    cluster.nodeCount = nodeCount;
    cluster.fanOut = nodeCount < 64 ? 1 : 4;
    cluster.creditBytes = 1 << 20;
    List<List<Long>> received =
        runOnAllNodes(
            (nodeId, exchange) -> {
              assertThat(
                      exchange.broadcast(
                          createInput(nodeId, 20_000 / nodeCount + 1000), ExchangeTest::countRows))
                  .isEqualTo((20_000L / nodeCount + 1000) * nodeCount);
              return exchange.repartition(
                  createInput(nodeId, rowsPerNode), FIRST_COLUMN, ExchangeTest::collect);
            });
    assertThat(received.stream().flatMap(List::stream).sorted().toList())
        .isEqualTo(listValues(rowsPerNode).toList());
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      int ownerId = nodeId;
      assertThat(received.get(nodeId)).allMatch(value -> findOwner(value) == ownerId);
      // A row, a column, the short row below, and the neighbours in the tree.
      assertThat(cluster.network.getTraffic(nodeId).peerIds)
          .hasSizeLessThanOrEqualTo(3 * (int) Math.sqrt(nodeCount) + cluster.fanOut + 1);
    }
  }

  @Test
  void grantsToManySendersAtOnceIfCreditIsNotShared() {
    cluster.sharesCredit = false;

    List<Long> rowCounts = repartitionAndCount(10 * ROWS_PER_NODE);

    assertThat(rowCounts.stream().mapToLong(Long::longValue).sum())
        .isEqualTo(10L * ROWS_PER_NODE * cluster.nodeCount);
    assertThat(cluster.network.getTraffic(0).peakGrantCount).hasValueGreaterThan(1);
  }

  @ParameterizedTest(name = "nodeCount={0}")
  @ValueSource(ints = {16, 256, 1000})
  void keepsItsBuffersBoundedWhateverTheNodeCount(int nodeCount) {
    int rowsPerNode = 40_000;
    cluster.nodeCount = nodeCount;
    cluster.fanOut = 16;
    cluster.creditBytes = 4 << 10;
    cluster.sendBufferBytes = 64 << 10;

    // Only a few nodes have rows, which keeps the number of messages small.
    List<Long> rowCounts =
        runOnAllNodes(
            (nodeId, exchange) ->
                exchange.repartition(
                    createInput(nodeId, nodeId < 8 ? rowsPerNode : 0),
                    FIRST_COLUMN,
                    ExchangeTest::countRows));

    assertThat(rowCounts.stream().mapToLong(Long::longValue).sum()).isEqualTo(8L * rowsPerNode);
    assertThat(cluster.peaks.sendBytes).hasValueLessThanOrEqualTo(64 << 10);
    assertThat(cluster.peaks.receiveBytes).hasValueLessThanOrEqualTo(3 * cluster.creditBytes);
  }

  @Test
  void receivesFromManySendersInMemoryThatOnlyTheBudgetDecides() {
    cluster.nodeCount = 256;
    cluster.creditBytes = 16 << 10;

    List<Long> rowCounts =
        runOnAllNodes(
            (_, exchange) -> {
              RowBatch rows = RowBatch.create(List.of(Representation.LONG, Representation.LONG));
              LongStream.range(0, 4000).forEach(value -> rows.appendValues(List.of(7L, value)));
              return exchange.repartition(
                  new Exchange.Input(rows.getRepresentations(), RowSource.of(rows)),
                  FIRST_COLUMN,
                  ExchangeTest::countRows);
            });

    assertThat(rowCounts.get(findOwner(7))).isEqualTo(256 * 4000);
    assertThat(cluster.peaks.receiveBytes).hasValueLessThanOrEqualTo(3 * cluster.creditBytes);
  }

  @ParameterizedTest(name = "rowsPerNode={0}")
  @ValueSource(ints = {0, 3, ROWS_PER_NODE})
  void broadcastsEveryRowToEveryNode(int rowsPerNode) {
    List<List<Long>> received =
        runOnAllNodes(
            (nodeId, exchange) ->
                exchange.broadcast(
                    createInput(nodeId, rowsPerNode),
                    rows -> collect(rows).stream().sorted().toList()));

    List<Long> expectedValues = listValues(rowsPerNode).toList();
    assertThat(received).allMatch(expectedValues::equals);
  }

  @ParameterizedTest(name = "relaysBroadcasts={0}")
  @CsvSource({"true, 1, 3", "false, 10, 12"})
  void relaysABroadcastFromOneNode(boolean relays, int minCopyCount, int maxCopyCount) {
    cluster.relaysBroadcasts = relays;

    List<Long> rowCounts =
        runOnAllNodes(
            (nodeId, exchange) ->
                exchange.broadcast(
                    createInput(nodeId, nodeId == 5 ? ROWS_PER_NODE : 0), ExchangeTest::countRows));

    assertThat(rowCounts).containsOnly((long) ROWS_PER_NODE);
    assertThat(cluster.network.getTraffic(5).rowCount)
        .hasValueBetween((long) minCopyCount * ROWS_PER_NODE, (long) maxCopyCount * ROWS_PER_NODE);
  }

  @ParameterizedTest(name = "fanOut={0}")
  @ValueSource(ints = {0, 1, 3})
  void mergesOrderedInputsOnTheGatewayWithLessCreditThanOnePageForEachSender(int fanOut) {
    cluster.fanOut = fanOut;

    List<List<Long>> received =
        runOnAllNodes(
            (nodeId, exchange) ->
                exchange.gather(
                    createInput(nodeId, ROWS_PER_NODE), ASCENDING, ExchangeTest::collect));

    assertThat(received.getFirst()).isEqualTo(listValues(ROWS_PER_NODE).toList());
    assertThat(received.subList(1, cluster.nodeCount)).allMatch(List::isEmpty);
  }

  @Test
  void usesOnlyTheTreeForSumsSmallBroadcastsAndTopRowsOnAThousandNodes() {
    cluster.nodeCount = 1000;
    cluster.fanOut = 16;

    List<List<Long>> topRows =
        runOnAllNodes(
            (nodeId, exchange) -> {
              assertThat(exchange.sumValues(1, nodeId)).containsExactly(1000, 1000 * 999 / 2);
              assertThat(exchange.broadcast(createInput(nodeId, 2), ExchangeTest::countRows))
                  .isEqualTo(2000);
              return exchange.gather(createInput(nodeId, 50), ASCENDING, 50, ExchangeTest::collect);
            });

    assertThat(topRows.getFirst().subList(0, 50)).isEqualTo(listValues(1).limit(50).toList());
    assertThat(topRows.getFirst()).hasSize(50 * (1 + 16));
    for (int nodeId = 0; nodeId < cluster.nodeCount; nodeId++) {
      assertThat(cluster.network.getTraffic(nodeId).peerIds).hasSizeLessThanOrEqualTo(1 + 16);
    }
  }

  @Test
  void failsInsteadOfGatheringFewerRowsWhenAChunkIsLost() {
    cluster.network.dropMessages(message -> message instanceof Chunk);
    cluster.fanOut = NodeTree.UNLIMITED_FAN_OUT;
    cluster.creditBytes = 1 << 20;

    assertThatThrownBy(
            () ->
                runOnAllNodes(
                    (nodeId, exchange) ->
                        exchange.gather(createInput(nodeId, 1), List.of(), ExchangeTest::collect)))
        .rootCause()
        .isInstanceOf(DatabaseException.class)
        .hasMessageContaining("sentRows=1, receivedRows=0");
  }

  @Test
  void failsInsteadOfWaitingForeverWhenARowExceedsTheMessageLimit() {
    RowBatch row = RowBatch.create(List.of(Representation.BYTES));
    row.appendValues(List.of(ByteString.wrap(new byte[Network.MAX_MESSAGE_BYTES])));
    cluster.nodeCount = 2;
    assertThatThrownBy(
            () ->
                runOnAllNodes(
                    (nodeId, exchange) ->
                        exchange.gather(
                            new Exchange.Input(
                                row.getRepresentations(),
                                nodeId == 0 ? RowSource.EMPTY : RowSource.of(row)),
                            List.of(),
                            ExchangeTest::countRows)))
        .rootCause()
        .hasMessageContaining("a row is too large to send between nodes");
  }

  @Test
  void failsInsteadOfSharingFewerRowsWhenAChunkIsLost() {
    cluster.network.dropMessages(message -> message instanceof Chunk);
    cluster.relaysBroadcasts = false; // Otherwise so few rows travel with the sums, in no chunk.
    cluster.creditBytes = 1 << 20;
    cluster.lossTimeout = Duration.ofMillis(50);
    RowBatch row = RowBatch.create(ONE_LONG);
    row.appendValues(List.of(1L));

    assertThatThrownBy(() -> runOnAllNodes((_, exchange) -> exchange.shareRows(row)))
        .rootCause()
        .isInstanceOf(DatabaseException.class)
        .hasMessageContaining("receivedRows=0");
  }

  @Test
  void failsInsteadOfWaitingForeverWhenAChunkOfARepartitionIsLost() {
    cluster.network.dropMessages(message -> message instanceof Chunk);
    cluster.creditBytes = 1 << 20;
    cluster.lossTimeout = Duration.ofMillis(50);

    assertThatThrownBy(() -> repartitionAndCount(100))
        .rootCause()
        .isInstanceOf(DatabaseException.class)
        .hasMessageContaining("receivedRows=0");
  }

  private <T> List<T> runOnAllNodes(BiFunction<Integer, Exchange, T> operation) {
    return cluster.runOnAllNodes(directory, operation);
  }

  private List<Long> repartitionAndCount(int rowsPerNode) {
    return runOnAllNodes(
        (nodeId, exchange) ->
            exchange.repartition(
                ExchangeScalingTest.createIncompressibleInput(nodeId, rowsPerNode),
                FIRST_COLUMN,
                ExchangeTest::countRows));
  }

  /** Returns ascending values that are congruent to {@code nodeId}. */
  private Exchange.Input createInput(int nodeId, int rowCount) {
    RowBatch rows = RowBatch.create(ONE_LONG);
    for (long index = 0; index < rowCount; index++) {
      rows.appendValues(List.of(index * cluster.nodeCount + nodeId));
    }
    return new Exchange.Input(ONE_LONG, RowSource.of(rows));
  }

  private Stream<Long> listValues(int rowsPerNode) {
    return LongStream.range(0, (long) cluster.nodeCount * rowsPerNode).boxed();
  }

  private int findOwner(long value) {
    return Partitioning.getFragment(Hashing.absorbValue(Hashing.SEED, value), cluster.nodeCount);
  }

  private static List<Long> collect(RowSource rows) {
    return TestContext.collectRows(rows).stream().map(row -> (Long) row.getFirst()).toList();
  }

  static long countRows(RowSource rows) {
    LongAdder rowCount = new LongAdder();
    rows.produce(() -> new BatchSink(batch -> rowCount.add(batch.getRowCount())));
    return rowCount.sum();
  }
}
