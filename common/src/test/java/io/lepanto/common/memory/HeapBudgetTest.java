package io.lepanto.common.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.vector.LongVector;
import java.lang.ref.Reference;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class HeapBudgetTest {
  private static final long MEBIBYTE = 1 << 20;

  private final HeapBudget budget = new HeapBudget(64 * MEBIBYTE);
  private final HeapAccount account = budget.openAccount(Long.MAX_VALUE);

  @Test
  void refusesVectorBeforeItGrows() {
    LongVector vector = new LongVector();
    assertOutOfMemory(() -> AllocationMeter.runMetered(account, () -> vector.reset(1 << 30)));
    assertThat(vector.getSize()).isZero();
    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void reusesMemoryOfUnreachableOwners() {
    for (int index = 0; index < 5; index++) {
      account.reserveForOwner(new Object(), 30 * MEBIBYTE);
    }
    assertThat(budget.getUsedBytes()).isBetween(30 * MEBIBYTE, 60 * MEBIBYTE);
    account.close();
    assertThat(budget.getUsedBytes()).isZero();
    assertThat(budget.getSurvivingBytes()).isZero();
  }

  @Test
  void keepsMemoryOfReachableOwners() {
    account.reserveForOwner(budget, 40 * MEBIBYTE);
    assertOutOfMemory(() -> account.reserveForOwner(budget, 40 * MEBIBYTE));
    assertThat(budget.getUsedBytes()).isEqualTo(40 * MEBIBYTE);
  }

  @Test
  void failsUnspillableStatementWhileLargerOneWaitsAndSmallOneRuns() {
    CompletableFuture<DatabaseException> eviction = new CompletableFuture<>();
    account.addFailureListener(eviction::complete);
    account.reserveBytes(20 * MEBIBYTE);
    HeapAccount report = budget.openAccount(Long.MAX_VALUE);
    report.reserveBytes(43 * MEBIBYTE);
    report.setOperatorBytes(43 * MEBIBYTE);

    CompletableFuture<Void> growth =
        CompletableFuture.runAsync(() -> report.reserveBytes(7 * MEBIBYTE));
    assertThat(eviction.join().getSqlState()).isEqualTo(SqlState.OUT_OF_MEMORY);
    budget.openAccount(Long.MAX_VALUE).reserveBytes(MEBIBYTE);
    assertThat(growth).isNotDone();

    account.close();
    growth.join();
    assertThat(budget.getUsedBytes()).isEqualTo(51 * MEBIBYTE);
  }

  @Test
  void enforcesLimitOfOneStatement() {
    HeapAccount limited = budget.openAccount(8 * MEBIBYTE);
    limited.reserveForOwner(budget, 8 * MEBIBYTE);
    assertThatThrownBy(() -> limited.reserveForOwner(budget, MEBIBYTE))
        .hasMessageContaining("query_memory_limit is exceeded");
  }

  @Test
  void chargesResultBeyondItsStatement() {
    Object result = new Object();
    AllocationMeter.runMetered(
        account,
        () -> {
          AllocationMeter.reserveTemporaryBytes(3 * MEBIBYTE);
          AllocationMeter.reserveTemporaryBytes(2 * MEBIBYTE);
          AllocationMeter.reserveResultBytes(result, MEBIBYTE);
          assertThat(budget.getUsedBytes()).isEqualTo(4 * MEBIBYTE);
        });
    account.close();
    assertThat(budget.getUsedBytes()).isEqualTo(MEBIBYTE);
    Reference.reachabilityFence(result);
  }

  private static void assertOutOfMemory(ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            DatabaseException.class,
            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.OUT_OF_MEMORY));
  }
}
