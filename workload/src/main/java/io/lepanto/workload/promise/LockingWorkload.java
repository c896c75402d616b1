package io.lepanto.workload.promise;

import io.lepanto.workload.promise.SqlCall.Row;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;

/**
 * Locking reads and updates of a few contended rows, in random order, so that transactions often
 * lose their locks. A writer increments every row, so all rows have one version in any consistent
 * state. Every answer is judged, whether or not its transaction commits.
 */
final class LockingWorkload implements Workload {
  private static final List<Long> ROW_IDS = List.of(1L, 2L, 3L, 4L);
  private static final int MAX_STATEMENT_DELAY_MILLIS = 10;
  private static final int MAX_THINK_TIME_MILLIS = 100;
  private static final String CHECK_VIOLATION = "23514";
  private static final String SELECT = "SELECT version FROM promise_locked WHERE %s";
  private static final List<String> READ_TEMPLATES =
      List.of(
          SELECT,
          SELECT + " FOR SHARE",
          SELECT + " FOR UPDATE",
          "UPDATE promise_locked SET version = version WHERE %s RETURNING version");

  /** Violates the constraint if the row's version differs from the second argument. */
  private static final String INCREMENT_TEMPLATE =
      """
      UPDATE promise_locked SET version = version + 1, skew = version - %2$s
      WHERE %1$s RETURNING version - 1""";

  private final Queue<Operation<Observation, Boolean>> operations = new ConcurrentLinkedQueue<>();

  /** The versions that one transaction was shown, which are kept if it aborts. */
  record Observation(boolean increments, List<Long> versions) {}

  @Override
  public List<Table> getTables() {
    return List.of(
        new Table(
            "promise_locked",
            """
            row_id bigint PRIMARY KEY, alias bigint UNIQUE, version bigint NOT NULL,
            skew bigint CHECK (skew = 0)""",
            "BY (row_id)"));
  }

  @Override
  public void loadRows(Connection connection) throws SQLException {
    for (long rowId : ROW_IDS) {
      new SqlCall("INSERT INTO promise_locked VALUES (?, ?, 0, 0)", rowId, -rowId)
          .fetchLong(connection);
    }
  }

  @Override
  public List<Client> getClients() {
    Client writer = session -> runTransaction(session, true);
    Client reader = session -> runTransaction(session, false);
    return List.of(writer, writer, reader, reader);
  }

  @Override
  public Attempt checkHistory(ClientSession session, Findings findings)
      throws InterruptedException {
    Attempt read = runTransaction(session, false);
    if (read.isCommitted()) {
      checkOperations(operations, findings);
    }
    return read;
  }

  static void checkOperations(
      Collection<Operation<Observation, Boolean>> operations, Findings findings) {
    NavigableMap<Long, Attempt> writersByReplacedVersion = new TreeMap<>();
    for (Operation<Observation, Boolean> operation : operations) {
      List<Long> versions = operation.request().versions();
      if (operation.isCommitted()
          && operation.request().increments()
          && writersByReplacedVersion.put(versions.getFirst(), operation.attempt()) != null) {
        findings.addViolation(Property.SERIALIZABILITY, "an increment was lost: " + operation);
      }
    }
    for (Operation<Observation, Boolean> operation : operations) {
      List<Long> versions = operation.request().versions();
      if (Set.copyOf(versions).size() > 1
          || operation.attempt().sqlState().equals(CHECK_VIOLATION)) {
        findings.addViolation(Property.OPACITY, "expected rows of one version: " + operation);
      } else if (!versions.isEmpty()) {
        Map.Entry<Long, Attempt> writer =
            writersByReplacedVersion.ceilingEntry(versions.getFirst());
        if (writer != null && writer.getValue().isCommittedBefore(operation.attempt())) {
          findings.addViolation(
              Property.REAL_TIME_ORDER, "%s missed %s".formatted(operation, writer.getValue()));
        }
      }
    }
  }

  private Attempt runTransaction(ClientSession session, boolean increments)
      throws InterruptedException {
    Random random = session.getRandom();
    Thread.sleep(random.nextInt(MAX_THINK_TIME_MILLIS));
    Observation observation = new Observation(increments, new ArrayList<>());
    Operation<Observation, Boolean> operation =
        session.runBlock(
            increments ? "locking increment" : "locking read",
            observation,
            connection -> {
              accessRows(connection, observation, random);
              return true;
            });
    operations.add(operation);
    return operation.attempt();
  }

  private static void accessRows(Connection connection, Observation observation, Random random)
      throws SQLException, InterruptedException {
    List<Long> versions = observation.versions();
    List<Long> remainingIds = new ArrayList<>(ROW_IDS);
    Collections.shuffle(remainingIds, random);
    while (!remainingIds.isEmpty()) {
      List<Long> rowIds = remainingIds.subList(0, 1 + random.nextInt(remainingIds.size()));
      boolean usesAlias = random.nextInt(4) == 0;
      String condition =
          rowIds.stream()
              .map(_ -> "?")
              .collect(Collectors.joining(", ", usesAlias ? "alias IN (" : "row_id IN (", ")"));
      List<Object> parameters = new ArrayList<>();
      rowIds.forEach(rowId -> parameters.add(usesAlias ? -rowId : rowId));
      String text;
      if (!observation.increments()) {
        text = READ_TEMPLATES.get(random.nextInt(READ_TEMPLATES.size())).formatted(condition);
      } else if (versions.isEmpty()) {
        text = INCREMENT_TEMPLATE.formatted(condition, "version");
      } else {
        text = INCREMENT_TEMPLATE.formatted(condition, "?");
        parameters.addFirst(versions.getFirst());
      }
      for (Row row : new SqlCall(text, parameters).fetchRows(connection)) {
        versions.add(row.getLong(0));
      }
      rowIds.clear();
      Thread.sleep(random.nextInt(MAX_STATEMENT_DELAY_MILLIS));
    }
  }
}
