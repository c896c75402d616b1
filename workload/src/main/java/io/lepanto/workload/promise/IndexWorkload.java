package io.lepanto.workload.promise;

import io.lepanto.workload.promise.SqlCall.Row;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;

/**
 * Passes with a unique code and an owner, both in global indexes. Writers find two passes by their
 * codes, and exchange the codes and owners. So in every committed state each code has exactly one
 * pass, whose owner follows from the code. Readers require that through either index.
 */
final class IndexWorkload implements Workload {
  private static final int PASSES_PER_OWNER = 4;
  private static final int PASS_COUNT = 12 * PASSES_PER_OWNER;
  private static final int MAX_DELAY_MILLIS = 100;
  private static final String SELECT_PASSES = "SELECT p.code, p.owner FROM promise_passes p ";

  /** Each request holds the codes whose passes the read must return, in order. */
  private final Queue<Operation<List<Long>, List<Pass>>> reads = new ConcurrentLinkedQueue<>();

  record Pass(long code, long owner) {}

  @Override
  public List<Table> getTables() {
    return List.of(
        new Table(
            "promise_passes",
            "pass_id bigint PRIMARY KEY, code bigint UNIQUE, owner bigint",
            "BY (pass_id)"));
  }

  @Override
  public void loadRows(Connection connection) throws SQLException {
    new SqlCall(
            "INSERT INTO promise_passes SELECT n, n, n / ? FROM generate_series(0, ?) AS n",
            PASSES_PER_OWNER,
            PASS_COUNT - 1)
        .fetchLong(connection);
    new SqlCall("CREATE INDEX ON promise_passes (owner)").fetchLong(connection);
  }

  @Override
  public List<Client> getClients() {
    return List.of(IndexWorkload::exchangePasses, IndexWorkload::exchangePasses, this::readPasses);
  }

  @Override
  public Attempt checkHistory(ClientSession session, Findings findings)
      throws InterruptedException {
    Operation<List<Long>, List<Pass>> read =
        session.runBlock(
            "final read",
            listCodes(0, PASS_COUNT),
            connection ->
                fetchPasses(connection, new SqlCall(SELECT_PASSES + "ORDER BY p.code + 0")));
    if (read.isCommitted()) {
      reads.add(read);
      checkReads(reads, findings);
    }
    return read.attempt();
  }

  static void checkReads(Collection<Operation<List<Long>, List<Pass>>> reads, Findings findings) {
    for (Operation<List<Long>, List<Pass>> read : reads) {
      List<Pass> expected =
          read.request().stream().map(code -> new Pass(code, code / PASSES_PER_OWNER)).toList();
      if (read.isCommitted() && !read.getResponse().equals(expected)) {
        findings.addViolation(Property.SNAPSHOT, "an index contradicts its table: " + read);
      }
    }
  }

  private static void exchangePasses(ClientSession session) throws InterruptedException {
    long first = session.getRandom().nextInt(PASS_COUNT);
    long second = (first + session.getRandom().nextInt(1, PASS_COUNT)) % PASS_COUNT;
    long unused = PASS_COUNT + session.createId();
    session.runBlock(
        "update by index",
        List.of(first, second),
        connection ->
            changeCode(connection, first, unused)
                + changeCode(connection, second, first)
                + changeCode(connection, unused, second));
    Thread.sleep(session.getRandom().nextInt(MAX_DELAY_MILLIS));
  }

  private static long changeCode(Connection connection, long oldCode, long newCode)
      throws SQLException {
    return new SqlCall(
            "UPDATE promise_passes SET code = ?, owner = ? WHERE code = ?",
            newCode,
            newCode / PASSES_PER_OWNER,
            oldCode)
        .fetchLong(connection);
  }

  private void readPasses(ClientSession session) throws InterruptedException {
    long code = session.getRandom().nextInt(PASS_COUNT);
    long owner = code / PASSES_PER_OWNER;
    List<Long> ownerCodes = listCodes(owner * PASSES_PER_OWNER, PASSES_PER_OWNER);
    runRead(session, "read by unique index", List.of(code), "WHERE code = ?", code);
    runRead(session, "read by index", ownerCodes, "WHERE owner = ? ORDER BY 1", owner);
    runRead(
        session,
        "join by index",
        ownerCodes,
        "JOIN promise_passes q USING (owner) WHERE q.code = ? ORDER BY 1",
        code);
    Thread.sleep(session.getRandom().nextInt(MAX_DELAY_MILLIS));
  }

  private void runRead(
      ClientSession session, String kind, List<Long> codes, String clauses, long key)
      throws InterruptedException {
    SqlCall query = new SqlCall(SELECT_PASSES + clauses, key);
    reads.add(session.runImplicit(kind, codes, connection -> fetchPasses(connection, query)));
  }

  private static List<Pass> fetchPasses(Connection connection, SqlCall query) throws SQLException {
    List<Row> rows = query.fetchRows(connection);
    return rows.stream().map(row -> new Pass(row.getLong(0), row.getLong(1))).toList();
  }

  private static List<Long> listCodes(long firstCode, int count) {
    return LongStream.range(firstCode, firstCode + count).boxed().toList();
  }
}
