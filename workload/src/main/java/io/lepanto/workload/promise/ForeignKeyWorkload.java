package io.lepanto.workload.promise;

import io.lepanto.workload.sql.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * One client deletes a parent row at the moment when others insert its children. No parent id is
 * used again, so an orphan remains until the final read.
 */
final class ForeignKeyWorkload implements Workload {
  private static final Duration RACE_PERIOD = Duration.ofMillis(200);
  private static final int MAX_RACE_OFFSET_MILLIS = 10;
  private static final String COLUMNS = "parent_id bigint, child_id bigint, PRIMARY KEY ";
  private static final List<Table> CHILD_TABLES =
      List.of(
          new Table("promise_local_children", COLUMNS + "(parent_id, child_id)", "BY (parent_id)"),
          new Table("promise_indexed_children", COLUMNS + "(child_id)", "BY (child_id)"),
          new Table("promise_scanned_children", COLUMNS + "(child_id)", "BY (child_id)"));

  private volatile long currentParentId;

  /** The children come first, so that their keys are gone when an earlier parent is dropped. */
  @Override
  public List<Table> getTables() {
    List<Table> tables = new ArrayList<>(CHILD_TABLES);
    tables.add(new Table("promise_parents", "parent_id bigint PRIMARY KEY", "BY (parent_id)"));
    return tables;
  }

  @Override
  public void loadRows(Connection connection) throws SQLException {
    String addKey = " ADD FOREIGN KEY (parent_id) REFERENCES promise_parents";
    Database.executeStatements(
        connection,
        List.of(
            "CREATE INDEX ON promise_indexed_children (parent_id)",
            "ALTER TABLE promise_local_children" + addKey + " ON DELETE CASCADE",
            "ALTER TABLE promise_indexed_children" + addKey + " ON DELETE CASCADE",
            "ALTER TABLE promise_scanned_children" + addKey));
  }

  @Override
  public List<Client> getClients() {
    return List.of(this::replaceParent, this::insertChild, this::insertChild);
  }

  @Override
  public Attempt checkHistory(ClientSession session, Findings findings)
      throws InterruptedException {
    SqlCall query =
        new SqlCall(
            """
            SELECT parent_id FROM promise_local_children
            UNION SELECT parent_id FROM promise_indexed_children
            UNION SELECT parent_id FROM promise_scanned_children
            """);
    // The client subtracts the parents, because an optimizer may rely on the foreign key.
    Operation<String, List<Long>> read =
        session.runBlock(
            "final read",
            "missing parents",
            connection -> {
              Set<Long> parentIds =
                  Set.copyOf(new SqlCall("TABLE promise_parents").fetchLongs(connection));
              return query.fetchLongs(connection).stream()
                  .filter(parentId -> !parentIds.contains(parentId))
                  .toList();
            });
    findings.checkNoViolatingRows(read);
    return read.attempt();
  }

  private void replaceParent(ClientSession session) throws InterruptedException {
    long parentId = session.createId();
    SqlCall insert = new SqlCall("INSERT INTO promise_parents VALUES (?)", parentId);
    session.runImplicit("insert parent", parentId, insert::fetchLong);
    currentParentId = parentId;
    waitForRace(session);
    SqlCall delete = new SqlCall("DELETE FROM promise_parents WHERE parent_id = ?", parentId);
    runWrite(session, "delete parent", delete);
  }

  private void insertChild(ClientSession session) throws InterruptedException {
    waitForRace(session);
    Table table = CHILD_TABLES.get(session.getRandom().nextInt(CHILD_TABLES.size()));
    String source =
        session.getRandom().nextInt(4) == 0
            ? "SELECT DISTINCT ?, ? FROM promise_parents"
            : "VALUES (?, ?)";
    String text = "INSERT INTO " + table.name() + " " + source;
    runWrite(session, "insert child", new SqlCall(text, currentParentId, session.createId()));
  }

  private static void waitForRace(ClientSession session) throws InterruptedException {
    session.waitForNextPeriod(RACE_PERIOD);
    Thread.sleep(session.getRandom().nextInt(MAX_RACE_OFFSET_MILLIS));
  }

  private static void runWrite(ClientSession session, String kind, SqlCall write)
      throws InterruptedException {
    if (session.getRandom().nextBoolean()) {
      session.runImplicit(kind, write, write::fetchLong);
    } else {
      session.runBlock(kind, write, write::fetchLong);
    }
  }
}
