package io.lepanto.cli.bench;

import io.lepanto.workload.sales.SalesOptions;
import picocli.CommandLine.Option;

/** The receipt width of the benchmarks that sell tickets. */
final class ReceiptOption {
  @Option(
      names = "--receipt-bytes",
      paramLabel = "B",
      description = "Receipt width of live tickets. Default: ${DEFAULT-VALUE}.")
  int byteCount = SalesOptions.FULL_RECEIPT_BYTES;
}
