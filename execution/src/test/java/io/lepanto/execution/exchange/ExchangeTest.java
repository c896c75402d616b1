package io.lepanto.execution.exchange;

import static io.lepanto.common.table.Partitioning.SLICE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.table.Partitioning;
import io.lepanto.common.type.Hashing;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.execution.exchange.ExchangeMessage.Page;
import io.lepanto.execution.operator.RowSource;
import io.lepanto.execution.operator.TestContext;
import io.lepanto.execution.operator.sort.SortColumn;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ExchangeTest {
  private static final int NODE_COUNT = 12;
  private static final int ROWS_PER_NODE = 60_000;
  private static final List<Representation> ONE_LONG = List.of(Representation.LONG);

  /** Less than one full page, so that a receiver grants one at a time. */
  private static final long CREDIT_BYTES = 100;

  private final InMemoryNetwork network = new InMemoryNetwork();

  @TempDir Path directory;

  @AfterEach
  void closeNetwork() {
    network.close();
  }

  @Test
  void repartitionsEveryRowToTheOwnerOfItsHashWithinTheCreditBudget() {
    List<List<Long>> received =
        runOnAllNodes(
            (nodeId, exchange) ->
                exchange.repartition(createInput(nodeId), new int[] {0}, ExchangeTest::collect));

    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      int ownerId = nodeId;
      assertThat(received.get(nodeId).stream().sorted().toList())
          .isEqualTo(
              listAllValues().stream().filter(value -> findOwner(value) == ownerId).toList());
    }
    assertThat(network.getPeakGrantedPageCount()).isEqualTo(1);
  }

  @Test
  void broadcastsEveryRowToEveryNode() {
    List<Integer> rowCounts =
        runOnAllNodes(
            (nodeId, exchange) ->
                exchange.broadcast(createInput(nodeId), rows -> collect(rows).size()));
    assertThat(rowCounts).containsOnly(NODE_COUNT * ROWS_PER_NODE);
  }

  @Test
  void mergesOrderedInputsOnTheGatewayWithLessCreditThanOnePageForEachSender() {
    List<SortColumn> ordering = List.of(new SortColumn(0, false, false));
    List<List<Long>> received =
        runOnAllNodes(
            (nodeId, exchange) ->
                exchange.gather(createInput(nodeId), ordering, ExchangeTest::collect));
    assertThat(received.getFirst()).isEqualTo(listAllValues());
    assertThat(received.subList(1, NODE_COUNT)).allMatch(List::isEmpty);
  }

  @Test
  void givesEveryNodeTheSameSums() {
    List<long[]> sums = runOnAllNodes((nodeId, exchange) -> exchange.sumValues(1, nodeId));
    assertThat(sums).containsOnly(new long[] {NODE_COUNT, NODE_COUNT * (NODE_COUNT - 1) / 2});
  }

  @Test
  void failsInsteadOfReturningFewerRowsWhenAPageIsLost() {
    network.dropMessages(message -> message instanceof Page);
    RowBatch row = RowBatch.create(ONE_LONG);
    row.appendValues(List.of(1L));
    assertThatThrownBy(() -> runOnAllNodes((_, exchange) -> exchange.shareRows(row)))
        .rootCause()
        .isInstanceOf(DatabaseException.class)
        .hasMessageContaining("sentRows=1, receivedRows=0");
  }

  private <T> List<T> runOnAllNodes(BiFunction<Integer, Exchange, T> operation) {
    List<Integer> nodeIds = IntStream.range(0, NODE_COUNT).boxed().toList();
    int[] sliceOwners =
        IntStream.range(0, NODE_COUNT * SLICE_COUNT).map(index -> index / SLICE_COUNT).toArray();
    List<Exchange> exchanges = new ArrayList<>();
    try (TestContext context = new TestContext(directory, 3, TestContext.AMPLE_BYTES)) {
      for (int nodeId : nodeIds) {
        ExchangeService service =
            new ExchangeService(nodeId, network.connectNode(nodeId), CREDIT_BYTES);
        exchanges.add(new Exchange(service.openChannels(1, nodeIds), context, 0, sliceOwners));
      }
      List<CompletableFuture<T>> results =
          nodeIds.stream()
              .map(
                  nodeId ->
                      CompletableFuture.supplyAsync(
                          () -> operation.apply(nodeId, exchanges.get(nodeId)),
                          Thread::startVirtualThread))
              .toList();
      CompletableFuture.allOf(results.toArray(CompletableFuture[]::new)).join();
      return results.stream().map(CompletableFuture::join).toList();
    }
  }

  /** Returns the ascending values that are congruent to {@code nodeId}. */
  private static Exchange.Input createInput(int nodeId) {
    RowBatch rows = RowBatch.create(ONE_LONG);
    for (long index = 0; index < ROWS_PER_NODE; index++) {
      rows.appendValues(List.of(index * NODE_COUNT + nodeId));
    }
    return new Exchange.Input(ONE_LONG, RowSource.of(rows));
  }

  private static List<Long> listAllValues() {
    return LongStream.range(0, NODE_COUNT * ROWS_PER_NODE).boxed().toList();
  }

  private static int findOwner(long value) {
    return Partitioning.getFragment(Hashing.absorbValue(Hashing.SEED, value), NODE_COUNT);
  }

  private static List<Long> collect(RowSource rows) {
    return TestContext.collectRows(rows).stream().map(row -> (Long) row.getFirst()).toList();
  }
}
