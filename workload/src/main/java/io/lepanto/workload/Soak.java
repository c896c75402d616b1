package io.lepanto.workload;

import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.Draws;
import io.lepanto.workload.data.Part;
import io.lepanto.workload.data.PurchaseIds;
import io.lepanto.workload.data.Timestamps;
import io.lepanto.workload.sales.Ledger;
import io.lepanto.workload.sales.Result;
import io.lepanto.workload.sales.Sales;
import io.lepanto.workload.sales.SalesFigures;
import io.lepanto.workload.sql.Answer;
import io.lepanto.workload.sql.Database;
import io.lepanto.workload.sql.ServerDatabase;
import io.lepanto.workload.sql.WorkloadSql;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.SQLException;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;

/**
 * Sells and repeats the report for a long time after a verified draw night, and prints a line for
 * each interval, which shows whether anything grows. It keeps only totals of the sales, so its own
 * memory stays flat too.
 */
public final class Soak {
  private static final Duration REPORT_PAUSE = Duration.ofSeconds(10);
  private static final double MEGABYTE = 1e6;
  private static final String HEADER =
      "second   rate  p50_ms  p99_ms  max_ms  >200ms failed reports report_s  cpu_us heap_mb memtable_mb log_mb segments data_mb";

  /** Reads the nodes' metrics. */
  @FunctionalInterface
  public interface MetricSource {
    /** Returns the sum of each metric over all nodes and labels, by name. */
    Map<String, Double> sumMetrics() throws IOException;
  }

  private final ServerDatabase database;
  private final Dataset dataset;
  private final RunPlan plan;
  private final MetricSource metrics;
  private final PrintWriter output;
  private final Queue<Double> reportSeconds = new ConcurrentLinkedQueue<>();
  private final CountDownLatch end = new CountDownLatch(1);
  private long committedCount;
  private long failedCount;
  private double lastCpuSeconds;

  public Soak(
      ServerDatabase database,
      Dataset dataset,
      RunPlan plan,
      MetricSource metrics,
      PrintWriter output) {
    this.database = database;
    this.dataset = dataset;
    this.plan = plan;
    this.metrics = metrics;
    this.output = output;
  }

  /**
   * Returns whether no purchase failed, the table gained exactly the acknowledged purchases, and
   * every report equalled that of {@code night}.
   */
  public boolean runSoak(NightRecord night, Duration duration, Duration interval)
      throws IOException, SQLException, InterruptedException {
    long initialCount = countPurchases();
    FutureTask<Integer> reports = new FutureTask<>(() -> repeatReport(night.answers()));
    try (Sales sales = Sales.startSales(database, dataset, plan.sales(), Part.WHOLE)) {
      Thread.sleep(plan.sales().warmUp());
      addTotals(sales.takeLedger());
      Thread.ofPlatform().name("reports").daemon().start(reports);
      printIntervals(sales, duration, interval);
      addTotals(sales.stopSales());
    } finally {
      end.countDown();
    }
    int wrongAnswerCount;
    try {
      wrongAnswerCount = reports.get();
    } catch (ExecutionException error) {
      throw new SQLException("a report failed: " + error.getMessage(), error);
    }
    long storedCount = countPurchases() - initialCount;
    output.printf(
        Locale.ROOT,
        "Soak: %,d purchases acknowledged, %,d stored, %,d failed; %d wrong answers%n",
        committedCount,
        storedCount,
        failedCount,
        wrongAnswerCount);
    output.flush();
    return failedCount == 0 && wrongAnswerCount == 0 && storedCount == committedCount;
  }

  private void printIntervals(Sales sales, Duration duration, Duration interval)
      throws IOException, SQLException, InterruptedException {
    output.println(HEADER);
    lastCpuSeconds = metrics.sumMetrics().getOrDefault("lepanto_cpu_seconds_total", 0.0);
    long intervalMicros = TimeUnit.MICROSECONDS.convert(interval);
    long firstMicros = Timestamps.getCurrentMicros();
    long startMicros = firstMicros;
    for (long number = 1;
        number <= Math.ceilDiv(duration.toNanos(), interval.toNanos());
        number++) {
      TimeUnit.MICROSECONDS.sleep(
          firstMicros + number * intervalMicros - Timestamps.getCurrentMicros());
      long endMicros = Timestamps.getCurrentMicros();
      printInterval(
          number * interval.toSeconds(),
          sales.takeLedger(),
          RunResult.computeSeconds(startMicros, endMicros));
      startMicros = endMicros;
    }
  }

  private void printInterval(long endSecond, Ledger ledger, double seconds) throws IOException {
    long failedBefore = failedCount;
    addTotals(ledger);
    SalesFigures figures = SalesFigures.measureInterval(List.of(ledger), 0, Long.MAX_VALUE);
    DoubleSummaryStatistics reportTimes = new DoubleSummaryStatistics();
    for (Double time = reportSeconds.poll(); time != null; time = reportSeconds.poll()) {
      reportTimes.accept(time);
    }
    Map<String, Double> sums = metrics.sumMetrics();
    ToDoubleFunction<String> metric = name -> sums.getOrDefault("lepanto_" + name, Double.NaN);
    double cpuSeconds = metric.applyAsDouble("cpu_seconds_total");
    output.printf(
        Locale.ROOT,
        "%6d %6.0f %7.1f %7.1f %7.1f %7d %6d %7d %8.2f %7.0f %7.0f %11.0f %6.0f %8.0f %7.0f%n",
        endSecond,
        figures.answeredCount() / seconds,
        figures.getLatencyMillis(50),
        figures.getLatencyMillis(99),
        figures.getLatencyMillis(100),
        figures.slowCount(),
        failedCount - failedBefore,
        reportTimes.getCount(),
        reportTimes.getAverage(),
        1e6 * (cpuSeconds - lastCpuSeconds) / Math.max(1, figures.answeredCount()),
        metric.applyAsDouble("heap_retained_bytes") / MEGABYTE,
        metric.applyAsDouble("store_unflushed_bytes") / MEGABYTE,
        metric.applyAsDouble("replica_log_bytes") / MEGABYTE,
        metric.applyAsDouble("store_segments"),
        metric.applyAsDouble("store_file_bytes") / MEGABYTE);
    output.flush();
    lastCpuSeconds = cpuSeconds;
  }

  private void addTotals(Ledger ledger) {
    failedCount += ledger.droppedPurchaseCount();
    for (Ledger.Sale sale : ledger.sales()) {
      committedCount += sale.result() == Result.COMMITTED ? 1 : 0;
      failedCount += sale.result().isFailure() ? 1 : 0;
    }
    ledger.errors().forEach(error -> output.println("  error: " + error));
  }

  /** Returns the number of answers that differed from {@code expectedAnswers}. */
  private int repeatReport(Map<String, Answer> expectedAnswers)
      throws SQLException, InterruptedException {
    int wrongAnswerCount = 0;
    int nodeIndex = plan.gatewayNode();
    do {
      long startMicros = Timestamps.getCurrentMicros();
      try (Database.ReportSession report = database.openReportSession(nodeIndex)) {
        for (String name : WorkloadSql.getReportQueries().keySet()) {
          Answer answer = report.runQuery(name, Map.of("draw", Draws.CLOSING_DRAW)).formatAnswer();
          wrongAnswerCount += answer.equals(expectedAnswers.get(name)) ? 0 : 1;
        }
      }
      reportSeconds.add(RunResult.computeSeconds(startMicros, Timestamps.getCurrentMicros()));
      nodeIndex = (nodeIndex + 1) % database.getNodeCount();
    } while (!end.await(REPORT_PAUSE.toSeconds(), TimeUnit.SECONDS));
    return wrongAnswerCount;
  }

  private long countPurchases() throws SQLException, InterruptedException {
    try (Database.Session session = database.openSession(plan.gatewayNode())) {
      return (Long)
          session
              .runQuery("live_totals", Map.of("first_id", PurchaseIds.FIRST_LIVE_ID))
              .rows()
              .getFirst()
              .getFirst();
    }
  }
}
