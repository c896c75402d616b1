package io.lepanto.simulation;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A cluster's clocks, threads, disks and network on the calling thread. The seed decides every
 * delay and every effect of a fault, so a run repeats exactly. An exception in any simulated task
 * propagates out of the {@code run} methods.
 *
 * <pre>{@code
 * Simulation simulation = new Simulation(seed, 5);
 * simulation.getNodes().forEach(node -> node.start(environment -> ...));
 * simulation.runUntil(() -> ..., Duration.ofSeconds(10));
 * simulation.getNode(2).losePower();
 * }</pre>
 */
public final class Simulation {
  private final long seed;
  private final Random random;
  private final Scheduler scheduler = new Scheduler();
  private final List<SimulatedNode> nodes;
  private final SimulatedNetwork network;

  public Simulation(long seed, int nodeCount) {
    this.seed = seed;
    // Consecutive seeds would otherwise give nearly equal first draws.
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    nodes = IntStream.range(0, nodeCount).mapToObj(id -> new SimulatedNode(this, id)).toList();
    network = new SimulatedNetwork(this, nodeCount);
  }

  public RandomGenerator getRandom() {
    return random;
  }

  public List<SimulatedNode> getNodes() {
    return nodes;
  }

  public boolean hasDiskBeenFull() {
    return getNodes().stream().anyMatch(node -> node.getDisk().hasBeenFull());
  }

  public SimulatedNode getNode(int nodeId) {
    return nodes.get(nodeId);
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  /** Returns the simulated time since the start. */
  public long getNanos() {
    return scheduler.getNanos();
  }

  /** Returns the number of tasks so far, which is equal in two runs only if they are the same. */
  public long getTaskCount() {
    return scheduler.getScheduledTaskCount();
  }

  /** Runs {@code task} after {@code delay}, outside every node. */
  public void schedule(Duration delay, Runnable task) {
    scheduler.scheduleTask(delay.toNanos(), task);
  }

  public void runFor(Duration duration) {
    runWhile(() -> true, duration);
  }

  /** Runs until {@code condition} holds, and throws an {@code AssertionError} on timeout. */
  public void runUntil(BooleanSupplier condition, Duration timeout) {
    runWhile(() -> !condition.getAsBoolean(), timeout);
    if (!condition.getAsBoolean()) {
      throw new AssertionError("condition not met: seed=%d, timeout=%s".formatted(seed, timeout));
    }
  }

  /** Runs until {@code future} completes, and returns its result as {@code join} does. */
  public <T> T runUntilComplete(CompletableFuture<T> future, Duration timeout) {
    runUntil(future::isDone, timeout);
    return future.join();
  }

  private void runWhile(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = getNanos() + timeout.toNanos();
    boolean hasTimeLeft = true;
    while (hasTimeLeft && condition.getAsBoolean()) {
      hasTimeLeft = scheduler.runNextTask(deadlineNanos);
    }
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  /** Draws a latency around {@code typicalNanos}; one draw in a hundred is ten times as long. */
  long drawLatencyNanos(long typicalNanos) {
    long latencyNanos = typicalNanos / 2 + random.nextLong(typicalNanos + 1);
    return random.nextInt(100) == 0 ? 10 * latencyNanos : latencyNanos;
  }
}
