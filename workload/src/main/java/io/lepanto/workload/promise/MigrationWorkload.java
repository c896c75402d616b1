package io.lepanto.workload.promise;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/**
 * Online DDL: one client adds constraints and columns to a table that two others write. One writer
 * inserts a violating row while each constraint is being added.
 */
final class MigrationWorkload implements Workload {
  private static final String ALTER_TABLE = "ALTER TABLE promise_migrated ";
  private static final int MAX_WRITE_DELAY_MILLIS = 100;
  private static final int MAX_MIGRATION_DELAY_MILLIS = 1000;
  private static final List<String> CONSTRAINTS =
      List.of(
          "CHECK (code = row_id)",
          "UNIQUE (code)",
          "FOREIGN KEY (parent_id) REFERENCES promise_migrated");

  private final Queue<Operation<Long, ?>> inserts = new ConcurrentLinkedQueue<>();

  /** Reads of the violating rows, each between the commit of a constraint and its removal. */
  private final Queue<Operation<?, List<Long>>> audits = new ConcurrentLinkedQueue<>();

  /** Never reused, so that a DROP with an unknown outcome cannot remove a later constraint. */
  private String constraintName = "promise_constraint";

  /**
   * One for each ADD CONSTRAINT. They scale with the latency of DDL, so that the insert races it.
   */
  private final Queue<Duration> violationDelays = new ConcurrentLinkedQueue<>();

  @Override
  public List<Table> getTables() {
    return List.of(
        new Table(
            "promise_migrated",
            "row_id bigint PRIMARY KEY, code bigint, parent_id bigint, renamed float8",
            "BY (row_id)"));
  }

  @Override
  public void loadRows(Connection connection) throws SQLException {
    new SqlCall("INSERT INTO promise_migrated VALUES (0, 0, 0)").fetchLong(connection);
  }

  @Override
  public List<Client> getClients() {
    return List.of(this::migrateTable, this::insertViolatingRow, this::insertValidRow);
  }

  @Override
  public Attempt checkHistory(ClientSession session, Findings findings)
      throws InterruptedException {
    SqlCall query = new SqlCall("SELECT row_id FROM promise_migrated");
    Operation<String, List<Long>> read =
        session.runBlock("final read", "row ids", query::fetchLongs);
    if (read.isCommitted()) {
      Set<Long> rowIds = Set.copyOf(read.getResponse());
      inserts.forEach(insert -> findings.checkOutcome(insert, rowIds.contains(insert.request())));
      audits.forEach(findings::checkNoViolatingRows);
    }
    return read.attempt();
  }

  private void insertValidRow(ClientSession session) throws InterruptedException {
    long rowId = session.createId();
    insertRow(session, rowId, rowId, 0);
    Thread.sleep(session.getRandom().nextInt(MAX_WRITE_DELAY_MILLIS));
  }

  private void insertViolatingRow(ClientSession session) throws InterruptedException {
    Duration delay = violationDelays.poll();
    if (delay != null) {
      Thread.sleep(delay);
      insertRow(session, session.createId(), 0, -1);
    }
  }

  private void insertRow(ClientSession session, long rowId, long code, long parentId)
      throws InterruptedException {
    SqlCall insert =
        new SqlCall("INSERT INTO promise_migrated VALUES (?, ?, ?)", rowId, code, parentId);
    inserts.add(session.runImplicit("insert during migration", rowId, insert::fetchLong));
  }

  private void migrateTable(ClientSession session) throws InterruptedException {
    Random random = session.getRandom();
    // A volatile default copies the table.
    Attempt reset =
        runMigration(
            session,
            ALTER_TABLE + "DROP CONSTRAINT IF EXISTS " + constraintName + ", DROP renamed",
            ALTER_TABLE + "ADD added float8 DEFAULT " + (random.nextInt(4) == 0 ? "random()" : "1"),
            ALTER_TABLE + "RENAME added TO renamed",
            "UPDATE promise_migrated SET code = row_id, parent_id = 0 WHERE parent_id < 0");
    Thread.sleep(random.nextInt(MAX_MIGRATION_DELAY_MILLIS));
    if (!reset.isCommitted()) {
      return;
    }
    constraintName = "promise_constraint_" + session.createId();
    String constraint = CONSTRAINTS.get(random.nextInt(CONSTRAINTS.size()));
    violationDelays.add(reset.getLatency().multipliedBy(random.nextInt(100)).dividedBy(100));
    if (runMigration(session, ALTER_TABLE + "ADD CONSTRAINT " + constraintName + " " + constraint)
        .isCommitted()) {
      SqlCall query = new SqlCall("SELECT row_id FROM promise_migrated WHERE parent_id < 0");
      audits.add(session.runImplicit("migrate table", constraint, query::fetchLongs));
    }
  }

  private static Attempt runMigration(ClientSession session, String... statements)
      throws InterruptedException {
    List<SqlCall> calls = Stream.of(statements).map(text -> new SqlCall(text)).toList();
    return session
        .runImplicit(
            "migrate table",
            List.of(statements),
            connection -> SqlCall.executePipeline(connection, calls).size())
        .attempt();
  }
}
