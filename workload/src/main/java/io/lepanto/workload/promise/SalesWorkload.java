package io.lepanto.workload.promise;

import static io.lepanto.workload.promise.SalesHistory.NONE;

import io.lepanto.workload.promise.SalesHistory.Audit;
import io.lepanto.workload.promise.SalesHistory.Claim;
import io.lepanto.workload.promise.SalesHistory.FinalState;
import io.lepanto.workload.promise.SalesHistory.Prize;
import io.lepanto.workload.promise.SalesHistory.Sale;
import io.lepanto.workload.promise.SalesHistory.Settlement;
import io.lepanto.workload.promise.SalesHistory.Ticket;
import io.lepanto.workload.promise.SalesHistory.TicketKey;
import io.lepanto.workload.promise.SalesHistory.Totals;
import io.lepanto.workload.promise.SqlCall.Row;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The lottery with its races made frequent: a draw closes every second while it sells, three
 * terminals want each raffle serial number, and three claim each prize.
 */
final class SalesWorkload implements Workload {
  private static final int SELLER_COUNT = 8;
  private static final int HEDGING_SELLER_COUNT = 4;
  private static final int COMPETITOR_COUNT = 3;
  private static final int ACCOUNT_COUNT = 512;
  private static final int MAX_TICKET_COUNT = 3;
  private static final int MAX_REPEAT_COUNT = 3;
  private static final Duration DRAW_DURATION = Duration.ofSeconds(1);
  private static final Duration BURST_PERIOD = Duration.ofSeconds(7);
  private static final Duration BURST_DURATION = Duration.ofSeconds(2);
  private static final String INSERT_DRAW = "INSERT INTO promise_draws VALUES (?, 'open')";
  private static final String FIND_PURCHASE =
      "SELECT attempt_id FROM promise_purchases WHERE purchase_id = ?";
  private static final String UNIQUE_VIOLATION = "23505";

  private final SalesHistory history = new SalesHistory();
  private final AtomicLong raffleRequestCount = new AtomicLong();
  private final Map<Integer, Queue<TicketKey>> winnersByDraw = new ConcurrentHashMap<>();
  private final Queue<TicketKey> pendingClaims = new ConcurrentLinkedQueue<>();
  private volatile int sellingDrawId = 1;
  private volatile @Nullable Sale lastAcknowledgedSale;

  // Only the client that runs the draws uses these.
  private DrawStage drawStage = DrawStage.OPEN_NEXT;
  private int closingDrawId = 1;

  /** The transactions that end a draw. Each is repeated until it is known to have committed. */
  private enum DrawStage {
    OPEN_NEXT,
    CLOSE,
    SEAL,
    SETTLE
  }

  @Override
  public List<Table> getTables() {
    return List.of(
        new Table(
            "promise_draws", "draw_id integer PRIMARY KEY, status text NOT NULL", "REPLICATED"),
        new Table(
            "promise_purchases",
            """
            attempt_id bigint, purchase_id bigint PRIMARY KEY, draw_id integer NOT NULL,
            ticket_count integer, account_id bigint, serial_number bigint""",
            "BY (purchase_id)"),
        new Table(
            "promise_tickets",
            """
            purchase_id bigint, line_number bigint, attempt_id bigint, draw_id integer,
            numbers bigint, receipt bytea, PRIMARY KEY (purchase_id, line_number)""",
            "BY (purchase_id)"),
        new Table(
            "promise_serials",
            "serial_number bigint PRIMARY KEY, attempt_id bigint",
            "BY (serial_number)"),
        new Table(
            "promise_accounts",
            "account_id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0)",
            "BY (account_id)"),
        new Table(
            "promise_prizes",
            """
            purchase_id bigint, line_number bigint, settlement_id bigint, claim_id bigint,
            PRIMARY KEY (purchase_id, line_number)""",
            "BY (purchase_id)"));
  }

  @Override
  public void loadRows(Connection connection) throws SQLException {
    new SqlCall(INSERT_DRAW, sellingDrawId).fetchLong(connection);
    String rows =
        LongStream.range(0, ACCOUNT_COUNT)
            .mapToObj(id -> "(%d, %d)".formatted(id, SalesHistory.getInitialBalance(id)))
            .collect(Collectors.joining(", "));
    new SqlCall("INSERT INTO promise_accounts VALUES " + rows).fetchLong(connection);
  }

  @Override
  public List<Client> getClients() {
    List<Client> clients =
        new ArrayList<>(Collections.<Client>nCopies(SELLER_COUNT, this::sellPurchase));
    clients.addAll(Collections.<Client>nCopies(HEDGING_SELLER_COUNT, this::sellHedgedPurchase));
    clients.addAll(Collections.<Client>nCopies(COMPETITOR_COUNT, this::claimPrize));
    clients.addAll(
        List.of(
            this::readBackPurchase, this::readBackPurchase, this::advanceDraw, this::auditSales));
    return clients;
  }

  /** Returns a client that sells in bursts, at the same moments as all other such clients. */
  Client createBurstSeller() {
    return session -> {
      session.waitForNextPeriod(BURST_PERIOD);
      long endNanos = System.nanoTime() + BURST_DURATION.toNanos();
      do {
        session.selectNode(0); // A gateway's limits apply to its own clients only.
        sellPurchase(session);
      } while (System.nanoTime() - endNanos < 0);
    };
  }

  @Override
  public Attempt checkHistory(ClientSession session, Findings findings)
      throws InterruptedException {
    List<FinalState> states = new ArrayList<>();
    Attempt read =
        session
            .runBlock("final read", "sales", connection -> states.add(readFinalState(connection)))
            .attempt();
    if (read.isCommitted()) {
      new SalesChecker(history, states.getFirst(), findings).checkHistory();
    }
    return read;
  }

  /** Repeats the purchase after an unknown outcome, as a terminal does, and at times after any. */
  private void sellPurchase(ClientSession session) throws InterruptedException {
    Sale first = createSale(session);
    for (int repeatCount = 0; repeatCount < MAX_REPEAT_COUNT; repeatCount++) {
      Sale sale =
          new Sale(
              session.createId(),
              first.purchaseId(),
              first.drawId(),
              first.ticketCount(),
              first.accountId(),
              first.serialNumber());
      List<SqlCall> calls = buildPurchase(sale);
      Operation<Sale, Boolean> operation =
          session.runImplicit(
              "purchase",
              sale,
              connection -> !SqlCall.executePipeline(connection, calls).isEmpty());
      recordSale(operation);
      if (operation.attempt().status() != Attempt.Status.UNKNOWN
          && session.getRandom().nextInt(20) > 0) {
        return;
      }
    }
  }

  private void sellHedgedPurchase(ClientSession session) throws InterruptedException {
    Sale sale = createSale(session);
    recordSale(
        session.runHedged(
            "purchase, terminal client",
            sale,
            buildPurchase(sale),
            new SqlCall(FIND_PURCHASE, sale.purchaseId())));
  }

  private Sale createSale(ClientSession session) {
    Random random = session.getRandom();
    int drawId = Math.max(1, sellingDrawId - (random.nextInt(50) == 0 ? 1 : 0));
    long accountId =
        random.nextInt(3) == 0 ? (long) (ACCOUNT_COUNT * Math.pow(random.nextDouble(), 4)) : NONE;
    long serialNumber =
        random.nextInt(4) == 0 ? raffleRequestCount.getAndIncrement() / COMPETITOR_COUNT : NONE;
    long purchaseId = session.createId();
    return new Sale(
        purchaseId,
        purchaseId,
        drawId,
        1 + random.nextInt(MAX_TICKET_COUNT),
        accountId,
        serialNumber);
  }

  private static List<SqlCall> buildPurchase(Sale sale) {
    List<SqlCall> calls = new ArrayList<>();
    calls.add(
        new SqlCall(
            """
        INSERT INTO promise_purchases VALUES (?, ?,
          (SELECT draw_id FROM promise_draws WHERE draw_id = ? AND status = 'open'), ?, ?, ?)""",
            sale.attemptId(),
            sale.purchaseId(),
            sale.drawId(),
            sale.ticketCount(),
            sale.accountId(),
            sale.serialNumber()));
    for (Ticket ticket : sale.getTickets()) {
      byte[] receipt = new byte[ticket.receipt().remaining()];
      ticket.receipt().get(0, receipt);
      calls.add(
          new SqlCall(
              "INSERT INTO promise_tickets VALUES (?, ?, ?, ?, ?, ?)",
              sale.purchaseId(),
              ticket.key().lineNumber(),
              sale.attemptId(),
              sale.drawId(),
              ticket.numbers(),
              receipt));
    }
    if (sale.accountId() != NONE) {
      calls.add(
          new SqlCall(
              "UPDATE promise_accounts SET balance = balance - ? WHERE account_id = ?",
              sale.getAmountCents(),
              sale.accountId()));
    }
    if (sale.serialNumber() != NONE) {
      calls.add(
          new SqlCall(
              "INSERT INTO promise_serials VALUES (?, ?)", sale.serialNumber(), sale.attemptId()));
    }
    return calls;
  }

  private void recordSale(Operation<Sale, Boolean> operation) {
    history.sales().add(operation);
    if (operation.isCommitted()) {
      Sale sale = operation.request();
      lastAcknowledgedSale = sale;
      sale.getTickets().stream()
          .filter(Ticket::isWinner)
          .map(Ticket::key)
          .forEach(getWinners(sale.drawId())::add);
    }
  }

  private void readBackPurchase(ClientSession session) throws InterruptedException {
    Sale sale = lastAcknowledgedSale;
    if (sale != null) {
      SqlCall query = new SqlCall(FIND_PURCHASE, sale.purchaseId());
      history
          .readBacks()
          .add(
              session.runImplicit(
                  "read-back",
                  sale,
                  connection ->
                      query.fetchRows(connection).stream().map(row -> row.getLong(0)).toList()));
    }
  }

  private void advanceDraw(ClientSession session) throws InterruptedException {
    int drawId = closingDrawId;
    Attempt attempt =
        switch (drawStage) {
          case OPEN_NEXT ->
              session
                  .runImplicit(
                      "open draw", drawId + 1, new SqlCall(INSERT_DRAW, drawId + 1)::fetchLong)
                  .attempt();
          case CLOSE ->
              addOperation(
                  history.closes(),
                  session.runImplicit(
                      "close draw",
                      drawId,
                      new SqlCall(
                              "UPDATE promise_draws SET status = 'closed' WHERE draw_id = ? AND status = 'open'",
                              drawId)
                          ::fetchLong));
          case SEAL ->
              addOperation(
                  history.seals(),
                  session.runImplicit(
                      "seal draw", drawId, connection -> readTotals(connection, drawId)));
          case SETTLE -> settleDraw(session, new Settlement(session.createId(), drawId));
        };
    if (!attempt.isCommitted() && !attempt.sqlState().equals(UNIQUE_VIOLATION)) {
      return;
    }
    if (drawStage == DrawStage.CLOSE) {
      sellingDrawId = drawId + 1;
    } else if (drawStage == DrawStage.SETTLE) {
      getWinners(drawId)
          .forEach(ticket -> pendingClaims.addAll(Collections.nCopies(COMPETITOR_COUNT, ticket)));
      closingDrawId = drawId + 1;
      Thread.sleep(DRAW_DURATION);
    }
    drawStage = DrawStage.values()[(drawStage.ordinal() + 1) % DrawStage.values().length];
  }

  private static Totals readTotals(Connection connection, int drawId) throws SQLException {
    Row row =
        new SqlCall(
                "SELECT count(*), coalesce(bit_xor(numbers), 0) FROM promise_tickets WHERE draw_id = ?",
                drawId)
            .fetchRows(connection)
            .getFirst();
    return new Totals(row.getLong(0), row.getLong(1));
  }

  private Attempt settleDraw(ClientSession session, Settlement settlement)
      throws InterruptedException {
    SqlCall insert =
        new SqlCall(
            """
        INSERT INTO promise_prizes (purchase_id, line_number, settlement_id)
        SELECT t.purchase_id, t.line_number, ?
        FROM promise_tickets t JOIN promise_draws d ON d.draw_id = t.draw_id
        WHERE t.draw_id = ? AND d.status = 'closed' AND t.numbers % ? = 0""",
            settlement.settlementId(), settlement.drawId(), SalesHistory.WINNER_MODULUS);
    return addOperation(
        history.settlements(), session.runImplicit("settle draw", settlement, insert::fetchLong));
  }

  private void claimPrize(ClientSession session) throws InterruptedException {
    TicketKey ticket = pendingClaims.poll();
    if (ticket == null) {
      return;
    }
    Claim claim = new Claim(session.createId(), ticket);
    SqlCall update =
        new SqlCall(
            """
        UPDATE promise_prizes SET claim_id = ?
        WHERE purchase_id = ? AND line_number = ? AND claim_id IS NULL RETURNING settlement_id""",
            claim.claimId(),
            ticket.purchaseId(),
            ticket.lineNumber());
    history
        .claims()
        .add(
            session.runImplicit(
                "claim", claim, connection -> !update.fetchRows(connection).isEmpty()));
  }

  private void auditSales(ClientSession session) throws InterruptedException {
    // The join key is not the distribution key, so the query repartitions both tables.
    SqlCall query =
        new SqlCall(
            """
        SELECT count(*), coalesce(sum(p.ticket_count), 0), coalesce(sum(t.ticket_count), 0)
        FROM promise_purchases p
        LEFT JOIN (SELECT attempt_id, count(*) AS ticket_count FROM promise_tickets GROUP BY 1) t
          ON t.attempt_id = p.attempt_id""");
    history
        .audits()
        .add(
            session.runImplicit(
                "sales audit",
                "",
                connection -> {
                  Row row = query.fetchRows(connection).getFirst();
                  return new Audit(row.getLong(0), row.getLong(1), row.getLong(2));
                }));
    Thread.sleep(session.getRandom().nextInt(400));
  }

  private Queue<TicketKey> getWinners(int drawId) {
    return winnersByDraw.computeIfAbsent(drawId, _ -> new ConcurrentLinkedQueue<>());
  }

  private static <Q, A> Attempt addOperation(
      Queue<Operation<Q, A>> queue, Operation<Q, A> operation) {
    queue.add(operation);
    return operation.attempt();
  }

  private static FinalState readFinalState(Connection connection) throws SQLException {
    List<Sale> purchases =
        new SqlCall("SELECT * FROM promise_purchases")
            .fetchRows(connection).stream()
                .map(
                    row ->
                        new Sale(
                            row.getLong(0),
                            row.getLong(1),
                            (int) row.getLong(2),
                            (int) row.getLong(3),
                            row.getLong(4),
                            row.getLong(5)))
                .toList();
    List<Ticket> tickets =
        new SqlCall("SELECT * FROM promise_tickets")
            .fetchRows(connection).stream()
                .map(
                    row ->
                        new Ticket(
                            new TicketKey(row.getLong(0), row.getLong(1)),
                            row.getLong(2),
                            row.getLong(3),
                            row.getLong(4),
                            (ByteBuffer) row.values().get(5)))
                .toList();
    Map<TicketKey, Prize> prizes =
        new SqlCall(
                "SELECT purchase_id, line_number, settlement_id, coalesce(claim_id, ?) FROM promise_prizes",
                NONE)
            .fetchRows(connection).stream()
                .collect(
                    Collectors.toMap(
                        row -> new TicketKey(row.getLong(0), row.getLong(1)),
                        row -> new Prize(row.getLong(2), row.getLong(3))));
    return new FinalState(
        purchases,
        tickets,
        readPairs(connection, "promise_serials"),
        readPairs(connection, "promise_accounts"),
        prizes);
  }

  private static Map<Long, Long> readPairs(Connection connection, String tableName)
      throws SQLException {
    return new SqlCall("SELECT * FROM " + tableName)
        .fetchRows(connection).stream()
            .collect(Collectors.toMap(row -> row.getLong(0), row -> row.getLong(1)));
  }
}
