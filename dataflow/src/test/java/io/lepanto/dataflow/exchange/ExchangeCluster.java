package io.lepanto.dataflow.exchange;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.io.Clock;
import io.lepanto.common.memory.HeapBudget;
import io.lepanto.common.table.Partitioning;
import io.lepanto.operator.TestContext;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Runs one collective operation on many nodes in this process. Node 0 is the gateway. */
final class ExchangeCluster {
  /** Keeps the largest buffers that any node had. */
  static final class PeakMonitor implements ExchangeMonitor {
    final AtomicLong receiveBytes = new AtomicLong();
    final AtomicLong sendBytes = new AtomicLong();

    @Override
    public void addSentData(long rowCount, long byteCount) {}

    @Override
    public void addReceivedRows(long rowCount) {}

    @Override
    public void recordReceiveBuffer(long peakBytes) {
      receiveBytes.accumulateAndGet(peakBytes, Math::max);
    }

    @Override
    public void recordSendBuffer(long peakBytes) {
      sendBytes.accumulateAndGet(peakBytes, Math::max);
    }

    @Override
    public void runWait(Runnable wait) {
      wait.run();
    }
  }

  /** Makes every chunk arrive without delay, however loaded the machine is. */
  private static final Clock STOPPED_CLOCK =
      new Clock() {
        @Override
        public long getNanos() {
          return 0;
        }

        @Override
        public long getEpochMicros() {
          return 0;
        }
      };

  final InMemoryNetwork network = new InMemoryNetwork();
  final PeakMonitor peaks = new PeakMonitor();
  int nodeCount = 12;
  int fanOut = 3;

  /** Less than any chunk, so that a receiver grants one at a time. */
  long creditBytes = 1;

  Duration lossTimeout = ExchangeService.DEFAULT_LOSS_TIMEOUT;
  boolean sharesCredit = true;
  boolean relaysBroadcasts = true;
  long sendBufferBytes = 2 << 20;

  /** Returns each node's result. The first failure aborts all nodes, as it does in a query. */
  <T> List<T> runOnAllNodes(Path directory, BiFunction<Integer, Exchange, T> operation) {
    List<Integer> nodeIds = IntStream.range(0, nodeCount).boxed().toList();
    int[] sliceOwners =
        IntStream.range(0, nodeCount * Partitioning.SLICE_COUNT)
            .map(index -> index / Partitioning.SLICE_COUNT)
            .toArray();
    ExchangeOptions options =
        new ExchangeOptions(
            sharesCredit, creditBytes, sharesCredit, relaysBroadcasts, sendBufferBytes);
    List<QueryChannels> channels = new ArrayList<>();
    for (int nodeId : nodeIds) {
      channels.add(
          new ExchangeService(
                  nodeId, network.connectNode(nodeId), STOPPED_CLOCK, creditBytes, lossTimeout)
              .openChannels(
                  1,
                  NodeTree.create(nodeIds, 0, nodeId, fanOut),
                  options,
                  peaks,
                  new HeapBudget(Long.MAX_VALUE).openAccount(Long.MAX_VALUE)));
    }
    try (network;
        TestContext context = new TestContext(directory, 3, TestContext.AMPLE_BYTES)) {
      List<CompletableFuture<T>> results = new ArrayList<>();
      for (int nodeId : nodeIds) {
        Exchange exchange = new Exchange(channels.get(nodeId), context, sliceOwners);
        results.add(
            CompletableFuture.supplyAsync(
                    () -> operation.apply(nodeId, exchange), Thread::startVirtualThread)
                .whenComplete(
                    (_, failure) -> {
                      if (failure != null) {
                        channels.forEach(
                            node -> node.close(DatabaseException.fromThrowable(failure)));
                      }
                    }));
      }
      CompletableFuture.allOf(results.toArray(CompletableFuture[]::new)).join();
      return results.stream().map(CompletableFuture::join).toList();
    }
  }
}
