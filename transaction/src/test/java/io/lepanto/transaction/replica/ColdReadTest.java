package io.lepanto.transaction.replica;

import static io.lepanto.transaction.replica.ScenarioCluster.createAppend;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.transaction.ProcedureCall;
import io.lepanto.transaction.ProcedureResult;
import io.lepanto.transaction.replica.Ledger.Operation;
import io.lepanto.transaction.replica.Ledger.Row;
import io.lepanto.transaction.replica.Ledger.RowId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Lock-free reads of rows whose blocks take eight times the block cache. */
class ColdReadTest {
  private static final int PADDING_BYTES = 2000;
  private static final Duration READ_LIMIT = Duration.ofSeconds(5);
  private static final List<RowId> ROW_IDS =
      IntStream.range(0, 64).mapToObj(generation -> new RowId(0, generation, 0)).toList();
  private static final ProcedureCall READ_ALL =
      Ledger.createCall(0, ROW_IDS.stream().<Operation>map(Operation.ReadRow::new).toList());

  private final ScenarioCluster cluster = new ScenarioCluster(1);

  @BeforeEach
  void writeWideRows() {
    ScopedValue.where(Ledger.PADDING_BYTES, PADDING_BYTES)
        .run(
            () ->
                ROW_IDS.forEach(
                    id -> cluster.awaitResult(cluster.startCommit(1, createAppend(id, 1)))));
  }

  @Test
  void readsTheLatestRows() {
    assertAllRows(cluster.awaitWithin(READ_LIMIT, cluster.getGateway(2).readLatest(READ_ALL)));
  }

  @Test
  void readsASnapshot() {
    assertAllRows(
        cluster
            .awaitWithin(READ_LIMIT, cluster.beginTransaction(2).readSnapshot(List.of(READ_ALL)))
            .getFirst());
  }

  @Test
  void seesEachConcurrentTransactionWhollyOrNotAtAll() {
    for (int writer = 2; writer < 100; writer++) {
      ProcedureCall bothEnds =
          Ledger.createCall(
              0,
              List.of(
                  new Operation.Append(ROW_IDS.getFirst(), writer, 0),
                  new Operation.Append(ROW_IDS.getLast(), writer, 0)));
      CompletableFuture<ProcedureResult> read = cluster.getGateway(2).readLatest(READ_ALL);
      cluster.runFor(Duration.ofNanos(writer * 20_000L));
      CompletableFuture<?> commit =
          writer % 2 == 0
              ? cluster.startCommit(1, bothEnds)
              : cluster.startCommit(1, bothEnds, createAppend(new RowId(3, 0, 0), writer));

      List<Row> rows = Ledger.decodeRows(cluster.awaitWithin(READ_LIMIT, read));
      assertThat(rows.getFirst().writers())
          .isEqualTo(rows.getLast().writers())
          .contains(writer - 1);
      cluster.awaitResult(commit);
    }
  }

  private static void assertAllRows(ProcedureResult result) {
    assertThat(Ledger.decodeRows(result))
        .hasSameSizeAs(ROW_IDS)
        .allSatisfy(row -> assertThat(row.writers()).containsExactly(1));
  }
}
