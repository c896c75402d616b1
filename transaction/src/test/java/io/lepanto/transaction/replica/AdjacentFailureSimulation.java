package io.lepanto.transaction.replica;

import io.lepanto.replication.ReplicationOptions;
import io.lepanto.simulation.SimulatedNode;
import io.lepanto.simulation.Simulation;
import io.lepanto.transaction.ProcedureCall;
import io.lepanto.transaction.ProcedureResult;
import io.lepanto.transaction.Transaction;
import io.lepanto.transaction.TransactionManager;
import io.lepanto.transaction.replica.WideTransaction.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One seed's run in which two adjacent nodes fail during the commit of some {@link
 * WideTransaction}s, under a {@link RandomWorkload}. The other fragments must serve the rows of
 * those transactions before the nodes return, and all must agree on each outcome.
 */
public final class AdjacentFailureSimulation implements LongConsumer {
  private static final int[] NODE_COUNTS = {5, 5, 6, 7};
  private static final int WIDE_TRANSACTION_COUNT = 6;

  /** Somewhat longer than a commit, so that a failure meets each of its steps. */
  private static final Duration COMMIT_WINDOW = Duration.ofMillis(8);

  private static final Duration DETECTION_LIMIT = Duration.ofSeconds(1);
  private static final Duration REQUEST_LIMIT = Duration.ofSeconds(1);
  private static final Duration VOTE_DELETION_LIMIT = Duration.ofSeconds(3);

  private enum Fault {
    KILL,
    POWER_LOSS,
    PAUSE,
    ISOLATION
  }

  @Override
  public void accept(long seed) {
    int nodeCount = NODE_COUNTS[Math.floorMod(seed, NODE_COUNTS.length)];
    new Run(new TransactionCluster(seed, nodeCount, ReplicationOptions.DEFAULTS.scrubInterval()))
        .runScenario();
  }

  private static final class Run {
    private final TransactionCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final int lostFragmentId;
    private final List<WideTransaction> transactions = new ArrayList<>();

    Run(TransactionCluster cluster) {
      this.cluster = cluster;
      simulation = cluster.getSimulation();
      random = simulation.getRandom();
      lostFragmentId = random.nextInt(cluster.getNodeCount());
    }

    void runScenario() {
      IntStream.range(0, WIDE_TRANSACTION_COUNT).forEach(this::openTransaction);
      RandomWorkload workload = new RandomWorkload(cluster);
      transactions.forEach(wide -> simulation.schedule(drawDelay(), wide::startCommit));
      for (int nodeId : listRingIds(0, 2)) {
        simulation.schedule(drawDelay(), () -> failNode(nodeId));
      }
      if (random.nextInt(4) == 0) {
        // The decider returns at about the time at which the others recover without it.
        simulation.runFor(Duration.ofMillis(random.nextInt(400, 900)));
      } else {
        simulation.runFor(DETECTION_LIMIT);
        checkFragments(listRingIds(1, cluster.getNodeCount()));
      }
      simulation.getNetwork().healPartitions();
      for (int nodeId : listRingIds(0, 2)) {
        simulation.getNode(nodeId).resume();
        cluster.startNode(nodeId);
      }
      cluster.waitUntilRecovered();
      workload.stopAndCheck();
      checkFragments(listRingIds(0, cluster.getNodeCount()));
      transactions.forEach(WideTransaction::recordAnswer);
      simulation.runFor(VOTE_DELETION_LIMIT);
      IntStream.range(0, cluster.getNodeCount()).forEach(this::checkVotesAreDeleted);
    }

    private void checkVotesAreDeleted(int nodeId) {
      for (int fragmentId = 0; fragmentId < cluster.getNodeCount(); fragmentId++) {
        PrimaryServices primary = cluster.getProcess(nodeId).getHost().findPrimary(fragmentId);
        List<VoteTable.Entry> votes =
            primary == null ? List.of() : primary.term().state().getVotes().listContested();
        Invariant.LIVENESS.check(votes.isEmpty(), "fragmentId=%d, votes=%s", fragmentId, votes);
      }
    }

    /** The failed nodes have the decider of most transactions, and the gateway of some. */
    private void openTransaction(int index) {
      int nodeCount = cluster.getNodeCount();
      WideTransaction wide =
          new WideTransaction(
              cluster,
              index,
              drawElement(List.of(Kind.values())),
              random.nextInt(nodeCount),
              random.nextInt(4) == 0 ? random.nextInt(nodeCount) : lostFragmentId);
      wide.runStatements();
      transactions.add(wide);
    }

    private void failNode(int nodeId) {
      SimulatedNode node = simulation.getNode(nodeId);
      switch (drawElement(List.of(Fault.values()))) {
        case KILL -> node.kill();
        case POWER_LOSS -> node.losePower();
        case PAUSE -> node.pause();
        case ISOLATION -> simulation.getNetwork().isolateNode(nodeId);
      }
    }

    /**
     * Reads the rows of each wide transaction under locks, which ends it if its gateway is silent.
     */
    private void checkFragments(List<Integer> fragmentIds) {
      for (WideTransaction wide : transactions) {
        TransactionManager gateway =
            cluster.getGateway(drawElement(listRingIds(2, cluster.getNodeCount())));
        List<ProcedureCall> calls =
            fragmentIds.stream().map(wide::getRowId).map(ScenarioCluster::createRead).toList();
        if (random.nextBoolean()) {
          Transaction query = gateway.beginTransaction();
          checkRead(wide, query.readSnapshot(calls));
          query.rollback();
        }
        checkRead(wide, cluster.commitWithRetries(gateway, calls));
      }
    }

    private void checkRead(WideTransaction wide, CompletableFuture<List<ProcedureResult>> read) {
      long startNanos = simulation.getNanos();
      Optional<Throwable> failure =
          cluster.awaitResult(read.handle((_, thrown) -> Optional.ofNullable(thrown)));
      Duration latency = Duration.ofNanos(simulation.getNanos() - startNanos);
      Invariant.AVAILABILITY.check(
          failure.isEmpty() && latency.compareTo(REQUEST_LIMIT) <= 0,
          "%s, lostFragmentId=%d, latency=%s, failure=%s",
          wide,
          lostFragmentId,
          latency,
          failure);
      read.resultNow().forEach(result -> wide.recordRow(Ledger.decodeRows(result).getFirst()));
    }

    /** Returns the node or fragment ids at these offsets from {@code lostFragmentId}. */
    private List<Integer> listRingIds(int firstOffset, int endOffset) {
      return IntStream.range(firstOffset, endOffset)
          .mapToObj(offset -> (lostFragmentId + offset) % cluster.getNodeCount())
          .toList();
    }

    private Duration drawDelay() {
      return Duration.ofNanos(random.nextLong(COMMIT_WINDOW.toNanos()));
    }

    private <T> T drawElement(List<T> elements) {
      return elements.get(random.nextInt(elements.size()));
    }
  }
}
