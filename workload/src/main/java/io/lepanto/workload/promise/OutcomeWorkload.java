package io.lepanto.workload.promise;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Orders whose reported outcome is hard to keep true. Terminals send pipelines that pgjdbc would
 * divide, and supply the missing voucher after each rejection, so that a delayed attempt could
 * commit. Another client has its session cancelled or terminated while it commits.
 */
final class OutcomeWorkload implements Workload {
  /** Begins the kind of each operation that may be cancelled. */
  static final String INTERRUPTED_PREFIX = "interrupted ";

  /** pgjdbc sends a Sync of its own after 255 statements. */
  private static final int LONG_ORDER_LINE_COUNT = 260;

  private static final int SHORT_ORDER_LINE_COUNT = 2;
  private static final int MAX_THINK_TIME_MILLIS = 400;
  private static final Duration MAX_INTERRUPT_DELAY = Duration.ofMillis(5);

  private final int nodeCount;
  private final Queue<Operation<RowBatch, Boolean>> orders = new ConcurrentLinkedQueue<>();

  OutcomeWorkload(int nodeCount) {
    this.nodeCount = nodeCount;
  }

  @Override
  public List<Table> getTables() {
    return List.of(
        new Table("promise_vouchers", "order_id bigint PRIMARY KEY", "BY (order_id)"),
        new Table(
            "promise_orders",
            """
            order_id bigint, line_number integer, voucher_id bigint NOT NULL, note text,
            PRIMARY KEY (order_id, line_number)""",
            "BY (order_id)"));
  }

  @Override
  public List<Client> getClients() {
    List<Client> clients = new ArrayList<>(List.of(this::sendInterruptedOrder));
    for (int nodeIndex = 0; nodeIndex < nodeCount; nodeIndex++) {
      int homeNodeIndex = nodeIndex;
      clients.add(session -> sendTerminalOrder(session, homeNodeIndex));
    }
    return clients;
  }

  @Override
  public Attempt checkHistory(ClientSession session, Findings findings)
      throws InterruptedException {
    return RowBatch.checkWrites(session, "promise_orders", "order_id", orders, findings);
  }

  private void sendTerminalOrder(ClientSession session, int homeNodeIndex)
      throws InterruptedException {
    Random random = session.getRandom();
    Thread.sleep(random.nextInt(MAX_THINK_TIME_MILLIS));
    session.selectNode(homeNodeIndex);
    long orderId = session.createId();
    boolean hasVoucher = random.nextInt(3) == 0;
    if (hasVoucher) {
      insertVoucher(session, orderId);
    }
    RowBatch order =
        new RowBatch(
            orderId, random.nextInt(20) == 0 ? LONG_ORDER_LINE_COUNT : SHORT_ORDER_LINE_COUNT);
    List<SqlCall> calls = new ArrayList<>();
    for (int lineNumber = 1; lineNumber < order.rowCount(); lineNumber++) {
      String suffix = lineNumber == 1 && random.nextInt(4) == 0 ? " RETURNING note" : "";
      calls.add(
          new SqlCall("INSERT INTO promise_orders VALUES (?, ?, 0)" + suffix, orderId, lineNumber));
    }
    calls.add(
        new SqlCall(
            "INSERT INTO promise_orders VALUES (?, 0, (SELECT order_id FROM promise_vouchers WHERE order_id = ?))",
            orderId,
            orderId));
    SqlCall commitQuery =
        new SqlCall("SELECT 1 FROM promise_orders WHERE order_id = ? AND line_number = 0", orderId);
    orders.add(session.runHedged("order, terminal client", order, calls, commitQuery));
    if (!hasVoucher) {
      insertVoucher(session, orderId);
    }
  }

  private static void insertVoucher(ClientSession session, long orderId)
      throws InterruptedException {
    session.runHedged(
        "voucher",
        orderId,
        List.of(new SqlCall("INSERT INTO promise_vouchers VALUES (?)", orderId)),
        new SqlCall("SELECT 1 FROM promise_vouchers WHERE order_id = ?", orderId));
  }

  private void sendInterruptedOrder(ClientSession session) throws InterruptedException {
    Random random = session.getRandom();
    Thread.sleep(random.nextInt(MAX_THINK_TIME_MILLIS));
    Operation<String, Long> pidRead =
        session.runImplicit(
            INTERRUPTED_PREFIX + "session", "", new SqlCall("SELECT pg_backend_pid()")::fetchLong);
    if (!pidRead.isCommitted()) {
      return;
    }
    String function = random.nextBoolean() ? "pg_cancel_backend" : "pg_terminate_backend";
    SqlCall interrupt = new SqlCall("SELECT " + function + "(?)", pidRead.getResponse().intValue());
    Duration delay = Duration.ofNanos(random.nextLong(MAX_INTERRUPT_DELAY.toNanos()));
    ClientSession operator = session.getNestedSession();
    operator.selectNode(pidRead.attempt().nodeIndex());
    RowBatch order = new RowBatch(session.createId(), 1);
    SqlCall insert = new SqlCall("INSERT INTO promise_orders VALUES (?, 0, 0)", order.batchId());
    try (ExecutorService thread = Executors.newVirtualThreadPerTaskExecutor()) {
      var _ =
          thread.submit(
              () -> {
                Thread.sleep(delay);
                return operator.runImplicit(function, "", interrupt::fetchRows);
              });
      orders.add(
          session.runImplicit(
              INTERRUPTED_PREFIX + "order",
              order,
              connection -> insert.fetchLong(connection) == 1));
    }
  }
}
