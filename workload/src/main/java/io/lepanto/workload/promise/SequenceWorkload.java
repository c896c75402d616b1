package io.lepanto.workload.promise;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Draws from one sequence on the gateway and in dataflows, while {@code ALTER SEQUENCE} replaces
 * its counter. The values that aborted transactions received must not repeat either.
 */
final class SequenceWorkload implements Workload {
  private static final String SEQUENCE = "promise_numbered_serial_number_seq";
  private static final int MAX_DRAW_DELAY_MILLIS = 150;
  private static final int MAX_ALTER_DELAY_MILLIS = 3000;
  private static final List<String> DRAW_STATEMENTS =
      List.of(
          "SELECT nextval('" + SEQUENCE + "'), ?",
          "INSERT INTO promise_numbered (row_id) VALUES (? * 8) RETURNING serial_number",
          "INSERT INTO promise_numbered (row_id) SELECT ? * 8 + row_id FROM promise_numbered"
              + " WHERE row_id < 8 RETURNING serial_number");

  /** Each request holds the values that the transaction received before it ended. */
  private final Queue<Operation<List<Long>, ?>> draws = new ConcurrentLinkedQueue<>();

  @Override
  public List<Table> getTables() {
    return List.of(
        new Table(
            "promise_numbered",
            "row_id bigint PRIMARY KEY, serial_number bigserial",
            "BY (row_id)"));
  }

  @Override
  public void loadRows(Connection connection) throws SQLException {
    new SqlCall("INSERT INTO promise_numbered (row_id) SELECT n FROM generate_series(0, 7) AS n")
        .fetchLong(connection);
  }

  @Override
  public List<Client> getClients() {
    return List.of(this::drawValues, this::drawValues, SequenceWorkload::alterSequence);
  }

  @Override
  public Attempt checkHistory(ClientSession session, Findings findings)
      throws InterruptedException {
    SqlCall query =
        new SqlCall("SELECT serial_number FROM promise_numbered GROUP BY 1 HAVING count(*) > 1");
    Operation<String, List<Long>> read =
        session.runBlock("final read", "repeated values", query::fetchLongs);
    if (read.isCommitted()) {
      if (!read.getResponse().isEmpty()) {
        findings.addViolation(Property.UNIQUE_VALUES, read.toString());
      }
      checkDraws(draws, findings);
    }
    return read.attempt();
  }

  static void checkDraws(Collection<Operation<List<Long>, ?>> draws, Findings findings) {
    Map<Long, Attempt> attemptsByValue = new HashMap<>();
    for (Operation<List<Long>, ?> draw : draws) {
      for (long value : draw.request()) {
        Attempt previous = attemptsByValue.put(value, draw.attempt());
        if (previous != null) {
          findings.addViolation(
              Property.UNIQUE_VALUES,
              "%d was returned to %s and %s".formatted(value, previous, draw));
        }
      }
    }
  }

  private void drawValues(ClientSession session) throws InterruptedException {
    String text = DRAW_STATEMENTS.get(session.getRandom().nextInt(DRAW_STATEMENTS.size()));
    SqlCall call = new SqlCall(text, session.createId());
    List<Long> values = new ArrayList<>();
    draws.add(
        session.runBlock(
            "draw from sequence",
            values,
            connection -> values.addAll(call.fetchLongs(connection))));
    Thread.sleep(session.getRandom().nextInt(MAX_DRAW_DELAY_MILLIS));
  }

  private static void alterSequence(ClientSession session) throws InterruptedException {
    String text =
        "ALTER SEQUENCE %s CACHE %d".formatted(SEQUENCE, session.getRandom().nextInt(1, 5));
    session.runImplicit("alter sequence", text, new SqlCall(text)::fetchLong);
    Thread.sleep(session.getRandom().nextInt(MAX_ALTER_DELAY_MILLIS));
  }
}
