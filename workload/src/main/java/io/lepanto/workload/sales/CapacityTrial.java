package io.lepanto.workload.sales;

import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.Part;
import io.lepanto.workload.data.PurchaseBatch;
import io.lepanto.workload.data.PurchaseIds;
import io.lepanto.workload.load.LoadOptions;
import io.lepanto.workload.load.Loader;
import io.lepanto.workload.sales.Ledger.Sale;
import io.lepanto.workload.sql.Database;
import io.lepanto.workload.sql.ServerDatabase;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The figures of sales at one offered rate, through a pool of connections and on fresh tables.
 *
 * @param cpuMicros the servers' CPU time for each answered purchase, or 0 if it is unknown
 */
public record CapacityTrial(
    int offeredRate,
    double achievedRate,
    double p50Millis,
    double p99Millis,
    double maxMillis,
    double cpuMicros) {
  private static final double MIN_ACHIEVED_SHARE = 0.98;

  /**
   * Loads the tables again, sells for {@code duration} after the warm-up, and checks that the
   * tables hold the totals of the acknowledged purchases.
   *
   * @param serverCpuTime returns the CPU time that all server processes have used so far
   */
  public static CapacityTrial runTrial(
      ServerDatabase database,
      Dataset dataset,
      SalesOptions options,
      Duration duration,
      Supplier<Duration> serverCpuTime)
      throws SQLException, InterruptedException {
    Loader loader = new Loader(database, dataset, LoadOptions.DEFAULT);
    loader.createTables();
    loader.loadHistory(Part.WHOLE, _ -> {});
    loader.prepareTables();

    PooledSales pool = new PooledSales(database, dataset, options);
    FutureTask<Duration> cpuMeter =
        new FutureTask<>(
            () -> {
              Duration startTime = serverCpuTime.get();
              // A server process may end with its connection, so this precedes the last purchase.
              Thread.sleep(duration.multipliedBy(9).dividedBy(10));
              return serverCpuTime.get().minus(startTime).multipliedBy(10).dividedBy(9);
            });
    List<Sale> sales = pool.sellTickets(duration, () -> Thread.startVirtualThread(cpuMeter));
    checkTotals(database, dataset, sales);

    long durationMicros = TimeUnit.MICROSECONDS.convert(duration);
    SalesFigures figures =
        SalesFigures.measureInterval(
            List.of(new Ledger(sales, List.of(), 0, List.of())),
            pool.getEndMicros() - durationMicros,
            pool.getEndMicros());
    try {
      return new CapacityTrial(
          options.rate(),
          1e6 * figures.answeredCount() / durationMicros,
          figures.getLatencyMillis(50),
          figures.getLatencyMillis(99),
          figures.getLatencyMillis(100),
          cpuMeter.get().toNanos() / 1e3 / Math.max(1, figures.answeredCount()));
    } catch (ExecutionException error) {
      throw new IllegalStateException("the servers' CPU time could not be read", error);
    }
  }

  /** Returns whether the offered rate was achieved with a p99 below {@code limitMillis}. */
  public boolean isSustained(double limitMillis) {
    return p99Millis < limitMillis && achievedRate >= MIN_ACHIEVED_SHARE * offeredRate;
  }

  private static void checkTotals(ServerDatabase database, Dataset dataset, List<Sale> sales)
      throws SQLException, InterruptedException {
    long purchaseCount = 0;
    long ticketCount = 0;
    long amountCents = 0;
    for (Sale sale : sales) {
      if (sale.result() == Result.COMMITTED) {
        PurchaseBatch rows = sale.purchase().generateRows(dataset);
        purchaseCount++;
        ticketCount += rows.getTicketCount();
        amountCents += rows.getAmountCents(0);
      }
    }
    List<Object> expected = List.of(purchaseCount, ticketCount, amountCents);
    try (Database.Session session = database.openSession(0)) {
      List<Object> actual =
          session
              .runQuery("live_totals", Map.of("first_id", PurchaseIds.FIRST_LIVE_ID))
              .rows()
              .getFirst();
      if (!actual.equals(expected)) {
        throw new SQLException(
            "the purchases, tickets and cents acknowledged are %s, but the tables hold %s"
                .formatted(expected, actual));
      }
    }
  }
}
