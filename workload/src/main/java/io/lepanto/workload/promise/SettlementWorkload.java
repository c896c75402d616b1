package io.lepanto.workload.promise;

import io.lepanto.workload.promise.SqlCall.Row;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Writers that scan a table while it grows. Each settlement counts the entries and the earlier
 * settlements, and stores both counts. One that missed an entry precedes it in the serial order, so
 * an audit that sees the entry must see that settlement, however late it commits.
 */
final class SettlementWorkload implements Workload {
  private static final int MAX_TRANSACTION_DELAY_MILLIS = 800;
  private static final int MAX_ENTRY_DELAY_MILLIS = 40;
  private static final int MAX_STATEMENT_DELAY_MILLIS = 200;

  private final Queue<Operation<Long, Long>> settlements = new ConcurrentLinkedQueue<>();
  private final Queue<Operation<String, Counts>> audits = new ConcurrentLinkedQueue<>();

  /** The row counts that one transaction has read. */
  record Counts(long entryCount, long settlementCount) {}

  @Override
  public List<Table> getTables() {
    return List.of(
        new Table("promise_draw_entries", "entry_id bigint PRIMARY KEY", "BY (entry_id)"),
        new Table(
            "promise_entry_counts",
            "settlement_id bigint PRIMARY KEY, entry_count bigint, settlement_count bigint",
            "BY (settlement_id)"));
  }

  @Override
  public List<Client> getClients() {
    return List.of(
        SettlementWorkload::insertEntry, this::runSettlement, this::runSettlement, this::runAudit);
  }

  @Override
  public Attempt checkHistory(ClientSession session, Findings findings)
      throws InterruptedException {
    Operation<String, List<Row>> read =
        session.runBlock(
            "final read",
            "settlements",
            new SqlCall("SELECT * FROM promise_entry_counts")::fetchRows);
    if (read.isCommitted()) {
      Map<Long, Counts> storedCounts = new HashMap<>();
      read.getResponse()
          .forEach(
              row -> storedCounts.put(row.getLong(0), new Counts(row.getLong(1), row.getLong(2))));
      settlements.forEach(
          settlement ->
              findings.checkOutcome(settlement, storedCounts.containsKey(settlement.request())));
      checkOrder(storedCounts.values(), audits, findings);
    }
    return read.attempt();
  }

  static void checkOrder(
      Collection<Counts> storedCounts,
      Collection<Operation<String, Counts>> audits,
      Findings findings) {
    if (storedCounts.stream().map(Counts::settlementCount).distinct().count()
        < storedCounts.size()) {
      findings.addViolation(
          Property.SERIALIZABILITY, "two settlements missed each other: " + storedCounts);
    }
    for (Operation<String, Counts> audit : audits) {
      for (Counts settlement : storedCounts) {
        if (audit.isCommitted() && formsCycle(audit.getResponse(), settlement)) {
          findings.addViolation(
              Property.SERIALIZABILITY,
              "an audit contradicts the settlement with %s: %s".formatted(settlement, audit));
        }
      }
    }
  }

  private static boolean formsCycle(Counts audit, Counts settlement) {
    return audit.settlementCount() > settlement.settlementCount()
        ? audit.entryCount() < settlement.entryCount()
        : audit.entryCount() > settlement.entryCount();
  }

  private static void insertEntry(ClientSession session) throws InterruptedException {
    long entryId = session.createId();
    session.runImplicit(
        "insert entry",
        entryId,
        new SqlCall("INSERT INTO promise_draw_entries VALUES (?)", entryId)::fetchLong);
    Thread.sleep(session.getRandom().nextInt(MAX_ENTRY_DELAY_MILLIS));
  }

  private void runSettlement(ClientSession session) throws InterruptedException {
    long settlementId = session.createId();
    settlements.add(
        session.runBlock(
            "settle live table",
            settlementId,
            connection -> {
              Counts counts = readCounts(session, connection);
              return new SqlCall(
                      "INSERT INTO promise_entry_counts VALUES (?, ?, ?)",
                      settlementId,
                      counts.entryCount(),
                      counts.settlementCount())
                  .fetchLong(connection);
            }));
    Thread.sleep(session.getRandom().nextInt(MAX_TRANSACTION_DELAY_MILLIS));
  }

  private void runAudit(ClientSession session) throws InterruptedException {
    audits.add(
        session.runBlock("audit settlements", "", connection -> readCounts(session, connection)));
    Thread.sleep(session.getRandom().nextInt(MAX_TRANSACTION_DELAY_MILLIS));
  }

  private static Counts readCounts(ClientSession session, Connection connection)
      throws SQLException, InterruptedException {
    long entryCount =
        new SqlCall("SELECT count(*) FROM promise_draw_entries").fetchLong(connection);
    Thread.sleep(session.getRandom().nextInt(MAX_STATEMENT_DELAY_MILLIS));
    return new Counts(
        entryCount, new SqlCall("SELECT count(*) FROM promise_entry_counts").fetchLong(connection));
  }
}
