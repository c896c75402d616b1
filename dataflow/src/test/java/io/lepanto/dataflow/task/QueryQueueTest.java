package io.lepanto.dataflow.task;

import static io.lepanto.dataflow.task.QueryQueue.RUNNING_QUERY_LIMIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lepanto.common.io.Clock;
import io.lepanto.dataflow.task.QueryQueue.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QueryQueueTest {
  private long nanos;
  private boolean lacksMemory;

  private final Clock clock =
      new Clock() {
        @Override
        public long getNanos() {
          return nanos;
        }

        @Override
        public long getEpochMicros() {
          return nanos / 1_000;
        }
      };

  private QueryQueue queue = new QueryQueue(clock, 1L << 30, 8);

  @Test
  void admitsFewerQueriesIfTheirDriversWouldFillTheBudget() {
    queue = new QueryQueue(clock, 200 << 20, 11);
    assertThat(addLargeQueries(20).stream().filter(Entry::tryStartBatch)).hasSize(2);
  }

  @Test
  void admitsLargeQueriesInTheOrderOfTheirStart() {
    List<Entry> entries = addLargeQueries(20);
    while (!entries.isEmpty()) {
      assertThat(entries.stream().filter(Entry::tryStartBatch))
          .containsExactlyElementsOf(entries.stream().limit(RUNNING_QUERY_LIMIT).toList());
      entries.removeFirst().close();
    }
  }

  @Test
  void runsSmallAndExemptQueriesAtOnce() {
    addLargeQueries(20);
    Entry entry = addLargeQuery(100);
    assertThat(entry.isWaiting()).isFalse();
    assertThat(entry.tryStartBatch()).isFalse();
    assertThat(entry.isWaiting()).isTrue();
    Entry exempt = queue.createExemptEntry(101);
    assertThat(IntStream.range(0, 1_000)).allMatch(_ -> exempt.tryStartBatch());
  }

  /** Other nodes may have queued the younger queries behind it, so it must run here too. */
  @Test
  void admitsAnOlderQueryThatArrivesLate() {
    List<Entry> entries = addLargeQueries(RUNNING_QUERY_LIMIT);
    assertThat(entries).allMatch(Entry::tryStartBatch);
    assertThat(addLargeQuery(-1).tryStartBatch()).isTrue();
    assertThat(entries).allMatch(Entry::tryStartBatch);
  }

  @Test
  void passesQueriesThatAreBlocked() {
    addLargeQueries(RUNNING_QUERY_LIMIT);
    Entry entry = addLargeQuery(100);
    assertThat(entry.tryStartBatch()).isFalse();
    nanos += QueryQueue.IDLE_TIMEOUT.toNanos() + 1;
    assertThat(entry.tryStartBatch()).isTrue();
  }

  @Test
  void queuesEarlierAndLongerWhileMemoryIsLow() {
    addLargeQueries(RUNNING_QUERY_LIMIT);
    Entry entry = queue.addQuery(100, 100, () -> lacksMemory);
    assertThat(entry.tryStartBatch()).isTrue();
    lacksMemory = true;
    assertThat(entry.tryStartBatch()).isFalse();
    assertThat(entry.isWaiting()).isTrue();
    nanos += QueryQueue.LOW_MEMORY_IDLE_TIMEOUT.toNanos();
    assertThat(entry.tryStartBatch()).isFalse();
    nanos++;
    assertThat(entry.tryStartBatch()).isTrue();
  }

  @Test
  void endsAWaitWhenTheQueryIsAborted() {
    Entry entry = addLargeQueries(RUNNING_QUERY_LIMIT + 1).getLast();
    Runnable abortCheck =
        () -> {
          throw GatewayLink.createCancellation();
        };
    assertThatThrownBy(() -> entry.awaitTurn(abortCheck))
        .hasMessage(GatewayLink.createCancellation().getMessage());
  }

  private List<Entry> addLargeQueries(int count) {
    return new ArrayList<>(IntStream.range(0, count).mapToObj(this::addLargeQuery).toList());
  }

  /** Returns a query that has used up the batches that it may run without a turn. */
  private Entry addLargeQuery(int startMicros) {
    Entry entry = queue.addQuery(startMicros, -startMicros, () -> lacksMemory);
    for (int batch = 0; batch < QueryQueue.UNQUEUED_BATCH_COUNT; batch++) {
      assertThat(entry.tryStartBatch()).isTrue();
    }
    return entry;
  }
}
