package io.lepanto.workload.script;

import io.lepanto.workload.data.SeededRandom;
import io.lepanto.workload.sql.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;

/** Runs transactions on a pool of connections, in an open loop with Poisson arrivals. */
final class ScriptedSales implements AutoCloseable {
  private static final Set<String> CONFLICT_STATES = Set.of("40001", "40P01");
  private static final int MAX_RETRY_COUNT = 1000;
  private static final long FIRST_SERIAL = 1_000_000_000_000L;

  private final List<TransactionScript> weightedScripts = new ArrayList<>();
  private final SeededRandom random =
      new SeededRandom(System.nanoTime()).seekTo(SeededRandom.Stream.ARRIVALS, 0);
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<List<TransactionRecord>>> clients = new ArrayList<>();
  private final long originNanos = System.nanoTime();
  private final double meanGapNanos;
  private final Duration ramp;
  private double elapsedNanos;
  private long nextSerial = FIRST_SERIAL;
  private volatile long stopNanos = Long.MAX_VALUE;

  private record Arrival(TransactionScript script, long startNanos, Map<String, Object> inputs) {}

  /** The rate rises linearly during {@code ramp}. */
  ScriptedSales(List<TransactionScript> scripts, int rate, Duration ramp) {
    scripts.forEach(script -> weightedScripts.addAll(Collections.nCopies(script.weight(), script)));
    this.meanGapNanos = 1e9 / rate;
    this.ramp = ramp;
  }

  static boolean isConflict(SQLException error) {
    return CONFLICT_STATES.contains(String.valueOf(error.getSQLState()));
  }

  /** Starts a client, which closes {@code connection} when the sales end. */
  void startClient(Connection connection) {
    clients.add(threads.submit(() -> runClient(connection)));
  }

  /** Completes the transactions that are due, and returns all records. */
  List<TransactionRecord> finishSales() throws SQLException, InterruptedException {
    close();
    List<TransactionRecord> records = new ArrayList<>();
    for (Future<List<TransactionRecord>> client : clients) {
      try {
        records.addAll(client.get());
      } catch (ExecutionException failure) {
        throw new SQLException("a transaction failed: " + failure.getMessage(), failure);
      }
    }
    return records;
  }

  @Override
  public void close() {
    stopNanos = System.nanoTime();
    threads.close();
  }

  private List<TransactionRecord> runClient(Connection connection) throws SQLException {
    List<TransactionRecord> records = new ArrayList<>();
    try (connection) {
      for (Arrival next = takeArrival(); next.startNanos < stopNanos; next = takeArrival()) {
        while (System.nanoTime() < next.startNanos) {
          LockSupport.parkNanos(next.startNanos - System.nanoTime());
        }
        records.add(runTransaction(connection, next));
      }
    }
    return records;
  }

  private synchronized Arrival takeArrival() {
    do {
      elapsedNanos -= meanGapNanos * Math.log(1 - random.nextDouble());
    } while (random.nextDouble() * ramp.toNanos() > elapsedNanos);
    TransactionScript script = weightedScripts.get(random.nextInt(weightedScripts.size()));
    Map<String, Object> inputs = script.sampleVariables(random);
    inputs.put("serial", nextSerial++);
    inputs.put("uuid", new UUID(random.nextLong(), random.nextLong()));
    return new Arrival(script, originNanos + (long) elapsedNanos, inputs);
  }

  private static TransactionRecord runTransaction(Connection connection, Arrival arrival)
      throws SQLException {
    for (int retryCount = 0; ; retryCount++) {
      Map<String, Object> variables = new HashMap<>(arrival.inputs);
      try {
        List<Long> stepNanos = new ArrayList<>();
        boolean isCommitted = arrival.script.runSteps(connection, variables, stepNanos);
        if (!isCommitted) {
          Database.executeStatements(connection, List.of("ROLLBACK"));
        }
        return new TransactionRecord(
            arrival.script.name(),
            arrival.startNanos,
            System.nanoTime(),
            retryCount,
            isCommitted,
            variables,
            stepNanos);
      } catch (SQLException error) {
        if (!isConflict(error) || retryCount == MAX_RETRY_COUNT) {
          throw error;
        }
        Database.executeStatements(connection, List.of("ROLLBACK"));
      }
    }
  }
}
