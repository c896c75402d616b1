package io.lepanto.workload.promise;

import io.lepanto.client.ConnectionTask;
import io.lepanto.workload.promise.CountChecker.Count;
import io.lepanto.workload.promise.SqlCall.Row;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Concurrent writes to a replicated table: three clients increment one row at the same moment, and
 * each adds a row to a distributed journal. A reader joins the two, which reads the counter's copy
 * wherever the journal has rows, and requires that every copy equals the journal's length.
 */
final class CounterWorkload implements Workload {
  private static final Duration WRITE_PERIOD = Duration.ofSeconds(1);
  private static final int MAX_READ_DELAY_MILLIS = 200;
  private static final String INCREMENT = "UPDATE promise_counter SET total = total + 1";

  private final Queue<Operation<Long, Integer>> increments = new ConcurrentLinkedQueue<>();
  private final Queue<Operation<String, Totals>> reads = new ConcurrentLinkedQueue<>();

  /** The journal's length, and the range of the counter's copies. */
  record Totals(long journalRowCount, long minTotal, long maxTotal) {}

  @Override
  public List<Table> getTables() {
    return List.of(
        new Table("promise_counter", "counter_id integer PRIMARY KEY, total bigint", "REPLICATED"),
        new Table(
            "promise_increments",
            "increment_id bigint PRIMARY KEY, counter_id integer",
            "BY (increment_id)"));
  }

  @Override
  public void loadRows(Connection connection) throws SQLException {
    new SqlCall("INSERT INTO promise_counter VALUES (1, 0)").fetchLong(connection);
  }

  @Override
  public List<Client> getClients() {
    Client reader =
        session -> {
          reads.add(session.runImplicit("read counter", "", CounterWorkload::readTotals));
          Thread.sleep(session.getRandom().nextInt(MAX_READ_DELAY_MILLIS));
        };
    return List.of(this::incrementCounter, this::incrementCounter, this::incrementCounter, reader);
  }

  @Override
  public Attempt checkHistory(ClientSession session, Findings findings)
      throws InterruptedException {
    Set<Long> storedIds = new HashSet<>();
    Operation<String, Totals> read =
        session.runBlock(
            "final read",
            "counter",
            connection -> {
              new SqlCall("SELECT increment_id FROM promise_increments")
                  .fetchRows(connection)
                  .forEach(row -> storedIds.add(row.getLong(0)));
              return readTotals(connection);
            });
    if (read.isCommitted()) {
      reads.add(read);
      checkOperations(increments, reads, storedIds, findings);
    }
    return read.attempt();
  }

  static void checkOperations(
      Collection<Operation<Long, Integer>> increments,
      Collection<Operation<String, Totals>> reads,
      Set<Long> storedIds,
      Findings findings) {
    List<Attempt> applied = new ArrayList<>();
    for (Operation<Long, Integer> increment : increments) {
      findings.checkOutcome(increment, storedIds.contains(increment.request()));
      if (storedIds.contains(increment.request())) {
        applied.add(increment.attempt());
      }
    }
    List<Count> counts = new ArrayList<>();
    for (Operation<String, Totals> read : reads) {
      if (read.isCommitted()) {
        long rowCount = read.getResponse().journalRowCount();
        counts.add(new Count(read.attempt(), rowCount));
        if (!read.getResponse().equals(new Totals(rowCount, rowCount, rowCount))) {
          findings.addViolation(Property.SNAPSHOT, "a copy differs from the journal: " + read);
        }
      }
    }
    CountChecker.checkCounts(applied, counts, findings);
  }

  /** Writes by key or as a dataflow, and in one round trip or in a transaction block. */
  private void incrementCounter(ClientSession session) throws InterruptedException {
    Random random = session.getRandom();
    long incrementId = session.createId();
    boolean isKeyed = random.nextBoolean();
    String kind = isKeyed ? "increment by key" : "increment by scan";
    List<SqlCall> calls =
        List.of(
            new SqlCall(isKeyed ? INCREMENT + " WHERE counter_id = 1" : INCREMENT),
            new SqlCall("INSERT INTO promise_increments VALUES (?, 1)", incrementId));
    ConnectionTask<Integer> task = connection -> SqlCall.executePipeline(connection, calls).size();
    increments.add(
        random.nextBoolean()
            ? session.runImplicit(kind, incrementId, task)
            : session.runBlock(kind, incrementId, task::runTask));
    session.waitForNextPeriod(WRITE_PERIOD);
  }

  private static Totals readTotals(Connection connection) throws SQLException {
    Row row =
        new SqlCall(
                """
                SELECT count(*), coalesce(min(total), 0), coalesce(max(total), 0)
                FROM promise_increments JOIN promise_counter USING (counter_id)""")
            .fetchRows(connection)
            .getFirst();
    return new Totals(row.getLong(0), row.getLong(1), row.getLong(2));
  }
}
