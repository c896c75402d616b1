package io.lepanto.workload.oracle;

import static io.lepanto.workload.data.Combinations.MIN_PRIZE_MATCHES;
import static io.lepanto.workload.data.Combinations.PICK_COUNT;
import static io.lepanto.workload.data.Draws.CLAIMED_DRAW;
import static io.lepanto.workload.data.Draws.CLOSING_DRAW;

import io.lepanto.workload.data.Combinations;
import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.Draws;
import io.lepanto.workload.data.Players;
import io.lepanto.workload.data.PurchaseBatch;
import io.lepanto.workload.data.Retailers;
import io.lepanto.workload.sql.QueryResult;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The oracles of the queries that match tickets against the winning numbers. */
final class WinnerOracles {
  private static final int MATCH_COUNT_RANGE = PICK_COUNT + 1;

  private WinnerOracles() {}

  /** An oracle that sees the tickets from {@code firstDraw} on with {@code minMatches} or more. */
  abstract static class WinnerOracle implements QueryOracle {
    final Draws draws;
    private final int firstDraw;
    private final int minMatches;

    WinnerOracle(Dataset dataset, int firstDraw, int minMatches) {
      draws = dataset.getDraws();
      this.firstDraw = firstDraw;
      this.minMatches = minMatches;
    }

    abstract void addWinner(PurchaseBatch batch, int purchase, int ticket, int matchCount);

    @Override
    public final void addBatch(PurchaseBatch batch) {
      if (batch.getDrawId() < firstDraw) {
        return;
      }
      long winningNumbers = draws.getWinningNumbers(batch.getDrawId());
      batch.forEachTicket(
          (purchase, ticket) -> {
            int matchCount = Combinations.countMatches(batch.getNumbers(ticket), winningNumbers);
            if (matchCount >= minMatches) {
              addWinner(batch, purchase, ticket, matchCount);
            }
          });
    }
  }

  static final class PrizeTiers extends WinnerOracle {
    private final Counters ticketCounts = new Counters(2 * MATCH_COUNT_RANGE);
    private final Counters stakes = new Counters(2 * MATCH_COUNT_RANGE);

    PrizeTiers(Dataset dataset) {
      super(dataset, CLOSING_DRAW, MIN_PRIZE_MATCHES);
    }

    @Override
    void addWinner(PurchaseBatch batch, int purchase, int ticket, int matchCount) {
      boolean hasBonus = (batch.getNumbers(ticket) & draws.getBonusNumber(CLOSING_DRAW)) != 0;
      int tier = 2 * matchCount + (hasBonus ? 1 : 0);
      ticketCounts.addValue(tier, 1);
      stakes.addValue(tier, batch.getStakeCents(ticket));
    }

    @Override
    public List<List<Object>> buildRows() {
      return ticketCounts.streamNonZeroGroups().mapToObj(this::buildRow).toList().reversed();
    }

    private List<Object> buildRow(int tier) {
      return List.of(tier / 2, tier % 2 == 1, ticketCounts.getValue(tier), stakes.getValue(tier));
    }
  }

  static final class TopWinners extends WinnerOracle {
    private final Retailers retailers;
    private final WatchList watchList;
    private final Queue<Winner> winners = new ConcurrentLinkedQueue<>();

    private record Winner(
        long purchaseId, int lineNumber, int matchCount, int retailerId, long playerId) {}

    TopWinners(Dataset dataset, WatchList watchList) {
      super(dataset, CLOSING_DRAW, 5);
      retailers = dataset.getRetailers();
      this.watchList = watchList;
    }

    @Override
    void addWinner(PurchaseBatch batch, int purchase, int ticket, int matchCount) {
      winners.add(
          new Winner(
              batch.getPurchaseId(purchase),
              batch.getLineNumber(purchase, ticket),
              matchCount,
              batch.getRetailerId(purchase),
              batch.getPlayerId(purchase)));
    }

    @Override
    public List<List<Object>> buildRows() {
      return winners.stream()
          .sorted(
              Comparator.comparingInt(Winner::matchCount)
                  .reversed()
                  .thenComparingLong(Winner::purchaseId)
                  .thenComparingInt(Winner::lineNumber))
          .map(this::buildRow)
          .toList();
    }

    private List<Object> buildRow(Winner winner) {
      int reasonIndex = watchList.getReasonIndex(winner.playerId());
      return List.of(
          winner.purchaseId(),
          winner.lineNumber(),
          winner.matchCount(),
          Retailers.formatRetailer(winner.retailerId()),
          Retailers.formatRegion(retailers.getRegionIndex(winner.retailerId())),
          winner.playerId() == Players.ANONYMOUS ? QueryResult.NULL : winner.playerId(),
          reasonIndex == WatchList.NOT_WATCHED
              ? QueryResult.NULL
              : Players.WATCH_REASONS.get(reasonIndex));
    }
  }

  static final class FrequentWinners extends WinnerOracle {
    private static final int DRAW_COUNT_SHIFT = 48;

    private final Players players;
    private final Counters drawMasks;
    private final Counters ticketCounts;

    FrequentWinners(Dataset dataset) {
      super(dataset, 1, 4);
      players = dataset.getPlayers();
      drawMasks = new Counters(players.getPlayerCount());
      ticketCounts = new Counters(players.getPlayerCount());
    }

    @Override
    void addWinner(PurchaseBatch batch, int purchase, int ticket, int matchCount) {
      if (batch.getPlayerId(purchase) != Players.ANONYMOUS) {
        int playerIndex = Players.getPlayerIndex(batch.getPlayerId(purchase));
        drawMasks.setBits(playerIndex, 1L << batch.getDrawId());
        ticketCounts.addValue(playerIndex, 1);
      }
    }

    @Override
    public List<List<Object>> buildRows() {
      return Counters.selectTopGroups(players.getPlayerCount(), 100, this::computeScore).stream()
          .map(
              index ->
                  List.<Object>of(
                      players.getPlayerId(index), countDraws(index), ticketCounts.getValue(index)))
          .toList();
    }

    private long countDraws(int playerIndex) {
      return Long.bitCount(drawMasks.getValue(playerIndex));
    }

    private long computeScore(int playerIndex) {
      long drawCount = countDraws(playerIndex);
      return drawCount < 2
          ? 0
          : (drawCount << DRAW_COUNT_SHIFT) + ticketCounts.getValue(playerIndex);
    }
  }

  /** The totals of the table {@code prizes}, by draw and match count. */
  static final class PrizeTotals extends WinnerOracle {
    private static final int GROUP_COUNT = (CLOSING_DRAW + 1) * MATCH_COUNT_RANGE;

    private final Counters ticketCounts = new Counters(GROUP_COUNT);
    private final Counters prizes = new Counters(GROUP_COUNT);
    private final Counters purchaseIdChecksums = new Counters(GROUP_COUNT);
    private final Counters lineNumbers = new Counters(GROUP_COUNT);

    PrizeTotals(Dataset dataset) {
      super(dataset, CLAIMED_DRAW, MIN_PRIZE_MATCHES);
    }

    @Override
    void addWinner(PurchaseBatch batch, int purchase, int ticket, int matchCount) {
      int group = batch.getDrawId() * MATCH_COUNT_RANGE + matchCount;
      ticketCounts.addValue(group, 1);
      prizes.addValue(
          group, Combinations.computePrizeCents(batch.getStakeCents(ticket), matchCount));
      purchaseIdChecksums.toggleBits(group, batch.getPurchaseId(purchase));
      lineNumbers.addValue(group, batch.getLineNumber(purchase, ticket));
    }

    @Override
    public List<List<Object>> buildRows() {
      return ticketCounts.streamNonZeroGroups().mapToObj(this::buildRow).toList();
    }

    private List<Object> buildRow(int group) {
      return List.of(
          group / MATCH_COUNT_RANGE,
          group % MATCH_COUNT_RANGE,
          ticketCounts.getValue(group),
          prizes.getValue(group),
          purchaseIdChecksums.getValue(group),
          lineNumbers.getValue(group));
    }
  }
}
