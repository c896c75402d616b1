package io.lepanto.workload.sales;

import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.PurchaseBatch;
import io.lepanto.workload.data.PurchaseIds;
import io.lepanto.workload.sales.Ledger.Sale;
import io.lepanto.workload.sql.Database;
import io.lepanto.workload.sql.ServerDatabase;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

/** The check of a benchmark that only sells. */
public final class SalesTables {
  private SalesTables() {}

  /** Fails unless the live purchases in the tables have the totals of the committed sales. */
  public static void checkTotals(ServerDatabase database, Dataset dataset, List<Sale> sales)
      throws SQLException, InterruptedException {
    long purchaseCount = 0;
    long ticketCount = 0;
    long amountCents = 0;
    for (Sale sale : sales) {
      if (sale.result() == Result.COMMITTED) {
        PurchaseBatch rows = sale.purchase().generateRows(dataset);
        purchaseCount++;
        ticketCount += rows.getTicketCount();
        amountCents += rows.getAmountCents(0);
      }
    }
    List<Object> expected = List.of(purchaseCount, ticketCount, amountCents);
    try (Database.Session session = database.openSession(0)) {
      List<Object> actual =
          session
              .runQuery("live_totals", Map.of("first_id", PurchaseIds.FIRST_LIVE_ID))
              .rows()
              .getFirst();
      if (!actual.equals(expected)) {
        throw new SQLException(
            "the purchases, tickets and cents acknowledged are %s, but the tables hold %s"
                .formatted(expected, actual));
      }
    }
  }
}
