package io.lepanto.cli.bench;

import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.DatasetParameters;
import picocli.CommandLine.Option;

/** The options that determine the generated rows. */
final class DatasetOptions {
  @Option(
      names = "--tickets",
      paramLabel = "T",
      description = "Tickets of history. Default: ${DEFAULT-VALUE}.")
  long ticketCount = 10_000_000;

  @Option(
      names = "--seed",
      paramLabel = "K",
      description = "Seed of all data. Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Option(
      names = "--hot-share",
      paramLabel = "X",
      description = "Share of tickets with the hot combination. Default: ${DEFAULT-VALUE}.")
  double hotShare = DatasetParameters.DEFAULT_HOT_SHARE;

  @Option(
      names = "--history-receipt-bytes",
      paramLabel = "B",
      description = "Receipt width in the history. Default: ${DEFAULT-VALUE}.")
  int historyReceiptBytes;

  Dataset createDataset() {
    return new Dataset(new DatasetParameters(ticketCount, seed, hotShare, historyReceiptBytes));
  }
}
