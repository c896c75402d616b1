package io.lepanto.workload.oracle;

import static io.lepanto.workload.data.Draws.CLOSING_DRAW;
import static io.lepanto.workload.data.Retailers.CHAIN_COUNT;
import static io.lepanto.workload.data.Retailers.REGION_COUNT;

import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.Players;
import io.lepanto.workload.data.PurchaseBatch;
import io.lepanto.workload.data.Retailers;
import java.util.List;

/** The oracles of the queries that read purchases but no tickets. */
final class PurchaseOracles {
  private PurchaseOracles() {}

  /** The purchase count, amount and distinct players of groups that have two key columns. */
  abstract static class GroupedSales implements MergeableOracle {
    private final Counters purchaseCounts;
    private final Counters amounts;
    private final PlayerLists players;

    GroupedSales(int groupCount) {
      purchaseCounts = new Counters(groupCount);
      amounts = new Counters(groupCount);
      players = new PlayerLists(groupCount);
    }

    abstract String formatFirstKey(int group);

    abstract String formatSecondKey(int group);

    final void addPurchase(int group, PurchaseBatch batch, int purchase) {
      purchaseCounts.addValue(group, 1);
      amounts.addValue(group, batch.getAmountCents(purchase));
      players.addPlayer(group, batch.getPlayerId(purchase));
    }

    @Override
    public final List<Aggregate> getAggregates() {
      return List.of(purchaseCounts, amounts, players);
    }

    @Override
    public final List<List<Object>> buildRows() {
      return purchaseCounts.streamNonZeroGroups().parallel().mapToObj(this::buildRow).toList();
    }

    private List<Object> buildRow(int group) {
      return List.of(
          formatFirstKey(group),
          formatSecondKey(group),
          purchaseCounts.getValue(group),
          amounts.getValue(group),
          players.countDistinctPlayers(group));
    }
  }

  static final class RetailerSales extends GroupedSales {
    private final Retailers retailers;

    RetailerSales(Retailers retailers) {
      super(REGION_COUNT * CHAIN_COUNT);
      this.retailers = retailers;
    }

    @Override
    public void addBatch(PurchaseBatch batch) {
      if (batch.getDrawId() != CLOSING_DRAW) {
        return;
      }
      for (int purchase = 0; purchase < batch.getPurchaseCount(); purchase++) {
        int retailerId = batch.getRetailerId(purchase);
        int group =
            retailers.getRegionIndex(retailerId) * CHAIN_COUNT
                + retailers.getChainIndex(retailerId);
        addPurchase(group, batch, purchase);
      }
    }

    @Override
    String formatFirstKey(int group) {
      return Retailers.formatRegion(group / CHAIN_COUNT);
    }

    @Override
    String formatSecondKey(int group) {
      return Retailers.formatChain(group % CHAIN_COUNT);
    }
  }

  static final class WatchedPurchases extends GroupedSales {
    private final Retailers retailers;
    private final Players players;

    WatchedPurchases(Dataset dataset) {
      super(Players.WATCH_REASONS.size() * REGION_COUNT);
      retailers = dataset.getRetailers();
      players = dataset.getPlayers();
    }

    @Override
    public void addBatch(PurchaseBatch batch) {
      for (int purchase = 0; purchase < batch.getPurchaseCount(); purchase++) {
        int reasonIndex = players.findWatchReasonIndex(batch.getPlayerId(purchase));
        if (reasonIndex != Players.NOT_WATCHED) {
          int regionIndex = retailers.getRegionIndex(batch.getRetailerId(purchase));
          addPurchase(reasonIndex * REGION_COUNT + regionIndex, batch, purchase);
        }
      }
    }

    @Override
    String formatFirstKey(int group) {
      return Players.WATCH_REASONS.get(group / REGION_COUNT);
    }

    @Override
    String formatSecondKey(int group) {
      return Retailers.formatRegion(group % REGION_COUNT);
    }
  }

  static final class ReturningPlayers implements MergeableOracle {
    private final Players players;
    private final PlayerSet previousDrawPlayers;
    private final PlayerSet closingDrawPlayers;

    ReturningPlayers(Players players) {
      this.players = players;
      previousDrawPlayers = new PlayerSet(players);
      closingDrawPlayers = new PlayerSet(players);
    }

    @Override
    public void addBatch(PurchaseBatch batch) {
      if (batch.getDrawId() < CLOSING_DRAW - 1) {
        return;
      }
      PlayerSet drawPlayers =
          batch.getDrawId() == CLOSING_DRAW ? closingDrawPlayers : previousDrawPlayers;
      for (int purchase = 0; purchase < batch.getPurchaseCount(); purchase++) {
        if (players.findWatchReasonIndex(batch.getPlayerId(purchase)) == Players.NOT_WATCHED) {
          drawPlayers.addPlayer(batch.getPlayerId(purchase));
        }
      }
    }

    @Override
    public List<Aggregate> getAggregates() {
      return List.of(previousDrawPlayers.words(), closingDrawPlayers.words());
    }

    @Override
    public List<List<Object>> buildRows() {
      return List.of(List.of(closingDrawPlayers.countCommonPlayers(previousDrawPlayers)));
    }
  }

  static final class TopSpenders implements MergeableOracle {
    private final Players players;

    /** Player i has the amount at 2i and the purchase count at 2i + 1, so one miss loads both. */
    private final Counters totals;

    TopSpenders(Players players) {
      this.players = players;
      totals = new Counters(2 * players.getPlayerCount());
    }

    @Override
    public void addBatch(PurchaseBatch batch) {
      int[] groups = new int[batch.getPurchaseCount()];
      int[] amountsCents = new int[groups.length];
      int count = 0;
      for (int purchase = 0; purchase < groups.length; purchase++) {
        groups[count] = 2 * Players.getPlayerIndex(batch.getPlayerId(purchase));
        amountsCents[count] = batch.getAmountCents(purchase);
        count += batch.getPlayerId(purchase) == Players.ANONYMOUS ? 0 : 1;
      }
      totals.prefetchGroups(groups, count);
      for (int position = 0; position < count; position++) {
        totals.addValue(groups[position], amountsCents[position]);
        totals.addValue(groups[position] + 1, 1);
      }
    }

    @Override
    public List<Aggregate> getAggregates() {
      return List.of(totals);
    }

    @Override
    public List<List<Object>> buildRows() {
      return Counters.selectTopGroups(
              players.getPlayerCount(), 100, playerIndex -> totals.getValue(2 * playerIndex))
          .stream()
          .map(this::buildRow)
          .toList();
    }

    private List<Object> buildRow(int playerIndex) {
      return List.of(
          players.getPlayerId(playerIndex),
          totals.getValue(2 * playerIndex),
          totals.getValue(2 * playerIndex + 1));
    }
  }
}
