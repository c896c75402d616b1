package io.lepanto.workload.promise;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;

/**
 * Each transaction inserts the amount 1, undoes random writes with {@code ROLLBACK TO}, and inserts
 * the amount 2. Its rows are on different fragments.
 */
final class SavepointWorkload implements Workload {
  private static final List<Long> EXPECTED_AMOUNTS = List.of(1L, 2L);
  private static final List<String> CAUGHT_SQL_STATES = List.of("23505", "40001", "57P03");
  private static final int MAX_DELAY_MILLIS = 200;
  private static final String INSERT = "INSERT INTO promise_steps ";
  private static final List<String> UNDONE_WRITES =
      List.of(
          INSERT + "VALUES (?, 2, -2)",
          INSERT + "SELECT ?, n, -3 FROM generate_series(3, 2000) AS n",
          INSERT + "SELECT ?, n, -4 FROM generate_series(-5, 1) AS n", // Usually a duplicate key.
          "UPDATE promise_steps SET amount = -5 WHERE transaction_id = ? AND step = 1",
          "UPDATE promise_steps SET amount = -6 WHERE transaction_id = ?",
          "DELETE FROM promise_steps WHERE transaction_id = ? AND step = 1");

  private final Queue<Operation<Steps, ?>> writes = new ConcurrentLinkedQueue<>();

  /**
   * One transaction.
   *
   * @param reads the amounts that it read back after its last write, if it got that far
   */
  record Steps(long transactionId, List<List<Long>> reads) {}

  @Override
  public List<Table> getTables() {
    return List.of(
        new Table(
            "promise_steps",
            "transaction_id bigint, step integer, amount bigint, PRIMARY KEY (transaction_id, step)",
            "BY (transaction_id, step)"));
  }

  @Override
  public List<Client> getClients() {
    return List.of(this::writeSteps, this::writeSteps);
  }

  @Override
  public Attempt checkHistory(ClientSession session, Findings findings)
      throws InterruptedException {
    SqlCall query = new SqlCall("SELECT transaction_id, amount FROM promise_steps ORDER BY step");
    Operation<String, List<SqlCall.Row>> read =
        session.runBlock("final read", "steps", query::fetchRows);
    if (read.isCommitted()) {
      checkWrites(
          writes,
          read.getResponse().stream()
              .collect(
                  Collectors.groupingBy(
                      row -> row.getLong(0),
                      Collectors.mapping(row -> row.getLong(1), Collectors.toList()))),
          findings);
    }
    return read.attempt();
  }

  static void checkWrites(
      Collection<Operation<Steps, ?>> writes,
      Map<Long, List<Long>> amountsByTransactionId,
      Findings findings) {
    for (Operation<Steps, ?> write : writes) {
      List<Long> amounts = amountsByTransactionId.get(write.request().transactionId());
      findings.checkOutcome(write, amounts != null);
      if (amounts != null && !amounts.equals(EXPECTED_AMOUNTS)) {
        findings.addViolation(Property.ATOMICITY, write + " stored the amounts " + amounts);
      }
      if (!write.request().reads().stream().allMatch(EXPECTED_AMOUNTS::equals)) {
        findings.addViolation(Property.OPACITY, "wrong rows after ROLLBACK TO: " + write);
      }
    }
  }

  private void writeSteps(ClientSession session) throws InterruptedException {
    long id = session.createId();
    Steps steps = new Steps(id, new ArrayList<>());
    List<String> texts = new ArrayList<>(UNDONE_WRITES);
    Collections.shuffle(texts, session.getRandom());
    List<SqlCall> undoneWrites =
        texts.stream().limit(2).map(text -> new SqlCall(text, id)).toList();
    SqlCall read =
        new SqlCall("SELECT amount FROM promise_steps WHERE transaction_id = ? ORDER BY step", id);
    writes.add(
        session.runBlock(
            "roll back to savepoint",
            steps,
            connection -> {
              new SqlCall(INSERT + "VALUES (?, 1, 1)", id).fetchLong(connection);
              executeAndUndo(connection, undoneWrites);
              new SqlCall(INSERT + "VALUES (?, 2, 2) ON CONFLICT DO NOTHING", id)
                  .fetchLong(connection);
              return steps.reads().add(read.fetchLongs(connection));
            }));
    Thread.sleep(session.getRandom().nextInt(MAX_DELAY_MILLIS));
  }

  /** Continues even after a failover, because ROLLBACK TO must fail if writes were lost. */
  private static void executeAndUndo(Connection connection, List<SqlCall> calls)
      throws SQLException {
    Savepoint savepoint = connection.setSavepoint();
    try {
      SqlCall.executePipeline(connection, calls);
    } catch (SQLException error) {
      if (!CAUGHT_SQL_STATES.contains(String.valueOf(error.getSQLState()))) {
        throw error;
      }
    }
    connection.rollback(savepoint);
  }
}
