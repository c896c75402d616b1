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
      for (int ticket = 0; ticket < batch.getTicketCount(); ticket++) {
        int matchCount = Combinations.countMatches(batch.getNumbers(ticket), winningNumbers);
        if (matchCount >= minMatches) {
          addWinner(batch, batch.getPurchaseIndex(ticket), ticket, matchCount);
        }
      }
    }
  }

  static final class PrizeTiers extends WinnerOracle implements MergeableOracle {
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
    public List<Aggregate> getAggregates() {
      return List.of(ticketCounts, stakes);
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
    private final Players players;
    private final Queue<Winner> winners = new ConcurrentLinkedQueue<>();

    private record Winner(
        long purchaseId, int lineNumber, int matchCount, int retailerId, long playerId) {}

    TopWinners(Dataset dataset) {
      super(dataset, CLOSING_DRAW, 5);
      retailers = dataset.getRetailers();
      players = dataset.getPlayers();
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
      int reasonIndex = players.findWatchReasonIndex(winner.playerId());
      return List.of(
          winner.purchaseId(),
          winner.lineNumber(),
          winner.matchCount(),
          Retailers.formatRetailer(winner.retailerId()),
          Retailers.formatRegion(retailers.getRegionIndex(winner.retailerId())),
          winner.playerId() == Players.ANONYMOUS ? QueryResult.NULL : winner.playerId(),
          reasonIndex == Players.NOT_WATCHED
              ? QueryResult.NULL
              : Players.WATCH_REASONS.get(reasonIndex));
    }
  }

  static final class FrequentWinners extends WinnerOracle implements MergeableOracle {
    private static final long ONE_DRAW = 1L << 48;

    private final Players players;

    /** The player of each winning ticket, by draw. */
    private final PlayerLists winners = new PlayerLists(CLOSING_DRAW + 1);

    FrequentWinners(Dataset dataset) {
      super(dataset, 1, 4);
      players = dataset.getPlayers();
    }

    @Override
    void addWinner(PurchaseBatch batch, int purchase, int ticket, int matchCount) {
      winners.addPlayer(batch.getDrawId(), batch.getPlayerId(purchase));
    }

    @Override
    public List<Aggregate> getAggregates() {
      return List.of(winners);
    }

    @Override
    public List<List<Object>> buildRows() {
      long[] scores = computeScores();
      return Counters.selectTopGroups(
              scores.length, 100, index -> scores[index] < 2 * ONE_DRAW ? 0 : scores[index])
          .stream()
          .map(
              index ->
                  List.<Object>of(
                      players.getPlayerId(index),
                      scores[index] / ONE_DRAW,
                      scores[index] % ONE_DRAW))
          .toList();
    }

    /** Returns each player's draw count in the high bits, and ticket count in the low bits. */
    private long[] computeScores() {
      long[] scores = new long[players.getPlayerCount()];
      for (int drawId = 1; drawId <= CLOSING_DRAW; drawId++) {
        int previousIndex = -1;
        for (int playerIndex : winners.sortIndexes(drawId)) {
          scores[playerIndex] += playerIndex == previousIndex ? 1 : ONE_DRAW + 1;
          previousIndex = playerIndex;
        }
      }
      return scores;
    }
  }

  /** The totals of the table {@code prizes}, by draw and match count. */
  static final class PrizeTotals extends WinnerOracle implements MergeableOracle {
    private static final int GROUP_COUNT = (CLOSING_DRAW + 1) * MATCH_COUNT_RANGE;

    private final Counters ticketCounts = new Counters(GROUP_COUNT);
    private final Counters prizes = new Counters(GROUP_COUNT);
    private final Counters purchaseIdChecksums =
        new Counters(GROUP_COUNT, Counters.Operator.BIT_XOR);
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
      purchaseIdChecksums.addValue(group, batch.getPurchaseId(purchase));
      lineNumbers.addValue(group, batch.getLineNumber(purchase, ticket));
    }

    @Override
    public List<Aggregate> getAggregates() {
      return List.of(ticketCounts, prizes, purchaseIdChecksums, lineNumbers);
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
