package io.lepanto.workload.oracle;

import static io.lepanto.workload.data.Draws.CLOSING_DRAW;

import io.lepanto.workload.data.BlockRange;
import io.lepanto.workload.data.Combinations;
import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.PurchaseBatch;
import io.lepanto.workload.sales.Purchase;
import io.lepanto.workload.sql.Answer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The oracle for any scale. It regenerates the history from the seed on all cores and computes the
 * answers with plain arrays. Its memory grows with the players and with one draw, not the history.
 */
public final class GeneratorOracle {
  private static final int BLOCKS_PER_TASK = 16;

  private final Dataset dataset;
  private final List<Purchase> livePurchases;

  private GeneratorOracle(Dataset dataset, List<Purchase> livePurchases) {
    this.dataset = dataset;
    this.livePurchases = livePurchases;
  }

  /**
   * Returns the rows of the report's queries, {@code sealed_totals} and {@code prize_totals}.
   *
   * @param livePurchases the committed purchases for draw 40
   */
  public static Map<String, List<List<String>>> computeAnswers(
      Dataset dataset, List<Purchase> livePurchases) {
    GeneratorOracle oracle = new GeneratorOracle(dataset, livePurchases);
    Map<String, QueryOracle> queries = oracle.createQueries();
    List<QueryOracle> consumers = List.copyOf(queries.values());
    oracle.scanBatches(
        dataset.getAllBlocks(), batch -> consumers.forEach(query -> query.addBatch(batch)));
    Map<String, List<List<String>>> answers = new LinkedHashMap<>();
    queries.forEach((name, query) -> answers.put(name, Answer.formatRows(query.buildRows())));
    return answers;
  }

  private Map<String, QueryOracle> createQueries() {
    WatchList watchList = new WatchList(dataset.getPlayers());
    Counters closingDrawCounts = countCombinations(CLOSING_DRAW);
    Map<String, QueryOracle> queries = new LinkedHashMap<>();
    queries.put("sealed_totals", new CombinationOracles.SealedTotals());
    queries.put("prize_totals", new WinnerOracles.PrizeTotals(dataset));
    queries.put("prize_tiers", new WinnerOracles.PrizeTiers(dataset));
    queries.put("top_winners", new WinnerOracles.TopWinners(dataset, watchList));
    queries.put("retailer_sales", new PurchaseOracles.RetailerSales(dataset.getRetailers()));
    queries.put(
        "watched_purchases",
        new PurchaseOracles.WatchedPurchases(dataset.getRetailers(), watchList));
    queries.put(
        "replayed_winning_combinations",
        new CombinationOracles.ReplayedWinningCombinations(dataset.getDraws(), closingDrawCounts));
    queries.put(
        "returning_players", new PurchaseOracles.ReturningPlayers(dataset.getPlayers(), watchList));
    queries.put(
        "popular_combinations", new CombinationOracles.PopularCombinations(closingDrawCounts));
    queries.put(
        "repeated_combinations",
        new CombinationOracles.RepeatedCombinations(countCombinations(CLOSING_DRAW - 1)));
    queries.put("frequent_winners", new WinnerOracles.FrequentWinners(dataset));
    queries.put("top_spenders", new PurchaseOracles.TopSpenders(dataset.getPlayers()));
    return queries;
  }

  private Counters countCombinations(int drawId) {
    Counters counts = new Counters(Combinations.COMBINATION_COUNT);
    scanBatches(
        dataset.getDrawBlocks(drawId),
        batch -> {
          for (int ticket = 0; ticket < batch.getTicketCount(); ticket++) {
            counts.addValue(Combinations.computeIndex(batch.getNumbers(ticket)), 1);
          }
        });
    return counts;
  }

  /** Scans {@code blocks}, and also the live purchases if they end with the closing draw. */
  private void scanBatches(BlockRange blocks, Consumer<PurchaseBatch> consumer) {
    blocks.splitRange(BLOCKS_PER_TASK).parallelStream()
        .forEach(range -> dataset.generateBlocks(range, consumer));
    if (blocks.end() == dataset.getAllBlocks().end()) {
      livePurchases.parallelStream()
          .forEach(purchase -> consumer.accept(purchase.generateRows(dataset)));
    }
  }
}
