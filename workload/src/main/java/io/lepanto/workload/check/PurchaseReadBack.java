package io.lepanto.workload.check;

import io.lepanto.workload.check.PackedRows.Row;
import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.GeneratedTable;
import io.lepanto.workload.data.PurchaseBatch;
import io.lepanto.workload.data.PurchaseIds;
import io.lepanto.workload.sales.Ledger.Sale;
import io.lepanto.workload.sales.Purchase;
import io.lepanto.workload.sales.Result;
import io.lepanto.workload.sql.Database.Session;
import io.lepanto.workload.sql.SqlTemplate;
import io.lepanto.workload.sql.WorkloadSql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The rows of one range of live purchase ids, which are first read and later compared without the
 * database. Each acknowledged purchase must be there whole, receipts included. One with an unknown
 * outcome must be whole or absent. Nothing else may be there.
 *
 * <p>A receipt is compared by its SHA-256 digest, which the node that stores it computes.
 */
final class PurchaseReadBack {
  /** Every node takes part in a range's queries, and the driver buffers 30 MB of their rows. */
  private static final int SALES_PER_RANGE = 40_000;

  private final Map<String, Long> bounds;
  private final List<Sale> sales;
  private final List<PackedRows> storedRows = new ArrayList<>();

  private PurchaseReadBack(long firstId, long lastId, List<Sale> sales) {
    bounds = Map.of("first_id", firstId, "last_id", lastId);
    this.sales = sales;
  }

  /** Returns ranges that cover all live ids without a gap, so that an unsold row is found too. */
  static List<PurchaseReadBack> splitIntoRanges(List<Sale> sales) {
    List<Sale> sorted =
        sales.parallelStream()
            .sorted(Comparator.comparingLong(sale -> sale.purchase().purchaseId()))
            .toList();
    List<PurchaseReadBack> ranges = new ArrayList<>();
    long firstId = PurchaseIds.FIRST_LIVE_ID;
    int start = 0;
    for (int end = SALES_PER_RANGE; end < sorted.size(); end += SALES_PER_RANGE) {
      long nextId = sorted.get(end).purchase().purchaseId();
      ranges.add(new PurchaseReadBack(firstId, nextId - 1, sorted.subList(start, end)));
      firstId = nextId;
      start = end;
    }
    ranges.add(new PurchaseReadBack(firstId, Long.MAX_VALUE, sorted.subList(start, sorted.size())));
    return ranges;
  }

  void readRows(Session session) throws SQLException, InterruptedException {
    for (String queryName : List.of("read_purchases", "read_tickets")) {
      SqlTemplate query = WorkloadSql.getStatement(queryName);
      storedRows.add(
          session.runTask(
              connection -> query.executeQuery(connection, bounds, PackedRows::readResult)));
    }
  }

  /**
   * Compares the rows that were read with the sales, and releases them.
   *
   * @return the acknowledged purchases, and those with an unknown outcome that were found
   */
  List<Purchase> checkSales(Dataset dataset, int receiptBytes, Check check) {
    Map<Long, List<Row>> rowsById = new HashMap<>();
    for (PackedRows rows : storedRows) {
      for (Row row : rows.listRows()) {
        rowsById.computeIfAbsent(row.words().get(0), _ -> new ArrayList<>()).add(row);
      }
    }
    storedRows.clear();
    List<Purchase> committedPurchases = new ArrayList<>();
    byte[] receipt = new byte[receiptBytes];
    for (Sale sale : sales) {
      Purchase purchase = sale.purchase();
      List<Row> actualRows = rowsById.getOrDefault(purchase.purchaseId(), List.of());
      rowsById.remove(purchase.purchaseId());
      PackedRows generatedRows = new PackedRows();
      if (sale.result() == Result.COMMITTED
          || (sale.result() == Result.UNKNOWN && !actualRows.isEmpty())) {
        committedPurchases.add(purchase);
        PurchaseBatch batch = purchase.generateRows(dataset);
        GeneratedTable.writePurchases(batch, generatedRows);
        GeneratedTable.writeTickets(dataset, batch, receipt, generatedRows);
      }
      List<Row> expectedRows = generatedRows.listRows();
      if (actualRows.size() != expectedRows.size() || !actualRows.containsAll(expectedRows)) {
        check.addViolation(
            "purchase %d ended as %s: expected rows %s, got %s"
                .formatted(purchase.purchaseId(), sale.result(), expectedRows, actualRows));
      }
    }
    rowsById.keySet().forEach(id -> check.addViolation("purchase " + id + " was never sent"));
    return committedPurchases;
  }
}
