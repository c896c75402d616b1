package io.lepanto.workload.oracle;

import static io.lepanto.workload.data.Draws.CLOSING_DRAW;

import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.Part;
import io.lepanto.workload.data.PurchaseBatch;
import io.lepanto.workload.sales.Purchase;
import io.lepanto.workload.sql.Answer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The oracle for any scale. It regenerates the history from the seed, on all cores, and computes
 * the answers with plain arrays, in two steps:
 *
 * <ol>
 *   <li>The history is reduced to a {@link HistorySummary}. Any number of machines can each do that
 *       for a part, ahead of time, and the files serve every run on the same history.
 *   <li>One process merges the parts, adds a run's live purchases and scans the closing draw again.
 * </ol>
 */
public final class GeneratorOracle {
  private static final int BLOCKS_PER_TASK = 16;

  private final Dataset dataset;
  private final List<SummaryFile> summaryFiles;

  private GeneratorOracle(Dataset dataset, List<SummaryFile> summaryFiles) {
    this.dataset = dataset;
    this.summaryFiles = summaryFiles;
  }

  /** Returns an oracle that summarizes the whole history itself. */
  public static GeneratorOracle createOracle(Dataset dataset) {
    return new GeneratorOracle(dataset, List.of());
  }

  /**
   * Returns an oracle that uses the summary files in {@code directory}, if there are any.
   *
   * @throws IOException if a part is missing, repeated, damaged or for other data
   */
  public static GeneratorOracle openOracle(Dataset dataset, Path directory) throws IOException {
    return new GeneratorOracle(dataset, SummaryFile.findFiles(directory, dataset.getParameters()));
  }

  /** Summarizes a part of the history, and returns the file that it wrote in {@code directory}. */
  public static Path writeSummary(Dataset dataset, Part part, Path directory) throws IOException {
    HistorySummary summary = new HistorySummary(dataset);
    scanHistory(dataset, 1, part, summary::addBatch);
    return SummaryFile.writeFile(directory, dataset.getParameters(), part, summary);
  }

  public int getSummaryFileCount() {
    return summaryFiles.size();
  }

  /**
   * Returns the rows of the report's queries, {@code sealed_totals} and {@code prize_totals}.
   *
   * @param livePurchases the committed purchases for draw 40
   */
  public Map<String, List<List<String>>> computeAnswers(List<Purchase> livePurchases) {
    HistorySummary summary = new HistorySummary(dataset);
    if (summaryFiles.isEmpty()) {
      scanHistory(dataset, 1, Part.WHOLE, summary::addBatch);
    } else {
      summaryFiles.parallelStream().forEach(file -> mergeFile(file, summary));
    }
    scanLivePurchases(livePurchases, summary::addBatch);

    Map<String, QueryOracle> closingDrawQueries = summary.createClosingDrawQueries();
    List<QueryOracle> oracles = List.copyOf(closingDrawQueries.values());
    Consumer<PurchaseBatch> consumer = batch -> oracles.forEach(oracle -> oracle.addBatch(batch));
    scanHistory(dataset, CLOSING_DRAW, Part.WHOLE, consumer);
    scanLivePurchases(livePurchases, consumer);

    Map<String, QueryOracle> queries = new HashMap<>(summary.getQueries());
    queries.putAll(closingDrawQueries);
    return List.copyOf(queries.entrySet()).parallelStream()
        .collect(
            Collectors.toMap(
                Map.Entry::getKey, query -> Answer.formatRows(query.getValue().buildRows())));
  }

  private static void mergeFile(SummaryFile file, HistorySummary summary) {
    try {
      file.mergeInto(summary);
    } catch (IOException error) {
      throw new UncheckedIOException("cannot merge file " + file.path(), error);
    }
  }

  /** Scans an equal share of each draw from {@code firstDraw} on, because draws differ in cost. */
  private static void scanHistory(
      Dataset dataset, int firstDraw, Part part, Consumer<PurchaseBatch> consumer) {
    for (int drawId = firstDraw; drawId <= CLOSING_DRAW; drawId++) {
      dataset.getDrawBlocks(drawId).selectPart(part).splitRange(BLOCKS_PER_TASK).parallelStream()
          .forEach(range -> dataset.generateBlocks(range, consumer));
    }
  }

  private void scanLivePurchases(List<Purchase> purchases, Consumer<PurchaseBatch> consumer) {
    purchases.parallelStream().forEach(purchase -> consumer.accept(purchase.generateRows(dataset)));
  }
}
