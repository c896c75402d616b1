package io.lepanto.workload.oracle;

import static io.lepanto.workload.data.Draws.CLOSING_DRAW;

import io.lepanto.workload.data.Combinations;
import io.lepanto.workload.data.Draws;
import io.lepanto.workload.data.PurchaseBatch;
import io.lepanto.workload.data.Retailers;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * The oracles of the queries about the combinations played in the closing draw. Some need the
 * number of tickets for each combination, which an earlier pass counts.
 */
final class CombinationOracles {
  private static final int ROW_LIMIT = 20;

  private CombinationOracles() {}

  /** An oracle that sees each ticket of the closing draw. */
  abstract static class TicketOracle implements QueryOracle {
    abstract void addTicket(PurchaseBatch batch, int purchase, int ticket);

    @Override
    public final void addBatch(PurchaseBatch batch) {
      if (batch.getDrawId() == CLOSING_DRAW) {
        batch.forEachTicket((purchase, ticket) -> addTicket(batch, purchase, ticket));
      }
    }
  }

  static final class SealedTotals extends TicketOracle {
    private final LongAdder ticketCount = new LongAdder();
    private final LongAdder stakeCents = new LongAdder();
    private final LongAccumulator checksum = new LongAccumulator((left, right) -> left ^ right, 0);

    @Override
    void addTicket(PurchaseBatch batch, int purchase, int ticket) {
      ticketCount.increment();
      stakeCents.add(batch.getStakeCents(ticket));
      checksum.accumulate(batch.getNumbers(ticket));
    }

    @Override
    public List<List<Object>> buildRows() {
      return List.of(List.of(ticketCount.sum(), stakeCents.sum(), checksum.get()));
    }
  }

  record ReplayedWinningCombinations(Draws draws, Counters closingDrawCounts)
      implements QueryOracle {
    @Override
    public void addBatch(PurchaseBatch batch) {}

    @Override
    public List<List<Object>> buildRows() {
      return IntStream.rangeClosed(1, CLOSING_DRAW)
          .mapToLong(draws::getWinningNumbers)
          .filter(numbers -> closingDrawCounts.getValue(Combinations.computeIndex(numbers)) > 0)
          .distinct()
          .sorted()
          .mapToObj(numbers -> List.<Object>of(numbers))
          .toList();
    }
  }

  static final class PopularCombinations extends TicketOracle {
    private final Counters closingDrawCounts;
    private final long[] topNumbers;
    private final DistinctPlayers players = new DistinctPlayers(ROW_LIMIT);

    PopularCombinations(Counters closingDrawCounts) {
      this.closingDrawCounts = closingDrawCounts;
      topNumbers =
          closingDrawCounts.selectTopGroups(ROW_LIMIT).stream()
              .mapToLong(Combinations::computeNumbers)
              .toArray();
    }

    @Override
    void addTicket(PurchaseBatch batch, int purchase, int ticket) {
      for (int rank = 0; rank < topNumbers.length; rank++) {
        if (topNumbers[rank] == batch.getNumbers(ticket)) {
          players.addPlayer(rank, batch.getPlayerId(purchase));
        }
      }
    }

    @Override
    public List<List<Object>> buildRows() {
      return IntStream.range(0, topNumbers.length).mapToObj(this::buildRow).toList();
    }

    private List<Object> buildRow(int rank) {
      long ticketCount = closingDrawCounts.getValue(Combinations.computeIndex(topNumbers[rank]));
      return List.of(topNumbers[rank], ticketCount, players.countPlayers(rank));
    }
  }

  static final class RepeatedCombinations extends TicketOracle {
    private final Counters previousDrawCounts;
    private final Counters ticketCounts = new Counters(Retailers.RETAILER_COUNT + 1);
    private final Counters previousTicketCounts = new Counters(Retailers.RETAILER_COUNT + 1);

    RepeatedCombinations(Counters previousDrawCounts) {
      this.previousDrawCounts = previousDrawCounts;
    }

    @Override
    void addTicket(PurchaseBatch batch, int purchase, int ticket) {
      long previousCount =
          previousDrawCounts.getValue(Combinations.computeIndex(batch.getNumbers(ticket)));
      if (previousCount > 0) {
        ticketCounts.addValue(batch.getRetailerId(purchase), 1);
        previousTicketCounts.addValue(batch.getRetailerId(purchase), previousCount);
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
