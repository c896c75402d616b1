package io.lepanto.workload.promise;

import io.lepanto.workload.sql.Database;
import io.lepanto.workload.sql.Dialect;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * DDL: two clients replace a table and its rows at the same moment, each in one transaction, while
 * others read it through cached plans. Every row holds the version that wrote it, so the table acts
 * as one register.
 */
final class SchemaWorkload implements Workload {
  private static final Table TABLE =
      new Table(
          "promise_versions", "row_id bigint PRIMARY KEY, version bigint NOT NULL", "BY (row_id)");
  private static final long ROW_COUNT = 20;
  private static final long INITIAL_VERSION = 0;
  private static final Duration WRITE_PERIOD = Duration.ofMillis(900);
  private static final int MAX_READ_DELAY_MILLIS = 50;

  private final Queue<Operation<Long, Boolean>> writes = new ConcurrentLinkedQueue<>();
  private final Queue<Operation<Long, List<Long>>> reads = new ConcurrentLinkedQueue<>();

  @Override
  public List<Table> getTables() {
    return List.of(TABLE);
  }

  @Override
  public void loadRows(Connection connection) throws SQLException {
    buildInsert(INITIAL_VERSION).fetchLong(connection);
  }

  @Override
  public List<Client> getClients() {
    Client reader =
        session -> {
          readVersions(session, session.getRandom().nextBoolean());
          Thread.sleep(session.getRandom().nextInt(MAX_READ_DELAY_MILLIS));
        };
    return List.of(this::replaceTable, this::replaceTable, reader, reader);
  }

  @Override
  public Attempt checkHistory(ClientSession session, Findings findings)
      throws InterruptedException {
    Attempt read = readVersions(session, true);
    if (read.isCommitted()) {
      checkOperations(List.copyOf(writes), reads, findings);
    }
    return read;
  }

  /** Checks reads, whose request is the expected row count, against the writes. */
  static void checkOperations(
      List<Operation<Long, Boolean>> writes,
      Collection<Operation<Long, List<Long>>> reads,
      Findings findings) {
    for (Operation<Long, List<Long>> read :
        reads.stream().filter(Operation::isCommitted).toList()) {
      List<Long> versions = read.getResponse();
      if (versions.size() != read.request() || Set.copyOf(versions).size() != 1) {
        findings.addViolation(Property.SNAPSHOT, "expected all rows of one version: " + read);
        continue;
      }
      long version = versions.getFirst();
      Optional<Attempt> writer =
          writes.stream()
              .filter(write -> write.request() == version)
              .map(Operation::attempt)
              .findFirst();
      if (version != INITIAL_VERSION
          && writer.filter(write -> write.mayPrecede(read.attempt())).isEmpty()) {
        findings.addViolation(Property.NOT_APPLIED, "%s read the write %s".formatted(read, writer));
      } else if (writes.stream()
          .map(Operation::attempt)
          .filter(later -> writer.map(write -> write.isCommittedBefore(later)).orElse(true))
          .anyMatch(later -> later.isCommittedBefore(read.attempt()))) {
        findings.addViolation(Property.REAL_TIME_ORDER, "a replaced table was read: " + read);
      }
    }
  }

  private void replaceTable(ClientSession session) throws InterruptedException {
    long version = session.createId();
    boolean truncates = session.getRandom().nextBoolean();
    List<String> definitions =
        truncates ? List.of("TRUNCATE " + TABLE.name()) : TABLE.buildDefinitions(Dialect.LEPANTO);
    writes.add(
        session.runBlock(
            truncates ? "truncate table" : "replace table",
            version,
            connection -> {
              Database.executeStatements(connection, definitions);
              return buildInsert(version).fetchLong(connection) == ROW_COUNT;
            }));
    session.waitForNextPeriod(WRITE_PERIOD);
  }

  private Attempt readVersions(ClientSession session, boolean scans) throws InterruptedException {
    SqlCall query =
        scans
            ? new SqlCall("SELECT version FROM promise_versions")
            : new SqlCall(
                "SELECT version FROM promise_versions WHERE row_id = ?",
                1 + session.getRandom().nextLong(ROW_COUNT));
    Operation<Long, List<Long>> read =
        session.runImplicit("read replaced table", scans ? ROW_COUNT : 1L, query::fetchLongs);
    reads.add(read);
    return read.attempt();
  }

  private static SqlCall buildInsert(long version) {
    return new SqlCall(
        "INSERT INTO promise_versions SELECT n, ? FROM generate_series(1, ?) AS n",
        version,
        ROW_COUNT);
  }
}
