package io.lepanto.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.memory.HeapAccount;
import io.lepanto.common.memory.HeapBudget;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WarmUpTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsTransactionsAndRemovesItsFiles(boolean isMinimal) throws IOException {
    assertThat(WarmUpTransactions.runTransactions(directory, isMinimal)).isPositive();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void runsEveryTemplateOnEveryColumn() throws IOException {
    assertThat(WarmUpQueries.runQueries(directory, () -> true))
        .isEqualTo(WarmUpQueries.listStatements().size())
        .isGreaterThan(14 * 15);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void stopsQueriesWhenPacerRefuses() throws IOException {
    AtomicInteger callCount = new AtomicInteger();
    assertThat(WarmUpQueries.runQueries(directory, () -> callCount.incrementAndGet() <= 2))
        .isEqualTo(2);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void backgroundWarmUpYieldsItsMemoryToClients() {
    HeapBudget budget = new HeapBudget(128 << 20);
    try (HeapAccount client = budget.openAccount(Long.MAX_VALUE)) {
      client.reserveBytes(2 << 20);
      BackgroundWarmUp warmUp = new BackgroundWarmUp(budget, () -> true);
      CompletableFuture<Boolean> mayContinue =
          CompletableFuture.supplyAsync(
              () -> {
                try (warmUp) {
                  return warmUp.awaitNextStatement();
                }
              },
              Thread::startVirtualThread);
      client.reserveBytes(60 << 20);
      assertThat(mayContinue.join()).isFalse();
    }
    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void limitsScopeToHeap() {
    assertThat(WarmUpScope.ALL.limitToHeap(499)).isEqualTo(WarmUpScope.NONE);
    assertThat(WarmUpScope.ALL.limitToHeap(599)).isEqualTo(WarmUpScope.TRANSACTIONS);
    assertThat(WarmUpScope.ALL.limitToHeap(600)).isEqualTo(WarmUpScope.ALL);
    assertThat(WarmUpScope.NONE.limitToHeap(599)).isEqualTo(WarmUpScope.NONE);
  }
}
