package io.lepanto.workload.check;

import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.GeneratedTable;
import io.lepanto.workload.data.PurchaseBatch;
import io.lepanto.workload.data.PurchaseIds;
import io.lepanto.workload.sales.Ledger.Sale;
import io.lepanto.workload.sales.Purchase;
import io.lepanto.workload.sales.Result;
import io.lepanto.workload.sql.Database;
import io.lepanto.workload.sql.Database.Session;
import io.lepanto.workload.sql.ParallelSessions;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Reads every row above the history's ids. Each acknowledged purchase must be there whole, receipts
 * included. One with an unknown outcome must be whole or absent. Nothing else may be there.
 *
 * <p>A receipt is compared by its SHA-256 digest, which the node that stores it computes.
 */
final class PurchaseReadBack {
  /** Every node takes part in a range's queries, and their rows take about 50 MB of heap here. */
  private static final int SALES_PER_RANGE = 20_000;

  private static final int MAX_SESSION_COUNT = 32;
  private static final int NODES_PER_SESSION = 8;
  private static final int MIN_SESSION_COUNT = 8;

  private final Dataset dataset;
  private final int receiptBytes;
  private final Check check = new Check("purchases_read_back");
  private final Queue<Purchase> committedPurchases = new ConcurrentLinkedQueue<>();

  private record IdRange(long firstId, long lastId, List<Sale> sales) {}

  PurchaseReadBack(Dataset dataset, int receiptBytes) {
    this.dataset = dataset;
    this.receiptBytes = receiptBytes;
  }

  CheckResult checkSales(Database database, List<Sale> sales)
      throws SQLException, InterruptedException {
    int sessionCount =
        Math.clamp(
            database.getNodeCount() / NODES_PER_SESSION,
            Math.min(MIN_SESSION_COUNT, Runtime.getRuntime().availableProcessors()),
            MAX_SESSION_COUNT);
    ParallelSessions.processItems(database, sessionCount, splitIntoRanges(sales), this::checkRange);
    return check.getResult();
  }

  /** Returns the acknowledged purchases, and those with an unknown outcome that were found. */
  List<Purchase> getCommittedPurchases() {
    return List.copyOf(committedPurchases);
  }

  /** Returns ranges that cover all live ids without a gap, so that an unsold row is found too. */
  private List<IdRange> splitIntoRanges(List<Sale> sales) {
    List<Sale> sorted =
        sales.parallelStream()
            .sorted(Comparator.comparingLong(sale -> sale.purchase().purchaseId()))
            .toList();
    List<IdRange> ranges = new ArrayList<>();
    long firstId = PurchaseIds.FIRST_LIVE_ID;
    int start = 0;
    for (; start + SALES_PER_RANGE < sorted.size(); start += SALES_PER_RANGE) {
      long nextId = sorted.get(start + SALES_PER_RANGE).purchase().purchaseId();
      ranges.add(new IdRange(firstId, nextId - 1, sorted.subList(start, start + SALES_PER_RANGE)));
      firstId = nextId;
    }
    ranges.add(new IdRange(firstId, Long.MAX_VALUE, sorted.subList(start, sorted.size())));
    return ranges;
  }

  private void checkRange(Session session, IdRange range)
      throws SQLException, InterruptedException {
    Map<String, Long> bounds = Map.of("first_id", range.firstId(), "last_id", range.lastId());
    Map<Object, List<List<Object>>> storedRows = new HashMap<>();
    for (String queryName : List.of("read_purchases", "read_tickets")) {
      for (List<Object> row : session.runQuery(queryName, bounds).rows()) {
        storedRows.computeIfAbsent(row.getFirst(), _ -> new ArrayList<>()).add(row);
      }
    }
    for (Sale sale : range.sales()) {
      List<List<Object>> actualRows = storedRows.remove(sale.purchase().purchaseId());
      checkSale(sale, actualRows == null ? List.of() : actualRows);
    }
    storedRows.forEach(
        (purchaseId, _) -> check.addViolation("purchase " + purchaseId + " was never sent"));
  }

  private void checkSale(Sale sale, List<List<Object>> actualRows) {
    boolean isCommitted =
        sale.result() == Result.COMMITTED
            || (sale.result() == Result.UNKNOWN && !actualRows.isEmpty());
    List<List<Object>> expectedRows = new ArrayList<>();
    if (isCommitted) {
      committedPurchases.add(sale.purchase());
      PurchaseBatch batch = sale.purchase().generateRows(dataset);
      RowCollector collector = new RowCollector(expectedRows);
      GeneratedTable.writePurchases(batch, collector);
      GeneratedTable.writeTickets(dataset, batch, new byte[receiptBytes], collector);
    }
    if (actualRows.size() != expectedRows.size() || !actualRows.containsAll(expectedRows)) {
      check.addViolation(
          "purchase %d ended as %s: expected rows %s, got %s"
              .formatted(sale.purchase().purchaseId(), sale.result(), expectedRows, actualRows));
    }
  }
}
