package io.lepanto.transaction.replica;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.TrafficClass;
import io.lepanto.common.table.ScanConstraint;
import io.lepanto.simulation.Simulation;
import io.lepanto.transaction.ProcedureCall;
import io.lepanto.transaction.Transaction;
import io.lepanto.transaction.TransactionHandle;
import io.lepanto.transaction.replica.Ledger.Operation;
import io.lepanto.transaction.replica.Ledger.Row;
import io.lepanto.transaction.replica.Ledger.RowId;
import io.lepanto.transaction.replica.TransactionCluster.Process;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Clients on every node that run {@link RandomTransaction}s, and the checks at the end. */
final class RandomWorkload {
  private static final int TRANSACTIONS_PER_GENERATION = 40;
  private static final int MAX_BURST_SIZE = 4;
  private static final int MAX_RUNNING_COUNT = 12;
  private static final Duration FIRST_BURST_INTERVAL = Duration.ofMillis(100);
  private static final Duration CLOCK_JUMP_INTERVAL = Duration.ofMillis(30);
  private static final Set<SqlState> EXPECTED_ERRORS =
      EnumSet.of(
          SqlState.SERIALIZATION_FAILURE,
          SqlState.STATEMENT_COMPLETION_UNKNOWN,
          SqlState.CANNOT_CONNECT_NOW,
          SqlState.UNIQUE_VIOLATION,
          SqlState.DIVISION_BY_ZERO,
          SqlState.QUERY_CANCELED,
          SqlState.SNAPSHOT_TOO_OLD,
          SqlState.DATA_CORRUPTED);

  private final TransactionCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final History history;

  /** The transactions in progress on each node's current process. */
  private final Map<Integer, Set<Integer>> runningNumbers = new LinkedHashMap<>();

  private final RandomTransaction.Mix mix;
  private final long startNanos;
  private boolean isStopped;

  RandomWorkload(TransactionCluster cluster) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    random = simulation.getRandom();
    mix = RandomTransaction.Mix.draw(random);
    startNanos = simulation.getNanos();
    history = new History(simulation::getNanos);
    cluster.setStartListener(this::startClient);
    if (random.nextBoolean()) {
      jumpClocksRepeatedly();
    }
  }

  /** Stops the clients of a healthy cluster, and checks every {@link Invariant}. */
  void stopAndCheck() {
    isStopped = true;
    long deadlineNanos = simulation.getNanos() + TransactionCluster.TIMEOUT.toNanos();
    while (!runningNumbers.values().stream().allMatch(Set::isEmpty)) {
      Invariant.LIVENESS.check(simulation.getNanos() < deadlineNanos, "running=%s", runningNumbers);
      simulation.runFor(Duration.ofMillis(50));
    }
    cluster.waitUntilRecovered();
    writeEveryRow();
    history.checkAgainst(readFinalWritersAfterRepair());
  }

  /** These reads may be the first to meet a damaged file, whose copy is then rebuilt. */
  private Map<RowId, List<Integer>> readFinalWritersAfterRepair() {
    try {
      return readFinalWriters();
    } catch (CompletionException failure) {
      SqlState sqlState = DatabaseException.fromThrowable(failure).getSqlState();
      if (!cluster.hasDiskFault()
          || (sqlState != SqlState.DATA_CORRUPTED && sqlState != SqlState.CANNOT_CONNECT_NOW)) {
        throw failure;
      }
      cluster.waitUntilRecovered();
      return readFinalWriters();
    }
  }

  /** Jumps are of 1 ms to an hour, so each restarted node also begins with a wrong clock. */
  private void jumpClocksRepeatedly() {
    long maxMillis = 2L << random.nextInt(22);
    int nodeId = random.nextInt(cluster.getNodeCount());
    simulation.getNode(nodeId).jumpClock(Duration.ofMillis(random.nextLong(-maxMillis, maxMillis)));
    if (random.nextInt(8) == 0) {
      probeCommitOrder(nodeId);
    }
    simulation.schedule(CLOCK_JUMP_INTERVAL, this::jumpClocksRepeatedly);
  }

  private void startClient(Process process) {
    Set<Integer> running = new HashSet<>();
    runningNumbers.put(process.environment().nodeId(), running);
    scheduleBurst(process, running);
    simulation.schedule(Duration.ZERO, () -> probeCommitOrder(process.environment().nodeId()));
  }

  /**
   * Passes the timestamp of {@code nodeId}, which may be ahead, to one fragment. Then takes a slow
   * snapshot while that fragment and another commit in sequence, with no message between their
   * nodes.
   */
  private void probeCommitOrder(int nodeId) {
    int nodeCount = cluster.getNodeCount();
    int generation = history.getEntryCount() / TRANSACTIONS_PER_GENERATION;
    RowId earlier = new RowId(random.nextInt(nodeCount), generation, 0);
    RowId later =
        new RowId((earlier.fragmentId() + random.nextInt(1, nodeCount)) % nodeCount, generation, 0);
    runTransaction(nodeId, transaction -> transaction.runAppend(earlier))
        .thenCompose(
            _ -> {
              int readerNodeId = random.nextInt(nodeCount);
              simulation
                  .getNetwork()
                  .stallConnection(
                      readerNodeId,
                      later.fragmentId(),
                      TrafficClass.COMMIT,
                      Duration.ofMillis(random.nextInt(15)));
              runTransaction(
                  readerNodeId,
                  transaction -> transaction.runSnapshotRead(List.of(earlier, later)));
              return runTransaction(nodeId, transaction -> transaction.runAppend(earlier));
            })
        .thenCompose(
            _ -> runTransaction(later.fragmentId(), transaction -> transaction.runAppend(later)));
  }

  private void scheduleBurst(Process process, Set<Integer> running) {
    // Most faults start early in a run, so the load starts high and then fades.
    long elapsedNanos = simulation.getNanos() - startNanos;
    long maxDelayNanos =
        FIRST_BURST_INTERVAL.toNanos() * (1 + Math.powExact(elapsedNanos / 1_000_000_000, 2));
    Duration delay = Duration.ofNanos(random.nextLong(maxDelayNanos));
    process.environment().eventLoop().schedule(delay, () -> runBurst(process, running));
  }

  private void runBurst(Process process, Set<Integer> running) {
    if (isStopped) {
      return;
    }
    for (int count = random.nextInt(MAX_BURST_SIZE); count >= 0; count--) {
      if (running.size() < MAX_RUNNING_COUNT) {
        runTransaction(process.environment().nodeId(), RandomTransaction::run);
      }
    }
    scheduleBurst(process, running);
  }

  private CompletableFuture<?> runTransaction(
      int nodeId, Function<RandomTransaction, CompletableFuture<?>> runner) {
    if (isStopped) {
      return CompletableFuture.allOf();
    }
    Set<Integer> running = Objects.requireNonNull(runningNumbers.get(nodeId));
    History.Entry entry = history.beginEntry();
    int generation = Math.max(0, entry.number - random.nextInt(10)) / TRANSACTIONS_PER_GENERATION;
    running.add(entry.number);
    return runner
        .apply(new RandomTransaction(cluster, mix, cluster.getProcess(nodeId), entry, generation))
        .whenComplete(
            (_, failure) -> {
              running.remove(entry.number);
              if (failure != null) {
                checkError(DatabaseException.fromThrowable(failure));
              }
            });
  }

  private void checkError(DatabaseException error) {
    boolean isInjected = error.getSqlState() == SqlState.DISK_FULL && simulation.hasDiskBeenFull();
    if (!isInjected && !EXPECTED_ERRORS.contains(error.getSqlState())) {
      // A future would swallow the error.
      simulation.schedule(
          Duration.ZERO,
          () -> {
            throw error.getCause() instanceof AssertionError violation
                ? violation
                : new AssertionError(Invariant.KNOWN_ERRORS + " violated: " + error, error);
          });
    }
  }

  /** Commits only if no lock is left, and so settles every transaction that was in doubt. */
  private void writeEveryRow() {
    int generationCount = history.getEntryCount() / TRANSACTIONS_PER_GENERATION + 1;
    History.Entry entry = history.beginEntry();
    List<ProcedureCall> calls = new ArrayList<>();
    for (int fragmentId = 0; fragmentId < cluster.getNodeCount(); fragmentId++) {
      List<Operation> operations = new ArrayList<>();
      for (int generation = 0; generation < generationCount; generation++) {
        for (Row row : Ledger.completeGeneration(fragmentId, generation, List.of())) {
          operations.add(new Operation.Append(row.id(), entry.number, 0));
          entry.writtenRows.add(row.id());
        }
      }
      calls.add(Ledger.createCall(fragmentId, operations));
    }
    cluster.awaitResult(cluster.commitWithRetries(cluster.getGateway(0), calls));
    entry.setStatus(History.Status.COMMITTED);
  }

  private Map<RowId, List<Integer>> readFinalWriters() {
    Transaction transaction = cluster.getGateway(0).beginTransaction();
    TransactionHandle handle = cluster.awaitResult(transaction.getHandle());
    Map<RowId, List<Integer>> finalWriters = new LinkedHashMap<>();
    for (int fragmentId = 0; fragmentId < cluster.getNodeCount(); fragmentId++) {
      List<Row> rows = scanCopy(fragmentId, handle, fragmentId);
      List<Row> backupRows =
          scanCopy((fragmentId + 1) % cluster.getNodeCount(), handle, fragmentId);
      Invariant.EQUAL_COPIES.check(
          Set.copyOf(rows).equals(Set.copyOf(backupRows)), "fragmentId=%d", fragmentId);
      for (Row row : rows) {
        Invariant.UNIQUE_KEYS.check(finalWriters.put(row.id(), row.writers()) == null, "%s", row);
      }
    }
    return finalWriters;
  }

  private List<Row> scanCopy(int nodeId, TransactionHandle handle, int fragmentId) {
    return cluster.awaitResult(
        cluster.scanRows(nodeId, handle, fragmentId, ScanConstraint.ALL_ROWS));
  }
}
