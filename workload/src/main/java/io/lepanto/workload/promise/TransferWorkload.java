package io.lepanto.workload.promise;

import io.lepanto.client.ConnectionTask;
import io.lepanto.workload.promise.CountChecker.Count;
import io.lepanto.workload.promise.SqlCall.Row;
import io.lepanto.workload.sql.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;

/**
 * Transfers between accounts on different fragments, each with a journal row on a third. Auditors
 * require that every snapshot has the initial total, and balances that equal the journal.
 */
final class TransferWorkload implements Workload {
  static final int ACCOUNT_COUNT = 32;
  static final long INITIAL_BALANCE = 1000;

  private static final int TRANSFER_CLIENT_COUNT = 6;
  private static final int MAX_INTERLEAVED_ATTEMPTS = 10;
  private static final int MAX_AMOUNT = 100;
  private static final String ADD_AMOUNT =
      "UPDATE promise_balances SET balance = balance + ? WHERE account_id = ?";
  private static final String SET_BALANCE =
      "UPDATE promise_balances SET balance = ? WHERE account_id = ?";
  private static final String READ_BALANCE =
      "SELECT balance FROM promise_balances WHERE account_id = ?";
  private static final SqlCall READ_BALANCES =
      new SqlCall("SELECT account_id, balance FROM promise_balances");
  private static final SqlCall READ_JOURNAL_TOTALS =
      new SqlCall(
          """
          SELECT account_id, sum(amount), count(*)
          FROM (SELECT target_id AS account_id, amount FROM promise_transfers
                UNION ALL SELECT source_id, -amount FROM promise_transfers) AS entries
          GROUP BY account_id""");

  private final Queue<Operation<Transfer, Boolean>> transfers = new ConcurrentLinkedQueue<>();
  private final Queue<Operation<String, Long>> sums = new ConcurrentLinkedQueue<>();
  private final Queue<Operation<String, Audit>> audits = new ConcurrentLinkedQueue<>();

  record Transfer(long transferId, long sourceId, long targetId, long amount) {}

  /** The journal's length, and each balance less the journal's entries for that account. */
  record Audit(long transferCount, Map<Long, Long> initialBalances) {}

  @Override
  public List<Table> getTables() {
    return List.of(
        new Table(
            "promise_balances",
            "account_id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0)",
            "BY (account_id)"),
        new Table(
            "promise_transfers",
            "transfer_id bigint PRIMARY KEY, source_id bigint, target_id bigint, amount bigint",
            "BY (transfer_id)"));
  }

  @Override
  public void loadRows(Connection connection) throws SQLException {
    for (long accountId = 0; accountId < ACCOUNT_COUNT; accountId++) {
      new SqlCall("INSERT INTO promise_balances VALUES (?, ?)", accountId, INITIAL_BALANCE)
          .fetchLong(connection);
    }
  }

  @Override
  public List<Client> getClients() {
    List<Client> clients =
        new ArrayList<>(Collections.<Client>nCopies(TRANSFER_CLIENT_COUNT, this::runTransfer));
    clients.addAll(List.of(this::runSum, this::runSum, this::runAudit, this::runInterleavedAudit));
    return clients;
  }

  @Override
  public Attempt checkHistory(ClientSession session, Findings findings)
      throws InterruptedException {
    Set<Transfer> journal = new HashSet<>();
    Operation<String, Audit> read =
        session.runBlock(
            "final read",
            "transfers",
            connection -> {
              for (Row row : new SqlCall("SELECT * FROM promise_transfers").fetchRows(connection)) {
                journal.add(
                    new Transfer(row.getLong(0), row.getLong(1), row.getLong(2), row.getLong(3)));
              }
              return createAudit(
                  READ_BALANCES.fetchRows(connection), READ_JOURNAL_TOTALS.fetchRows(connection));
            });
    if (read.isCommitted()) {
      audits.add(read);
      checkOperations(transfers, sums, audits, journal, findings);
    }
    return read.attempt();
  }

  static void checkOperations(
      Collection<Operation<Transfer, Boolean>> transfers,
      Collection<Operation<String, Long>> sums,
      Collection<Operation<String, Audit>> audits,
      Set<Transfer> journal,
      Findings findings) {
    List<Attempt> applied = new ArrayList<>();
    for (Operation<Transfer, Boolean> transfer : transfers) {
      findings.checkOutcome(transfer, journal.contains(transfer.request()));
      if (journal.contains(transfer.request())) {
        applied.add(transfer.attempt());
      }
    }
    for (Operation<String, Long> sum : sums) {
      if (sum.isCommitted() && sum.getResponse() != ACCOUNT_COUNT * INITIAL_BALANCE) {
        findings.addViolation(
            Property.SNAPSHOT,
            "expected a total of %d: %s".formatted(ACCOUNT_COUNT * INITIAL_BALANCE, sum));
      }
    }
    List<Count> counts = new ArrayList<>();
    for (Operation<String, Audit> audit : audits) {
      if (audit.isCommitted()) {
        counts.add(new Count(audit.attempt(), audit.getResponse().transferCount()));
        if (!List.copyOf(audit.getResponse().initialBalances().values())
            .equals(Collections.nCopies(ACCOUNT_COUNT, INITIAL_BALANCE))) {
          findings.addViolation(
              Property.SNAPSHOT, "the balances differ from the journal: " + audit);
        }
      }
    }
    CountChecker.checkCounts(applied, counts, findings);
  }

  /** Returns whether the transfer committed. */
  private boolean runTransfer(ClientSession session) throws InterruptedException {
    Random random = session.getRandom();
    long sourceId = random.nextInt(ACCOUNT_COUNT);
    long targetId = (sourceId + 1 + random.nextInt(ACCOUNT_COUNT - 1)) % ACCOUNT_COUNT;
    long amount = 1L + random.nextInt(MAX_AMOUNT);
    Transfer transfer = new Transfer(session.createId(), sourceId, targetId, amount);
    SqlCall credit = new SqlCall(ADD_AMOUNT, amount, targetId);
    SqlCall insert =
        new SqlCall(
            "INSERT INTO promise_transfers VALUES (?, ?, ?, ?)",
            transfer.transferId,
            sourceId,
            targetId,
            amount);
    if (random.nextInt(3) > 0) {
      List<SqlCall> calls = List.of(credit, insert, new SqlCall(ADD_AMOUNT, -amount, sourceId));
      return recordTransfer(
          session.runImplicit(
              "transfer, pipelined",
              transfer,
              connection -> !SqlCall.executePipeline(connection, calls).isEmpty()));
    }
    // The client computes the new balance, so weak isolation loses an update.
    return recordTransfer(
        session.runBlock(
            "transfer, interactive",
            transfer,
            connection -> {
              long balance = new SqlCall(READ_BALANCE, sourceId).fetchLong(connection);
              new SqlCall(SET_BALANCE, balance - amount, sourceId).fetchLong(connection);
              return !SqlCall.executePipeline(connection, List.of(credit, insert)).isEmpty();
            }));
  }

  private boolean recordTransfer(Operation<Transfer, Boolean> operation) {
    transfers.add(operation);
    return operation.isCommitted();
  }

  /** Commits a transfer between the two reads, so one step exposes a snapshot that moves. */
  private void runInterleavedAudit(ClientSession session) throws InterruptedException {
    audits.add(
        session.runBlock(
            "audit, interleaved",
            "",
            connection -> {
              List<Row> balances = READ_BALANCES.fetchRows(connection);
              for (int count = 0; count < MAX_INTERLEAVED_ATTEMPTS; count++) {
                if (runTransfer(session.getNestedSession())) {
                  return createAudit(balances, READ_JOURNAL_TOTALS.fetchRows(connection));
                }
              }
              throw new SQLException("the interleaved transfer did not commit", "40001");
            }));
    Thread.sleep(session.getRandom().nextInt(400));
  }

  private void runSum(ClientSession session) throws InterruptedException {
    List<SqlCall> pointReads =
        LongStream.range(0, ACCOUNT_COUNT)
            .mapToObj(accountId -> new SqlCall(READ_BALANCE, accountId))
            .toList();
    ConnectionTask<Long> sumPointReads =
        connection ->
            SqlCall.executePipeline(connection, pointReads).stream()
                .flatMap(List::stream)
                .mapToLong(row -> row.getLong(0))
                .sum();
    sums.add(
        switch (session.getRandom().nextInt(4)) {
          case 0 -> session.runImplicit("sum, pipelined point reads", "", sumPointReads);
          case 1 -> session.runBlock("sum, point reads in a block", "", sumPointReads::runTask);
          default ->
              session.runImplicit(
                  "sum, scan",
                  "",
                  new SqlCall("SELECT coalesce(sum(balance), 0) FROM promise_balances")::fetchLong);
        });
  }

  private void runAudit(ClientSession session) throws InterruptedException {
    boolean exportsSnapshot = session.getRandom().nextBoolean();
    audits.add(
        session.runBlock(
            exportsSnapshot ? "audit, exported snapshot" : "audit",
            "",
            connection -> {
              List<Row> balances = READ_BALANCES.fetchRows(connection);
              if (!exportsSnapshot) {
                return createAudit(balances, READ_JOURNAL_TOTALS.fetchRows(connection));
              }
              String snapshotId =
                  new SqlCall("SELECT pg_export_snapshot()")
                      .fetchRows(connection)
                      .getFirst()
                      .getText(0);
              return createAudit(
                  balances,
                  session.readOnRandomNode(
                      other -> {
                        Database.executeStatements(
                            other,
                            List.of(
                                "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ",
                                "SET TRANSACTION SNAPSHOT '" + snapshotId + "'"));
                        return READ_JOURNAL_TOTALS.fetchRows(other);
                      }));
            }));
    Thread.sleep(session.getRandom().nextInt(200));
  }

  private static Audit createAudit(List<Row> balances, List<Row> journalTotals) {
    Map<Long, Long> initialBalances = new TreeMap<>();
    balances.forEach(row -> initialBalances.merge(row.getLong(0), row.getLong(1), Long::sum));
    journalTotals.forEach(row -> initialBalances.merge(row.getLong(0), -row.getLong(1), Long::sum));
    return new Audit(
        journalTotals.stream().mapToLong(row -> row.getLong(2)).sum() / 2, initialBalances);
  }
}
