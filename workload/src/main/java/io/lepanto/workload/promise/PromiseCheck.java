package io.lepanto.workload.promise;

import io.lepanto.client.ClusterEndpoints;
import io.lepanto.workload.sql.Database;
import io.lepanto.workload.sql.Dialect;
import io.lepanto.workload.sql.ServerDatabase;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs every workload at once while faults occur, records what the clients send and get back, and
 * checks that record against each {@link Property}. It replaces the tables named {@code promise_*}.
 * An instance runs once.
 */
public final class PromiseCheck {
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration FINAL_READ_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_THINK_TIME_MILLIS = 10;
  private static final int MAX_MILLIS_ON_ONE_NODE = 2000;

  /** Besides class 08 and the violations of the workloads' constraints. */
  private static final Set<String> DOCUMENTED_SQL_STATES =
      Set.of("", "40001", "40003", "40P01", "57P01", "57P03");

  private static final Set<String> CONSTRAINT_SQL_STATES =
      Set.of("23502", "23503", "23505", "23514");

  private final ClusterEndpoints endpoints;
  private final Dialect dialect;
  private final long seed;
  private final Consumer<String> log;
  private final Random seeds;
  private final History history = new History();
  private final Findings findings = new Findings();
  private final SalesWorkload sales = new SalesWorkload();
  private final FragmentWorkload fragments;
  private final List<Workload> workloads = new ArrayList<>();
  private final List<Workload.Client> clients = new ArrayList<>();
  private final AtomicBoolean isLoadSuspended = new AtomicBoolean();
  private volatile boolean isStopping;

  /**
   * Creates a check of Lepanto, or of PostgreSQL in order to test the check itself.
   *
   * @param output receives a line for each fault and each phase
   */
  public PromiseCheck(
      Dialect dialect, ClusterEndpoints endpoints, long seed, Consumer<String> output) {
    if (dialect != Dialect.LEPANTO && dialect != Dialect.POSTGRESQL) {
      throw new IllegalArgumentException(
          "dialect must be lepanto or postgresql, but is " + dialect);
    }
    this.endpoints = new ServerDatabase(dialect, endpoints, RESPONSE_TIMEOUT).getEndpoints();
    this.dialect = dialect;
    this.seed = seed;
    log = line -> output.accept(Attempt.formatTime(history.getMicros()) + " " + line);
    seeds = new Random(seed);
    workloads.addAll(
        List.of(
            new AppendWorkload(dialect),
            new TransferWorkload(),
            new SettlementWorkload(),
            new IndexWorkload(),
            sales,
            new BulkWorkload(dialect == Dialect.LEPANTO ? endpoints.getNodeCount() : 0),
            new ReceiptWorkload(),
            new LockingWorkload(),
            new SequenceWorkload(),
            new ForeignKeyWorkload(),
            new SavepointWorkload(),
            new JoinWorkload()));
    fragments = new FragmentWorkload(endpoints.getNodeCount());
    if (dialect == Dialect.LEPANTO) {
      // PostgreSQL has no fragments, copies or exchanges, and its DDL does not respect snapshots.
      workloads.addAll(
          List.of(
              fragments,
              new SchemaWorkload(),
              new MigrationWorkload(),
              new CounterWorkload(),
              new RankingWorkload(),
              new OutcomeWorkload(endpoints.getNodeCount())));
    }
    workloads.forEach(workload -> clients.addAll(workload.getClients()));
  }

  /** Adds {@code clientCount} sellers that overload the first node in bursts. */
  public PromiseCheck addBurstClients(int clientCount) {
    clients.addAll(Collections.nCopies(clientCount, sales.createBurstSeller()));
    return this;
  }

  /** Runs the load until the schedule has ended and {@code minDuration} has passed. */
  public PromiseReport runCheck(@Nullable FaultSchedule schedule, Duration minDuration)
      throws IOException, SQLException, InterruptedException {
    createTables();
    log.accept("load starts with seed " + seed);
    long endNanos = System.nanoTime() + minDuration.toNanos();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      try {
        startClients(threads);
        if (schedule != null) {
          try (ClientSession session = openSession(RESPONSE_TIMEOUT)) {
            new FaultInjector(
                    schedule.target(),
                    endpoints.getNodeCount(),
                    seeds.nextLong(),
                    fragments,
                    session,
                    findings,
                    log,
                    isLoadSuspended)
                .injectFaults(schedule.kinds(), schedule.roundCount());
          }
        }
        Thread.sleep(Duration.ofNanos(endNanos - System.nanoTime()));
        checkProgress();
      } finally {
        isStopping = true;
      }
    }
    log.accept("load has stopped");
    checkWorkloads();
    checkSqlStates();
    return new PromiseReport(
        findings.getResults(), history.getOperations(), fragments.findStalls());
  }

  private void createTables() throws SQLException {
    try (Connection connection =
        endpoints.openConnection(0, RESPONSE_TIMEOUT, FINAL_READ_TIMEOUT)) {
      for (Workload workload : workloads) {
        for (Workload.Table table : workload.getTables()) {
          Database.executeStatements(connection, table.buildDefinitions(dialect));
        }
        workload.loadRows(connection);
      }
    }
  }

  private void startClients(ExecutorService threads) {
    for (int index = 0; index < clients.size(); index++) {
      Workload.Client client = clients.get(index);
      ClientSession session = openSession(RESPONSE_TIMEOUT);
      boolean changesNodes = index % 2 == 0;
      threads.execute(() -> runClient(client, session, changesNodes));
    }
  }

  /**
   * Runs one client, for at least one step. Those that change nodes send new requests to a paused
   * node, which exposes stale answers. The others keep the load up meanwhile.
   */
  private void runClient(Workload.Client client, ClientSession session, boolean changesNodes) {
    Random random = session.getRandom();
    long changeMicros = 0;
    try (session) {
      do {
        if (changesNodes && history.getMicros() >= changeMicros) {
          session.selectRandomNode();
          changeMicros = history.getMicros() + 1000L * random.nextInt(MAX_MILLIS_ON_ONE_NODE);
        }
        if (!isLoadSuspended.get()) {
          client.runStep(session);
        }
        Thread.sleep(random.nextInt(MAX_THINK_TIME_MILLIS));
      } while (!isStopping);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (RuntimeException error) {
      reportMalformedAnswer(error);
    }
  }

  /** Keeps the load running until every kind of transaction has committed again. */
  private void checkProgress() throws InterruptedException {
    long startMicros = history.getMicros();
    long deadlineNanos = System.nanoTime() + PROGRESS_TIMEOUT.toNanos();
    List<Attempt> pending;
    do {
      Thread.sleep(POLL_INTERVAL);
      pending =
          history.findKindsWithoutCommit(startMicros).stream()
              .filter(attempt -> !attempt.kind().startsWith(FragmentWorkload.PROBE_PREFIX))
              .toList();
    } while (!pending.isEmpty() && System.nanoTime() - deadlineNanos < 0);
    pending.forEach(
        attempt ->
            findings.addViolation(
                Property.PROGRESS, "no commit of this kind after the faults: " + attempt));
  }

  private void checkWorkloads() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + FINAL_READ_TIMEOUT.toNanos();
    try (ClientSession session = openSession(FINAL_READ_TIMEOUT)) {
      for (Workload workload : workloads) {
        try {
          Attempt read = workload.checkHistory(session, findings);
          while (!read.isCommitted() && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(Duration.ofSeconds(1));
            read = workload.checkHistory(session, findings);
          }
          if (!read.isCommitted()) {
            findings.addViolation(
                Property.RECOVERY,
                "the final state is unreadable, so its history is unchecked: " + read);
          }
        } catch (RuntimeException error) {
          reportMalformedAnswer(error);
          session.closeConnections();
        }
      }
    }
  }

  /** A missing row, a duplicate key or an unparsable value surfaces as an unchecked exception. */
  private void reportMalformedAnswer(RuntimeException error) {
    StringWriter trace = new StringWriter();
    error.printStackTrace(new PrintWriter(trace));
    findings.addViolation(Property.INTEGRITY, "an answer has an impossible shape: " + trace);
  }

  private void checkSqlStates() {
    for (Operation<?, ?> operation : history.getOperations()) {
      Attempt attempt = operation.attempt();
      String sqlState = attempt.sqlState();
      boolean isCancelled =
          sqlState.equals("57014") && attempt.kind().startsWith(OutcomeWorkload.INTERRUPTED_PREFIX);
      if (!isCancelled
          && !DOCUMENTED_SQL_STATES.contains(sqlState)
          && !CONSTRAINT_SQL_STATES.contains(sqlState)
          && !sqlState.startsWith("08")) {
        findings.addViolation(Property.DOCUMENTED_ERRORS, operation.toString());
      }
    }
  }

  private ClientSession openSession(Duration responseTimeout) {
    return new ClientSession(endpoints, history, new Random(seeds.nextLong()), responseTimeout);
  }
}
