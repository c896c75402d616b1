package io.lepanto.workload.promise;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * Runs a changing tenth of the nodes, and at least one, at a third of their speed, by pausing them
 * for two thirds of each short period.
 */
public final class SlowNodes {
  private static final int NODES_PER_SLOW_NODE = 10;
  private static final Duration RUNNING_TIME = Duration.ofMillis(10);
  private static final Duration PAUSED_TIME = RUNNING_TIME.multipliedBy(2);

  /** A node stays slow for so many periods, which is three seconds. */
  private static final int PERIOD_COUNT = 100;

  private final FaultTarget target;
  private final int nodeCount;
  private final Random random;
  private final Set<Integer> slowNodeIds = ConcurrentHashMap.newKeySet();
  private final List<FutureTask<Boolean>> workers = new ArrayList<>();
  private volatile boolean isStopped;

  public SlowNodes(FaultTarget target, int nodeCount, long seed) {
    this.target = target;
    this.nodeCount = nodeCount;
    random = new Random(seed);
  }

  /** Starts to slow nodes down in the background. */
  public void startSlowdown() {
    while (workers.size() < Math.max(1, nodeCount / NODES_PER_SLOW_NODE)) {
      workers.add(new FutureTask<>(this::slowRandomNodes));
      Thread.ofPlatform().daemon().name("slow-node").start(workers.getLast());
    }
  }

  /** Returns once every node runs at its full speed. */
  public void stopSlowdown() throws IOException, InterruptedException {
    isStopped = true;
    for (FutureTask<Boolean> worker : workers) {
      try {
        worker.get();
      } catch (ExecutionException failure) {
        throw new IOException("could not pause or resume a node: " + failure.getCause(), failure);
      }
    }
  }

  private boolean slowRandomNodes() throws IOException, InterruptedException {
    while (!isStopped) {
      int nodeId = random.nextInt(nodeCount);
      if (slowNodeIds.add(nodeId)) {
        for (int period = 0; period < PERIOD_COUNT && !isStopped; period++) {
          runPeriod(nodeId);
        }
        slowNodeIds.remove(nodeId);
      }
    }
    return true;
  }

  private void runPeriod(int nodeId) throws IOException, InterruptedException {
    long pauseNanos = System.nanoTime();
    target.pauseNode(nodeId);
    Thread.sleep(PAUSED_TIME.minusNanos(System.nanoTime() - pauseNanos));
    long resumeNanos = System.nanoTime();
    target.resumeNode(nodeId);
    Thread.sleep(RUNNING_TIME.minusNanos(System.nanoTime() - resumeNanos));
  }
}
