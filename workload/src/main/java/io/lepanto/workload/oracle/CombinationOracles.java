package io.lepanto.workload.oracle;

import static io.lepanto.workload.data.Draws.CLOSING_DRAW;

import io.lepanto.workload.data.Combinations;
import io.lepanto.workload.data.Draws;
import io.lepanto.workload.data.Players;
import io.lepanto.workload.data.PurchaseBatch;
import io.lepanto.workload.data.Retailers;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The oracles of the queries about the combinations played in the closing draw. Those that take
 * {@link CombinationCounts} need them complete, and must see only the closing draw's batches.
 */
final class CombinationOracles {
  private static final int ROW_LIMIT = 20;

  private CombinationOracles() {}

  static final class SealedTotals implements MergeableOracle {
    private final Counters ticketCount = new Counters(1);
    private final Counters stakeCents = new Counters(1);
    private final Counters checksum = new Counters(1, Counters.Operator.BIT_XOR);

    @Override
    public void addBatch(PurchaseBatch batch) {
      if (batch.getDrawId() != CLOSING_DRAW) {
        return;
      }
      long batchStakeCents = 0;
      long batchChecksum = 0;
      for (int ticket = 0; ticket < batch.getTicketCount(); ticket++) {
        batchStakeCents += batch.getStakeCents(ticket);
        batchChecksum ^= batch.getNumbers(ticket);
      }
      ticketCount.addValue(0, batch.getTicketCount());
      stakeCents.addValue(0, batchStakeCents);
      checksum.addValue(0, batchChecksum);
    }

    @Override
    public List<Aggregate> getAggregates() {
      return List.of(ticketCount, stakeCents, checksum);
    }

    @Override
    public List<List<Object>> buildRows() {
      return List.of(
          List.of(ticketCount.getValue(0), stakeCents.getValue(0), checksum.getValue(0)));
    }
  }

  record ReplayedWinningCombinations(Draws draws, CombinationCounts closingDrawCounts)
      implements QueryOracle {
    @Override
    public void addBatch(PurchaseBatch batch) {}

    @Override
    public List<List<Object>> buildRows() {
      return IntStream.rangeClosed(1, CLOSING_DRAW)
          .mapToLong(draws::getWinningNumbers)
          .filter(numbers -> closingDrawCounts.getTicketCount(numbers) > 0)
          .distinct()
          .sorted()
          .mapToObj(numbers -> List.<Object>of(numbers))
          .toList();
    }
  }

  static final class PopularCombinations implements QueryOracle {
    private static final int FILTER_SIZE = 4093;

    private final CombinationCounts closingDrawCounts;
    private final long[] topNumbers;
    private final List<PlayerSet> playersByRank;

    /** Whether any of {@code topNumbers} has the index as its remainder. */
    private final boolean[] filter = new boolean[FILTER_SIZE];

    PopularCombinations(Players players, CombinationCounts closingDrawCounts) {
      this.closingDrawCounts = closingDrawCounts;
      topNumbers = closingDrawCounts.selectTopNumbers(ROW_LIMIT);
      playersByRank = Arrays.stream(topNumbers).mapToObj(_ -> new PlayerSet(players)).toList();
      for (long numbers : topNumbers) {
        filter[(int) (numbers % FILTER_SIZE)] = true;
      }
    }

    @Override
    public void addBatch(PurchaseBatch batch) {
      for (int ticket = 0; ticket < batch.getTicketCount(); ticket++) {
        long numbers = batch.getNumbers(ticket);
        if (filter[(int) (numbers % FILTER_SIZE)]) {
          addTicket(numbers, batch.getPlayerId(batch.getPurchaseIndex(ticket)));
        }
      }
    }

    @Override
    public List<List<Object>> buildRows() {
      return IntStream.range(0, topNumbers.length).mapToObj(this::buildRow).toList();
    }

    private void addTicket(long numbers, long playerId) {
      for (int rank = 0; rank < topNumbers.length; rank++) {
        if (topNumbers[rank] == numbers) {
          playersByRank.get(rank).addPlayer(playerId);
          return;
        }
      }
    }

    private List<Object> buildRow(int rank) {
      return List.of(
          topNumbers[rank],
          closingDrawCounts.getTicketCount(topNumbers[rank]),
          playersByRank.get(rank).countPlayers());
    }
  }

  static final class RepeatedCombinations implements QueryOracle {
    private final Counters previousDrawCounts;
    private final Counters ticketCounts = new Counters(Retailers.RETAILER_COUNT + 1);
    private final Counters previousTicketCounts = new Counters(Retailers.RETAILER_COUNT + 1);

    RepeatedCombinations(CombinationCounts previousDrawCounts) {
      this.previousDrawCounts = previousDrawCounts.counts();
    }

    @Override
    public void addBatch(PurchaseBatch batch) {
      int[] indexes = new int[batch.getTicketCount()];
      Arrays.setAll(indexes, ticket -> Combinations.computeIndex(batch.getNumbers(ticket)));
      long[] previousCounts = previousDrawCounts.getValues(indexes, indexes.length);
      for (int ticket = 0; ticket < indexes.length; ticket++) {
        if (previousCounts[ticket] > 0) {
          int retailerId = batch.getRetailerId(batch.getPurchaseIndex(ticket));
          ticketCounts.addValue(retailerId, 1);
          previousTicketCounts.addValue(retailerId, previousCounts[ticket]);
        }
      }
    }

    @Override
    public List<List<Object>> buildRows() {
      return ticketCounts.selectTopGroups(ROW_LIMIT).stream().map(this::buildRow).toList();
    }

    private List<Object> buildRow(int retailerId) {
      return List.of(
          retailerId, ticketCounts.getValue(retailerId), previousTicketCounts.getValue(retailerId));
    }
  }
}
