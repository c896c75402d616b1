package io.lepanto.transaction.replica;

import static io.lepanto.transaction.replica.ScenarioCluster.createAppend;
import static io.lepanto.transaction.replica.ScenarioCluster.createRead;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.transaction.Cancellation;
import io.lepanto.transaction.ProcedureCall;
import io.lepanto.transaction.Transaction;
import io.lepanto.transaction.TransactionManager;
import io.lepanto.transaction.replica.Ledger.RowId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Several clients write the same rows in every fragment, as DDL and writes to a replicated table
 * do, while their gateways need long to send one message to each fragment.
 */
class ContendedWriteTest {
  private static final int NODE_COUNT = Integer.getInteger("lepanto.nodeCount", 64);
  private static final int CLIENT_COUNT = 4;
  private static final int BATCH_STATEMENT_COUNT = 8;
  private static final Duration TIME_LIMIT = Duration.ofSeconds(60);

  private final ScenarioCluster cluster = new ScenarioCluster(1, NODE_COUNT);
  private int abortCount;
  private boolean isFinished;

  @ParameterizedTest(name = "roundMillis={0}, hasReaders={1}")
  @CsvSource({"100, false", "100, true", "400, false", "400, true"})
  void commitsConcurrentBatches(int roundMillis, boolean hasReaders) {
    runClients(roundMillis, hasReaders, this::commitBatch);
  }

  @ParameterizedTest(name = "roundMillis={0}, hasReaders={1}")
  @CsvSource({"100, false", "100, true", "400, false", "400, true"})
  void commitsConcurrentStatements(int roundMillis, boolean hasReaders) {
    runClients(roundMillis, hasReaders, this::commitStatement);
  }

  @Test
  void releasesLocksOfPowerlessGatewayAfterItsGracePeriod() {
    Transaction transaction = cluster.beginTransaction(1);
    cluster.awaitResult(transaction.execute(createCalls(0, 1)));
    cluster.getNode(1).losePower();
    RowId id = new RowId(NODE_COUNT / 2, 0, 0);
    cluster.awaitWithin(
        Duration.ofMillis(120 + 2L * NODE_COUNT), cluster.startCommit(5, createAppend(id, 2)));
    assertThat(cluster.readWriters(5, id)).containsExactly(2);
  }

  /**
   * Runs the clients, each of which repeats a failed transaction with a new priority.
   *
   * @param roundMillis how long a node needs to send one message to each fragment
   */
  private void runClients(
      int roundMillis, boolean hasReaders, IntFunction<CompletableFuture<?>> client) {
    cluster.getNetwork().setLatency(Duration.ofMillis(1));
    cluster.getNetwork().setSendCost(Duration.ofMillis(roundMillis).dividedBy(NODE_COUNT));
    if (hasReaders) {
      IntStream.range(0, NODE_COUNT).forEach(this::readRepeatedly);
    }
    List<CompletableFuture<?>> commits = new ArrayList<>();
    for (int clientId = 0; clientId < CLIENT_COUNT; clientId++) {
      int writer = clientId;
      commits.add(retryUntilCommitted(() -> client.apply(writer)));
      cluster.runFor(Duration.ofMillis(1));
    }
    Duration elapsed = Duration.ZERO;
    while (!commits.stream().allMatch(CompletableFuture::isDone)
        && elapsed.compareTo(TIME_LIMIT) < 0) {
      cluster.runFor(Duration.ofMillis(100));
      elapsed = elapsed.plusMillis(100);
    }
    isFinished = true;
    System.out.printf(
        "roundMillis=%d, hasReaders=%s, commitCount=%d, elapsedMillis=%d, abortCount=%d%n",
        roundMillis,
        hasReaders,
        commits.stream().filter(CompletableFuture::isDone).count(),
        elapsed.toMillis(),
        abortCount);
    assertThat(commits).allSatisfy(commit -> assertThat(commit).isCompleted());
    List<Integer> writers = cluster.readWriters(0, new RowId(0, 0, 0));
    assertThat(writers).containsExactlyInAnyOrder(0, 1, 2, 3);
    assertThat(cluster.readWriters(0, new RowId(NODE_COUNT - 1, 0, 0))).isEqualTo(writers);
  }

  private CompletableFuture<?> commitStatement(int writer) {
    TransactionManager gateway = cluster.getGateway(getGatewayId(writer));
    long priority = gateway.generatePriority();
    return retryUntilCommitted(
        () -> gateway.executeAndCommit(createCalls(0, writer), priority, new Cancellation()));
  }

  private CompletableFuture<?> commitBatch(int writer) {
    Transaction transaction = cluster.getGateway(getGatewayId(writer)).beginTransaction();
    CompletableFuture<?> batch = CompletableFuture.allOf();
    for (int generation = 0; generation < BATCH_STATEMENT_COUNT; generation++) {
      List<ProcedureCall> calls = createCalls(generation, writer);
      batch = batch.thenCompose(_ -> transaction.execute(calls));
    }
    return batch.thenCompose(_ -> transaction.commit());
  }

  private CompletableFuture<Void> retryUntilCommitted(Supplier<CompletableFuture<?>> attempt) {
    return attempt
        .get()
        .thenRun(() -> {})
        .exceptionallyCompose(
            failure -> {
              DatabaseException error = DatabaseException.fromThrowable(failure);
              abortCount++;
              return error.getSqlState() == SqlState.SERIALIZATION_FAILURE
                  ? retryUntilCommitted(attempt)
                  : CompletableFuture.failedFuture(failure);
            });
  }

  /** Locks the contended row in shared mode, as a short transaction on one fragment does. */
  private void readRepeatedly(int fragmentId) {
    if (!isFinished) {
      cluster
          .getGateway(fragmentId)
          .executeAndCommit(List.of(createRead(new RowId(fragmentId, 0, 0))))
          .whenComplete(
              (_, _) -> cluster.runLater(Duration.ofMillis(50), () -> readRepeatedly(fragmentId)));
    }
  }

  private static int getGatewayId(int writer) {
    return writer * NODE_COUNT / CLIENT_COUNT + 3;
  }

  private static List<ProcedureCall> createCalls(int generation, int writer) {
    return IntStream.range(0, NODE_COUNT)
        .mapToObj(fragmentId -> createAppend(new RowId(fragmentId, generation, 0), writer))
        .toList();
  }
}
