package io.lepanto.workload.oracle;

import io.lepanto.workload.data.Draws;
import io.lepanto.workload.data.GeneratedTable;
import io.lepanto.workload.data.Players;
import io.lepanto.workload.data.PurchaseBatch;
import io.lepanto.workload.data.PurchaseIds;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The oracle of {@code history_tickets} or {@code history_purchases}: for each draw, the count and
 * a checksum of a table's loaded rows. The report's answers depend on few of them.
 */
final class HistoryChecksum implements MergeableOracle {
  /** Keeps the product of two factors within a bigint, because SQL fails on an overflow. */
  private static final long MODULUS = Integer.MAX_VALUE;

  private final boolean isForTickets;
  private final Counters rowCounts = new Counters(Draws.OPEN_DRAW);
  private final Counters checksums = new Counters(Draws.OPEN_DRAW, Counters.Operator.BIT_XOR);

  HistoryChecksum(GeneratedTable table) {
    isForTickets = table == GeneratedTable.TICKETS;
  }

  @Override
  public void addBatch(PurchaseBatch batch) {
    if (batch.getPurchaseId(0) >= PurchaseIds.FIRST_LIVE_ID) {
      return;
    }
    int rowCount = isForTickets ? batch.getTicketCount() : batch.getPurchaseCount();
    long checksum = 0;
    for (int row = 0; row < rowCount; row++) {
      checksum ^= isForTickets ? hashTicket(batch, row) : hashPurchase(batch, row);
    }
    rowCounts.addValue(batch.getDrawId(), rowCount);
    checksums.addValue(batch.getDrawId(), checksum);
  }

  @Override
  public List<Aggregate> getAggregates() {
    return List.of(rowCounts, checksums);
  }

  @Override
  public List<List<Object>> buildRows() {
    return rowCounts
        .streamNonZeroGroups()
        .mapToObj(
            drawId ->
                List.<Object>of(drawId, rowCounts.getValue(drawId), checksums.getValue(drawId)))
        .toList();
  }

  private static long hashTicket(PurchaseBatch batch, int ticket) {
    int purchase = batch.getPurchaseIndex(ticket);
    return multiplyResidues(
        batch.getPurchaseId(purchase) * 16 + batch.getLineNumber(purchase, ticket),
        batch.getNumbers(ticket) * 4099 + batch.getStakeCents(ticket));
  }

  private static long hashPurchase(PurchaseBatch batch, int purchase) {
    long playerId = batch.getPlayerId(purchase);
    return multiplyResidues(
        batch.getPurchaseId(purchase) * 40_009 + batch.getTerminalId(purchase),
        (playerId == Players.ANONYMOUS ? -1 : playerId) * 600_000_007
            + batch.getRetailerId(purchase) * 20_011L
            + batch.getAmountCents(purchase)
            + TimeUnit.MICROSECONDS.toSeconds(batch.getSoldAtMicros(purchase)) * 900_000_011);
  }

  private static long multiplyResidues(long left, long right) {
    return (1 + left % MODULUS) * (1 + right % MODULUS);
  }
}
