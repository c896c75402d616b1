package io.lepanto.cli.bench;

import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.load.CsvExporter;
import io.lepanto.workload.load.Progress;
import java.io.IOException;
import java.nio.file.Path;
import me.tongfei.progressbar.ProgressBar;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lepanto bench}: the reference workload and its data. */
@Command(
    name = "bench",
    description = "Run the reference workload or TPC-H, or export data.",
    subcommands = {
      DrawNightCommand.class,
      ScriptedNightCommand.class,
      CapacityCommand.class,
      TerminalsCommand.class,
      LoadCommand.class,
      TpchCommand.class,
      DataflowCommand.ExchangeCommand.class,
      DataflowCommand.SkewCommand.class,
      DataflowCommand.JoinsCommand.class,
      DataflowCommand.FiltersCommand.class
    })
public final class BenchCommand {
  @Command(name = "export-csv", description = "Write the rows that draw-night loads as CSV files.")
  void exportCsv(
      @Mixin DatasetOptions options,
      @Option(
              names = "--output-dir",
              required = true,
              paramLabel = "D",
              description = "Receives TABLE.csv for each table.")
          Path outputDirectory)
      throws IOException {
    Dataset dataset = options.createDataset();
    try (ProgressBar bar = Progress.startBar("Writing", dataset.getParameters().ticketCount())) {
      CsvExporter.exportTables(dataset, outputDirectory, bar::stepBy);
    }
  }
}
