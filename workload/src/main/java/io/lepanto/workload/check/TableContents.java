package io.lepanto.workload.check;

import io.lepanto.workload.data.Draws;
import io.lepanto.workload.data.Players;
import io.lepanto.workload.data.PurchaseIds;
import io.lepanto.workload.sales.Ledger.Sale;
import io.lepanto.workload.sql.Database;
import io.lepanto.workload.sql.Database.Session;
import io.lepanto.workload.sql.ParallelSessions;
import io.lepanto.workload.sql.QueryResult;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Everything that the checks need from the database. It is read through several gateways at once,
 * and nothing is compared meanwhile, so that the cluster is needed only briefly.
 */
record TableContents(Map<String, QueryResult> results, List<PurchaseReadBack> purchaseRanges) {
  private static final List<String> QUERY_NAMES =
      List.of(
          "history_tickets",
          "history_purchases",
          "read_balances",
          "prize_totals",
          "sealed_totals",
          "read_claims",
          "read_raffle_entries");
  private static final Map<String, Object> QUERY_PARAMETERS =
      Map.of(
          "draw",
          Draws.CLOSING_DRAW,
          "first_live_id",
          PurchaseIds.FIRST_LIVE_ID,
          "usual_balance_cents",
          Players.USUAL_BALANCE_CENTS);
  private static final int MIN_SESSION_COUNT = 8;
  private static final int MAX_SESSION_COUNT = 32;
  private static final int NODES_PER_SESSION = 8;

  @FunctionalInterface
  private interface Read {
    void runRead(Session session) throws SQLException, InterruptedException;
  }

  static TableContents readTables(Database database, List<Sale> sales)
      throws SQLException, InterruptedException {
    Map<String, QueryResult> results = new ConcurrentHashMap<>();
    List<PurchaseReadBack> purchaseRanges = PurchaseReadBack.splitIntoRanges(sales);
    List<Read> reads = new ArrayList<>();
    for (String name : QUERY_NAMES) {
      reads.add(session -> results.put(name, session.runQuery(name, QUERY_PARAMETERS)));
    }
    purchaseRanges.forEach(range -> reads.add(range::readRows));
    int sessionCount =
        Math.clamp(
            database.getNodeCount() / NODES_PER_SESSION,
            Math.min(MIN_SESSION_COUNT, Runtime.getRuntime().availableProcessors()),
            MAX_SESSION_COUNT);
    ParallelSessions.processItems(
        database, sessionCount, reads, (session, read) -> read.runRead(session));
    return new TableContents(results, purchaseRanges);
  }

  QueryResult getResult(String queryName) {
    return Objects.requireNonNull(results.get(queryName), queryName);
  }
}
