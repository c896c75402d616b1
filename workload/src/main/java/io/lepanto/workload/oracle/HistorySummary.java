package io.lepanto.workload.oracle;

import static io.lepanto.workload.data.Draws.CLOSING_DRAW;

import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.GeneratedTable;
import io.lepanto.workload.data.PurchaseBatch;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The mergeable state of the oracle, for any subset of the purchases of draws 1 to 40. Its memory
 * grows with the players and with one draw. Thread-safe.
 */
final class HistorySummary {
  private final Dataset dataset;
  private final Map<String, MergeableOracle> queries = new LinkedHashMap<>();
  private final CombinationCounts previousDrawCounts;
  private final CombinationCounts closingDrawCounts;

  HistorySummary(Dataset dataset) {
    this.dataset = dataset;
    previousDrawCounts = new CombinationCounts(dataset.getDraws(), CLOSING_DRAW - 1);
    closingDrawCounts = new CombinationCounts(dataset.getDraws(), CLOSING_DRAW);
    queries.put("sealed_totals", new CombinationOracles.SealedTotals());
    queries.put("history_tickets", new HistoryChecksum(GeneratedTable.TICKETS));
    queries.put("history_purchases", new HistoryChecksum(GeneratedTable.PURCHASES));
    queries.put("prize_totals", new WinnerOracles.PrizeTotals(dataset));
    queries.put("prize_tiers", new WinnerOracles.PrizeTiers(dataset));
    queries.put("retailer_sales", new PurchaseOracles.RetailerSales(dataset.getRetailers()));
    queries.put("watched_purchases", new PurchaseOracles.WatchedPurchases(dataset));
    queries.put("returning_players", new PurchaseOracles.ReturningPlayers(dataset.getPlayers()));
    queries.put("frequent_winners", new WinnerOracles.FrequentWinners(dataset));
    queries.put("top_spenders", new PurchaseOracles.TopSpenders(dataset.getPlayers()));
  }

  void addBatch(PurchaseBatch batch) {
    previousDrawCounts.addBatch(batch);
    closingDrawCounts.addBatch(batch);
    queries.values().forEach(query -> query.addBatch(batch));
  }

  /** Returns the whole state, in the order of a summary file. */
  List<Aggregate> getAggregates() {
    List<Aggregate> aggregates =
        new ArrayList<>(List.of(previousDrawCounts.counts(), closingDrawCounts.counts()));
    queries.values().forEach(query -> aggregates.addAll(query.getAggregates()));
    return aggregates;
  }

  /** Returns the oracles that need no input beyond this summary, by query name. */
  Map<String, MergeableOracle> getQueries() {
    return queries;
  }

  /**
   * Returns the other oracles, which need a scan of the closing draw. Most depend on the counts of
   * the combinations, so this summary must be complete.
   */
  Map<String, QueryOracle> createClosingDrawQueries() {
    return Map.of(
        "top_winners",
        new WinnerOracles.TopWinners(dataset),
        "replayed_winning_combinations",
        new CombinationOracles.ReplayedWinningCombinations(dataset.getDraws(), closingDrawCounts),
        "popular_combinations",
        new CombinationOracles.PopularCombinations(dataset.getPlayers(), closingDrawCounts),
        "repeated_combinations",
        new CombinationOracles.RepeatedCombinations(previousDrawCounts));
  }
}
