package io.lepanto.workload.sales;

import io.lepanto.client.RetryPolicy;
import io.lepanto.workload.data.DatasetParameters;
import io.lepanto.workload.data.PurchaseIds;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The load of the terminals. The rate and the terminal count are totals over all parts.
 *
 * @param rate purchases per second; 0 means no sales
 * @param receiptBytes the width of a live ticket's receipt; 0 stores NULL
 * @param warmUp the time from the first sale to the close; the rate ramps up over its first half
 * @param hasKeyAffinity whether a terminal chooses purchase ids that its own gateway stores
 */
public record SalesOptions(
    int rate,
    int terminalCount,
    int receiptBytes,
    Duration warmUp,
    RetryPolicy retryPolicy,
    boolean hasKeyAffinity) {
  public static final int FULL_RECEIPT_BYTES = 2000;

  private static final int MAX_RATE = 10_000_000;

  public SalesOptions {
    DatasetParameters.checkRange("rate", rate, 0, MAX_RATE);
    DatasetParameters.checkRange("terminals", terminalCount, 1, PurchaseIds.MAX_TERMINAL_ID);
    DatasetParameters.checkRange(
        "receipt-bytes", receiptBytes, 0, DatasetParameters.MAX_RECEIPT_BYTES);
    DatasetParameters.checkRange("warm-up-seconds", warmUp.toSeconds(), 0, Integer.MAX_VALUE);
  }

  /** Creates options without key affinity, so that every gateway writes to every fragment. */
  public SalesOptions(
      int rate, int terminalCount, int receiptBytes, Duration warmUp, RetryPolicy retryPolicy) {
    this(rate, terminalCount, receiptBytes, warmUp, retryPolicy, false);
  }

  /** Returns the time from the first sale to the full rate. */
  public long getRampMicros() {
    return TimeUnit.MICROSECONDS.convert(warmUp) / 2;
  }
}
