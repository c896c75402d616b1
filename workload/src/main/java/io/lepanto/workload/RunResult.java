package io.lepanto.workload;

import io.lepanto.workload.check.CheckResult;
import io.lepanto.workload.sales.Ledger;
import io.lepanto.workload.sales.Result;
import io.lepanto.workload.sales.SalesFigures;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The observations of a verified run, and the figures that follow from them.
 *
 * @param settings the parameters that belong beside every figure, by JSON key
 */
public record RunResult(
    Map<String, Object> settings,
    int offeredRate,
    NightRecord night,
    List<Ledger> ledgers,
    List<CheckResult> checks) {
  private static final double MIN_ANSWERED_SHARE = 0.98;
  private static final int MAX_STANDARD_DEVIATIONS = 6;
  private static final long RATE_SAMPLE_PURCHASES = 20_000;
  private static final long MIN_RATE_INTERVAL_SECONDS = 2;
  private static final long MAX_RATE_INTERVAL_SECONDS = 10;

  /**
   * Returns the end of the interval over which the rate is measured: the report's end, or later if
   * that would leave too few Poisson arrivals to count.
   */
  static long computeRateEndMicros(NightRecord night, int offeredRate) {
    long minSeconds =
        Math.clamp(
            RATE_SAMPLE_PURCHASES / Math.max(1, offeredRate),
            MIN_RATE_INTERVAL_SECONDS,
            MAX_RATE_INTERVAL_SECONDS);
    return Math.max(
        night.reportedMicros(), night.closeMicros() + TimeUnit.SECONDS.toMicros(minSeconds));
  }

  static double computeSeconds(long startMicros, long endMicros) {
    return (endMicros - startMicros) / 1e6;
  }

  /** Whether every answer was exact and the tables match the ledgers. */
  public boolean isVerified() {
    return checks.stream().allMatch(CheckResult::isPassed);
  }

  /** Whether the run is verified and every purchase and claim got an expected answer. */
  public boolean isSuccessful() {
    return isVerified() && countFailedPurchases() == 0 && countFailedClaims() == 0;
  }

  /** Returns the contents of the JSON file, by key. */
  public Map<String, Object> computeFigures() {
    long rateEndMicros = computeRateEndMicros(night, offeredRate);
    SalesFigures rate = SalesFigures.measureInterval(ledgers, night.closeMicros(), rateEndMicros);
    SalesFigures latency =
        SalesFigures.measureInterval(ledgers, night.closeMicros(), night.reportedMicros());
    SalesFigures allSales =
        SalesFigures.measureInterval(ledgers, night.fullRateMicros(), Long.MAX_VALUE);
    boolean isRateHeld =
        rate.answeredCount() >= MIN_ANSWERED_SHARE * rate.scheduledCount()
            && (offeredRate == 0 || rate.answeredCount() > 0)
            && rate.scheduledCount() >= computeMinScheduledCount(rateEndMicros)
            && countFailedPurchases() == 0;
    Map<String, Object> figures = new LinkedHashMap<>(settings);
    figures.put("verified", isVerified());
    figures.put("rate_held", isRateHeld);
    figures.put("run_counts", isSuccessful() && isRateHeld && allSales.slowCount() == 0);
    figures.put("seal_seconds", computeSeconds(night.closeMicros(), night.sealedMicros()));
    figures.put("settlement_seconds", computeSeconds(night.sealedMicros(), night.settledMicros()));
    figures.put("report_seconds", computeSeconds(night.settledMicros(), night.reportedMicros()));
    figures.put("result_seconds", computeSeconds(night.sealedMicros(), night.reportedMicros()));
    figures.put("query_seconds", night.querySeconds());
    if (!night.repeatSeconds().isEmpty()) {
      double totalSeconds = night.repeatSeconds().stream().mapToDouble(Double::doubleValue).sum();
      SalesFigures sales =
          SalesFigures.measureInterval(
              ledgers,
              night.reportedMicros(),
              night.reportedMicros() + (long) (totalSeconds * 1e6));
      figures.put("repeat_report_seconds", night.repeatSeconds());
      if (offeredRate > 0) {
        figures.put("repeat_purchase_p99_ms", sales.getLatencyMillis(99));
        figures.put("repeat_purchase_max_ms", sales.getLatencyMillis(100));
      }
    }
    figures.put("report_resumes", night.resumeCount());
    figures.put("offered_rate", offeredRate);
    figures.put(
        "achieved_rate", rate.answeredCount() / computeSeconds(night.closeMicros(), rateEndMicros));
    figures.put("measured_purchases", latency.latencyMicros().getTotalCount());
    figures.put("purchase_p50_ms", latency.getLatencyMillis(50));
    figures.put("purchase_p99_ms", latency.getLatencyMillis(99));
    figures.put("purchase_p999_ms", latency.getLatencyMillis(99.9));
    figures.put("purchase_max_ms", latency.getLatencyMillis(100));
    figures.put("purchases_over_200_ms", latency.slowCount());
    figures.put(
        "sales_p99_before_close_ms",
        SalesFigures.measureInterval(ledgers, night.fullRateMicros(), night.closeMicros())
            .getLatencyMillis(99));
    figures.put("sales_max_ms", allSales.getLatencyMillis(100));
    figures.put("sales_over_200_ms", allSales.slowCount());
    figures.put("generator_lateness_p99_ms", allSales.getLatenessMillis(99));
    figures.put("generator_lateness_max_ms", allSales.getLatenessMillis(100));
    figures.put("failed_purchases", countFailedPurchases());
    figures.put("failed_claims", countFailedClaims());
    figures.put("retried_purchases", streamSales().filter(sale -> sale.attemptCount() > 1).count());
    figures.put("purchase_results", countResults(streamSales().map(Ledger.Sale::result)));
    figures.put("claim_results", countResults(streamClaimResults()));
    NightRecord.Rejoin rejoin = night.rejoin();
    if (rejoin != null) {
      SalesFigures afterReport =
          SalesFigures.measureInterval(ledgers, night.reportedMicros(), rejoin.endMicros());
      figures.put("fault", rejoin.fault());
      figures.put("rejoin_seconds", computeSeconds(rejoin.startMicros(), rejoin.endMicros()));
      figures.put("rejoin_purchase_max_ms", afterReport.getLatencyMillis(100));
      figures.put("rejoin_purchases_over_200_ms", afterReport.slowCount());
    }
    NightRecord.BulkLoad load = night.bulkLoad();
    if (load != null) {
      SalesFigures sales =
          SalesFigures.measureInterval(ledgers, load.startMicros(), load.endMicros());
      figures.put("bulk_load_tickets", load.ticketCount());
      figures.put("bulk_load_seconds", computeSeconds(load.startMicros(), load.loadedMicros()));
      figures.put("bulk_load_purchase_p99_ms", sales.getLatencyMillis(99));
      figures.put("bulk_load_purchase_max_ms", sales.getLatencyMillis(100));
    }
    figures.put("errors", getErrors());
    figures.put("checks", checks);
    return figures;
  }

  List<String> getErrors() {
    return ledgers.stream().flatMap(ledger -> ledger.errors().stream()).distinct().toList();
  }

  /** Fewer arrivals mean that a process stopped selling early, rather than chance. */
  private double computeMinScheduledCount(long rateEndMicros) {
    double expectedCount = offeredRate * computeSeconds(night.closeMicros(), rateEndMicros);
    return MIN_ANSWERED_SHARE * expectedCount - MAX_STANDARD_DEVIATIONS * Math.sqrt(expectedCount);
  }

  private long countFailedPurchases() {
    return streamSales().filter(sale -> sale.result().isFailure()).count()
        + ledgers.stream().mapToLong(Ledger::droppedPurchaseCount).sum();
  }

  private long countFailedClaims() {
    return streamClaimResults().filter(Result::isFailure).count();
  }

  private Stream<Ledger.Sale> streamSales() {
    return ledgers.stream().flatMap(ledger -> ledger.sales().stream());
  }

  private Stream<Result> streamClaimResults() {
    return ledgers.stream().flatMap(ledger -> ledger.claims().stream()).map(Ledger.Claim::result);
  }

  private static Map<String, Long> countResults(Stream<Result> results) {
    return results.collect(
        Collectors.groupingBy(
            result -> result.name().toLowerCase(Locale.ROOT), TreeMap::new, Collectors.counting()));
  }
}
