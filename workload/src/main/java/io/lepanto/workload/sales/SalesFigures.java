package io.lepanto.workload.sales;

import io.lepanto.workload.sales.Ledger.Sale;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/**
 * The rate and latency of the purchases in an interval, merged over the ledgers of all processes. A
 * purchase counts toward the latency if any moment between its scheduled time and its answer is in
 * the interval, so a stall that outlasts the interval is included.
 *
 * @param latencyMicros the merged histogram
 * @param latenessMicros the load generator's own share of those latencies
 * @param slowCount the purchases that took more than 200 ms
 * @param scheduledCount the purchases that were scheduled in the interval
 * @param answeredCount the purchases that got an expected answer in the interval
 */
public record SalesFigures(
    Histogram latencyMicros,
    Histogram latenessMicros,
    long slowCount,
    long scheduledCount,
    long answeredCount) {
  private static final long LATENCY_LIMIT_MICROS = TimeUnit.MILLISECONDS.toMicros(200);
  private static final int SIGNIFICANT_DIGITS = 3;

  public static SalesFigures measureInterval(
      List<Ledger> ledgers, long startMicros, long endMicros) {
    Histogram histogram = new Histogram(SIGNIFICANT_DIGITS);
    Histogram lateness = new Histogram(SIGNIFICANT_DIGITS);
    long slowCount = 0;
    long scheduledCount = 0;
    long answeredCount = 0;
    for (Ledger ledger : ledgers) {
      for (Sale sale : ledger.sales()) {
        if (sale.answeredMicros() >= startMicros && sale.scheduledMicros() <= endMicros) {
          histogram.recordValue(sale.getLatencyMicros());
          lateness.recordValue(sale.latenessMicros());
          slowCount += sale.getLatencyMicros() > LATENCY_LIMIT_MICROS ? 1 : 0;
          scheduledCount += sale.scheduledMicros() >= startMicros ? 1 : 0;
          answeredCount += sale.answeredMicros() <= endMicros && !sale.result().isFailure() ? 1 : 0;
        }
      }
    }
    return new SalesFigures(histogram, lateness, slowCount, scheduledCount, answeredCount);
  }

  /** Returns the latency at {@code percentile}, or 0 if there was no purchase. */
  public double getLatencyMillis(double percentile) {
    return latencyMicros.getValueAtPercentile(percentile) / 1000.0;
  }

  public double getLatenessMillis(double percentile) {
    return latenessMicros.getValueAtPercentile(percentile) / 1000.0;
  }
}
