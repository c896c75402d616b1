package io.lepanto.workload.promise;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/**
 * A ring of rows on different fragments, whose versions a writer increments together. Keyed joins
 * follow the ring in stages, and must see one version, which includes every acknowledged increment.
 */
final class JoinWorkload implements Workload {
  private static final Duration RACE_PERIOD = Duration.ofMillis(100);
  private static final int MAX_RACE_OFFSET_MILLIS = 10;
  private static final int LINK_COUNT = 6;
  private static final List<String> QUERIES =
      List.of(
          """
          SELECT a.version, b.version, c.version FROM promise_links a
          JOIN promise_links b ON b.link_id = a.next_id
          LEFT JOIN promise_links c ON c.link_id = b.next_id WHERE a.link_id = ?
          """,
          """
          SELECT version, (SELECT b.version FROM promise_links b WHERE b.link_id = a.next_id)
          FROM promise_links a WHERE link_id = ?
          """,
          "SELECT min(version), max(version) FROM promise_links WHERE link_id <> ?");

  private final AtomicLong acknowledgedCount = new AtomicLong();

  /** Each request is the count of increments that were acknowledged before the read was sent. */
  private final Queue<Operation<Long, SqlCall.Row>> reads = new ConcurrentLinkedQueue<>();

  @Override
  public List<Table> getTables() {
    return List.of(
        new Table(
            "promise_links",
            "link_id bigint PRIMARY KEY, next_id bigint, version bigint",
            "BY (link_id)"));
  }

  @Override
  public void loadRows(Connection connection) throws SQLException {
    new SqlCall(
            "INSERT INTO promise_links SELECT n - 1, n % ?, 0 FROM generate_series(1, ?) AS n",
            LINK_COUNT, LINK_COUNT)
        .fetchLong(connection);
  }

  @Override
  public List<Client> getClients() {
    return List.of(this::incrementVersions, this::readVersions);
  }

  @Override
  public Attempt checkHistory(ClientSession session, Findings findings)
      throws InterruptedException {
    Attempt read = readVersions(session);
    if (read.isCommitted()) {
      checkReads(reads, findings);
    }
    return read;
  }

  static void checkReads(Collection<Operation<Long, SqlCall.Row>> reads, Findings findings) {
    for (Operation<Long, SqlCall.Row> read :
        reads.stream().filter(Operation::isCommitted).toList()) {
      if (read.getResponse().values().stream().distinct().count() != 1) {
        findings.addViolation(Property.SNAPSHOT, "a join read several versions: " + read);
      } else if (read.getResponse().getLong(0) < read.request()) {
        findings.addViolation(Property.REAL_TIME_ORDER, "a join read a stale version: " + read);
      }
    }
  }

  private void incrementVersions(ClientSession session) throws InterruptedException {
    session.waitForNextPeriod(RACE_PERIOD);
    SqlCall update =
        new SqlCall(
            "UPDATE promise_links SET version = version + 1 WHERE link_id = ANY (?)",
            List.<Object>of(LongStream.range(0, LINK_COUNT).toArray()));
    if (session.runImplicit("update links", "", update::fetchLong).isCommitted()) {
      acknowledgedCount.incrementAndGet();
    }
  }

  private Attempt readVersions(ClientSession session) throws InterruptedException {
    session.waitForNextPeriod(RACE_PERIOD);
    Thread.sleep(session.getRandom().nextInt(MAX_RACE_OFFSET_MILLIS));
    SqlCall query =
        new SqlCall(
            QUERIES.get(session.getRandom().nextInt(QUERIES.size())),
            session.getRandom().nextLong(LINK_COUNT));
    Operation<Long, SqlCall.Row> read =
        session.runImplicit(
            "join across fragments",
            acknowledgedCount.get(),
            connection -> query.fetchRows(connection).getFirst());
    reads.add(read);
    return read.attempt();
  }
}
