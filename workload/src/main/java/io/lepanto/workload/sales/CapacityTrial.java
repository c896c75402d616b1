package io.lepanto.workload.sales;

import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.load.Loader;
import io.lepanto.workload.sales.Ledger.Sale;
import io.lepanto.workload.sql.ServerDatabase;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The figures of sales at one offered rate, through a pool of connections and on fresh tables.
 *
 * @param cpuMicros the servers' CPU time for each answered purchase, or 0 if it is unknown
 * @param refusedRate the purchases refused each second, which the other figures leave out
 */
public record CapacityTrial(
    int offeredRate,
    double achievedRate,
    double p50Millis,
    double p99Millis,
    double maxMillis,
    double cpuMicros,
    double refusedRate,
    double refusalP99Millis) {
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
    Loader.loadDataset(database, dataset);
    PooledSales pool = new PooledSales(database.logInAsTerminal(), dataset, options);
    FutureTask<Duration> cpuMeter =
        new FutureTask<>(
            () -> {
              Duration startTime = serverCpuTime.get();
              // A server process may end with its connection, so this precedes the last purchase.
              Thread.sleep(duration.multipliedBy(9).dividedBy(10));
              return serverCpuTime.get().minus(startTime).multipliedBy(10).dividedBy(9);
            });
    List<Sale> sales = pool.sellTickets(duration, () -> Thread.startVirtualThread(cpuMeter));
    SalesTables.checkTotals(database, dataset, sales);

    long durationMicros = TimeUnit.MICROSECONDS.convert(duration);
    long endMicros = pool.getEndMicros();
    SalesFigures figures = measureSales(sales, false, endMicros - durationMicros, endMicros);
    SalesFigures refusals = measureSales(sales, true, endMicros - durationMicros, endMicros);
    try {
      return new CapacityTrial(
          options.rate(),
          1e6 * figures.answeredCount() / durationMicros,
          figures.getLatencyMillis(50),
          figures.getLatencyMillis(99),
          figures.getLatencyMillis(100),
          cpuMeter.get().toNanos() / 1e3 / Math.max(1, figures.answeredCount()),
          1e6 * refusals.scheduledCount() / durationMicros,
          refusals.getLatencyMillis(99));
    } catch (ExecutionException error) {
      throw new IllegalStateException("the servers' CPU time could not be read", error);
    }
  }

  /** Returns whether the offered rate was achieved with a p99 below {@code limitMillis}. */
  public boolean isSustained(double limitMillis) {
    return p99Millis < limitMillis
        && refusedRate == 0
        && achievedRate >= MIN_ACHIEVED_SHARE * offeredRate;
  }

  private static SalesFigures measureSales(
      List<Sale> sales, boolean isFailure, long startMicros, long endMicros) {
    List<Sale> selected =
        sales.stream().filter(sale -> sale.result().isFailure() == isFailure).toList();
    return SalesFigures.measureInterval(
        List.of(new Ledger(selected, List.of(), 0, List.of())), startMicros, endMicros);
  }
}
