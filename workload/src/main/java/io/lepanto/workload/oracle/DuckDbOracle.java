package io.lepanto.workload.oracle;

import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.DatasetParameters;
import io.lepanto.workload.data.Draws;
import io.lepanto.workload.data.GeneratedTable;
import io.lepanto.workload.data.PurchaseBatch;
import io.lepanto.workload.data.PurchaseIds;
import io.lepanto.workload.load.Loader;
import io.lepanto.workload.sales.Purchase;
import io.lepanto.workload.sql.Database;
import io.lepanto.workload.sql.Database.Session;
import io.lepanto.workload.sql.DuckDbDatabase;
import io.lepanto.workload.sql.Settlement;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The oracle for small scales: the workload's own SQL, run by DuckDB on the same rows. */
public final class DuckDbOracle {
  /** The largest history for which a run also consults this oracle. */
  public static final long MAX_TICKET_COUNT = 5_000_000;

  private DuckDbOracle() {}

  /**
   * Returns the rows of each named statement after the settlement of draw 40.
   *
   * @param livePurchases the committed purchases for draw 40
   */
  public static Map<String, List<List<String>>> computeAnswers(
      DatasetParameters parameters, List<Purchase> livePurchases, Collection<String> queryNames)
      throws SQLException, InterruptedException {
    // No query reads a receipt, and the other columns do not depend on its width.
    Dataset dataset =
        new Dataset(
            new DatasetParameters(
                parameters.ticketCount(), parameters.seed(), parameters.hotShare(), 0));
    try (Database database = new DuckDbDatabase(DuckDbDatabase.IN_MEMORY_URL);
        Session session = database.openSession(0)) {
      Loader.loadDataset(database, dataset);
      session.runTask(connection -> appendPurchases(database, connection, dataset, livePurchases));
      Settlement settlement = new Settlement(session, dataset.getDraws(), Draws.CLOSING_DRAW);
      settlement.closeDraw();
      settlement.settleDraw();
      Map<String, List<List<String>>> answers = new LinkedHashMap<>();
      for (String name : queryNames) {
        answers.put(
            name,
            session
                .runQuery(
                    name,
                    Map.of("draw", Draws.CLOSING_DRAW, "first_live_id", PurchaseIds.FIRST_LIVE_ID))
                .formatAnswer()
                .rows());
      }
      return answers;
    }
  }

  private static boolean appendPurchases(
      Database database, Connection connection, Dataset dataset, List<Purchase> purchases)
      throws SQLException {
    List<PurchaseBatch> batches =
        purchases.stream().map(purchase -> purchase.generateRows(dataset)).toList();
    database.appendRows(
        connection,
        GeneratedTable.PURCHASES.getTableName(),
        writer -> batches.forEach(batch -> GeneratedTable.writePurchases(batch, writer)));
    database.appendRows(
        connection,
        GeneratedTable.TICKETS.getTableName(),
        writer ->
            batches.forEach(
                batch -> GeneratedTable.writeTickets(dataset, batch, new byte[0], writer)));
    return true;
  }
}
