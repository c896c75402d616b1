package io.lepanto.common.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StatementThreadsTest {
  private final AdmissionController admission = new AdmissionController(SystemClock.INSTANCE);
  private final AtomicBoolean isCancelled = new AtomicBoolean();

  @Test
  void runsShortWorkWhileLongWorkHoldsEveryCarrier() throws Exception {
    int threadCount = Runtime.getRuntime().availableProcessors();
    StatementThreads longStatement = createThreads();
    CompletableFuture.runAsync(() -> exceedShortWorkBudget(longStatement), longStatement).join();
    CountDownLatch started = new CountDownLatch(threadCount);
    for (int index = 0; index < threadCount; index++) {
      longStatement.execute(
          () -> {
            started.countDown();
            while (!isCancelled.get()) {
              Thread.onSpinWait();
            }
          });
    }
    try {
      started.await();
      assertThat(describeCarrier(createThreads())).contains("short-work");
      assertThat(CompletableFuture.supplyAsync(() -> 1, Thread::startVirtualThread).join()).isOne();
    } finally {
      isCancelled.set(true);
    }
    assertThat(describeCarrier(longStatement)).contains("long-work");
  }

  @Test
  void sharesCarriersBetweenMeteredLoopsAndCancelsThem() throws Exception {
    int threadCount = 3 * Runtime.getRuntime().availableProcessors();
    CountDownLatch becameLongWork = new CountDownLatch(threadCount);
    List<CompletableFuture<Void>> loops =
        Stream.generate(this::createThreads)
            .limit(threadCount)
            .map(
                threads ->
                    CompletableFuture.runAsync(
                        () -> {
                          exceedShortWorkBudget(threads);
                          Thread.yield();
                          becameLongWork.countDown();
                          while (true) {
                            WorkMeter.addWork(1);
                          }
                        },
                        threads))
            .toList();
    becameLongWork.await();
    isCancelled.set(true);
    for (CompletableFuture<Void> loop : loops) {
      assertThatThrownBy(loop::join).hasCauseInstanceOf(CancellationException.class);
    }
  }

  private StatementThreads createThreads() {
    return new StatementThreads(
        "test",
        admission,
        () -> {
          if (isCancelled.get()) {
            throw new CancellationException();
          }
          StatementThreads.pauseIfDue();
        });
  }

  private static void exceedShortWorkBudget(StatementThreads threads) {
    while (!threads.isLongWork()) {
      WorkMeter.addWork(1);
    }
  }

  private static String describeCarrier(StatementThreads threads) {
    return CompletableFuture.supplyAsync(() -> Thread.currentThread().toString(), threads).join();
  }
}
