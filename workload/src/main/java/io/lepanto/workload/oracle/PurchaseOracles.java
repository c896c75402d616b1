package io.lepanto.workload.oracle;

import static io.lepanto.workload.data.Draws.CLOSING_DRAW;
import static io.lepanto.workload.data.Retailers.CHAIN_COUNT;
import static io.lepanto.workload.data.Retailers.REGION_COUNT;

import io.lepanto.workload.data.Players;
import io.lepanto.workload.data.PurchaseBatch;
import io.lepanto.workload.data.Retailers;
import java.util.List;

/** The oracles of the queries that read purchases but no tickets. */
final class PurchaseOracles {
  private PurchaseOracles() {}

  /** The purchase count, amount and distinct players of groups that have two key columns. */
  abstract static class GroupedSales implements QueryOracle {
    private final Counters purchaseCounts;
    private final Counters amounts;
    private final DistinctPlayers players;

    GroupedSales(int groupCount) {
      purchaseCounts = new Counters(groupCount);
      amounts = new Counters(groupCount);
      players = new DistinctPlayers(groupCount);
    }

    abstract String formatFirstKey(int group);

    abstract String formatSecondKey(int group);

    final void addPurchase(int group, PurchaseBatch batch, int purchase) {
      purchaseCounts.addValue(group, 1);
      amounts.addValue(group, batch.getAmountCents(purchase));
      players.addPlayer(group, batch.getPlayerId(purchase));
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
          players.countPlayers(group));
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
    private final WatchList watchList;

    WatchedPurchases(Retailers retailers, WatchList watchList) {
      super(Players.WATCH_REASONS.size() * REGION_COUNT);
      this.retailers = retailers;
      this.watchList = watchList;
    }

    @Override
    public void addBatch(PurchaseBatch batch) {
      for (int purchase = 0; purchase < batch.getPurchaseCount(); purchase++) {
        int reasonIndex = watchList.getReasonIndex(batch.getPlayerId(purchase));
        if (reasonIndex != WatchList.NOT_WATCHED) {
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

  static final class ReturningPlayers implements QueryOracle {
    private static final long BOTH_DRAWS = (1L << CLOSING_DRAW) | (1L << (CLOSING_DRAW - 1));

    private final WatchList watchList;
    private final Counters drawMasks;

    ReturningPlayers(Players players, WatchList watchList) {
      this.watchList = watchList;
      drawMasks = new Counters(players.getPlayerCount());
    }

    @Override
    public void addBatch(PurchaseBatch batch) {
      if (batch.getDrawId() < CLOSING_DRAW - 1) {
        return;
      }
      for (int purchase = 0; purchase < batch.getPurchaseCount(); purchase++) {
        long playerId = batch.getPlayerId(purchase);
        if (playerId != Players.ANONYMOUS
            && watchList.getReasonIndex(playerId) == WatchList.NOT_WATCHED) {
          drawMasks.setBits(Players.getPlayerIndex(playerId), 1L << batch.getDrawId());
        }
      }
    }

    @Override
    public List<List<Object>> buildRows() {
      long playerCount =
          drawMasks
              .streamNonZeroGroups()
              .filter(index -> drawMasks.getValue(index) == BOTH_DRAWS)
              .count();
      return List.of(List.of(playerCount));
    }
  }

  static final class TopSpenders implements QueryOracle {
    private final Players players;
    private final Counters amounts;
    private final Counters purchaseCounts;

    TopSpenders(Players players) {
      this.players = players;
      amounts = new Counters(players.getPlayerCount());
      purchaseCounts = new Counters(players.getPlayerCount());
    }

    @Override
    public void addBatch(PurchaseBatch batch) {
      for (int purchase = 0; purchase < batch.getPurchaseCount(); purchase++) {
        if (batch.getPlayerId(purchase) != Players.ANONYMOUS) {
          int playerIndex = Players.getPlayerIndex(batch.getPlayerId(purchase));
          amounts.addValue(playerIndex, batch.getAmountCents(purchase));
          purchaseCounts.addValue(playerIndex, 1);
        }
      }
    }

    @Override
    public List<List<Object>> buildRows() {
      return amounts.selectTopGroups(100).stream().map(this::buildRow).toList();
    }

    private List<Object> buildRow(int index) {
      return List.of(
          players.getPlayerId(index), amounts.getValue(index), purchaseCounts.getValue(index));
    }
  }
}
