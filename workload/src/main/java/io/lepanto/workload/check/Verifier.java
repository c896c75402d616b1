package io.lepanto.workload.check;

import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.Draws;
import io.lepanto.workload.oracle.DuckDbOracle;
import io.lepanto.workload.oracle.GeneratorOracle;
import io.lepanto.workload.sales.Ledger;
import io.lepanto.workload.sales.Ledger.Sale;
import io.lepanto.workload.sales.Purchase;
import io.lepanto.workload.sql.Answer;
import io.lepanto.workload.sql.Database;
import io.lepanto.workload.sql.WorkloadSql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks a finished draw night: the answers against the oracles, and the tables against the
 * terminals' ledgers. Sales must have ended.
 *
 * @param receiptBytes the width of the live receipts
 */
public record Verifier(Database database, Dataset dataset, int receiptBytes) {
  private static final String SEALED_TOTALS = "sealed_totals";
  private static final String PRIZE_TOTALS = "prize_totals";
  private static final List<String> HISTORY_QUERIES =
      List.of("history_tickets", "history_purchases");

  /** Runs every check, with an oracle that regenerates the whole history. */
  public List<CheckResult> runChecks(Map<String, Answer> answers, List<Ledger> ledgers)
      throws SQLException, InterruptedException {
    return runChecks(answers, ledgers, GeneratorOracle.createOracle(dataset));
  }

  /**
   * Reads the tables, and then runs every check without the database.
   *
   * @param answers the report's answers, and {@code sealed_totals} as read just after the close
   */
  public List<CheckResult> runChecks(
      Map<String, Answer> answers, List<Ledger> ledgers, GeneratorOracle oracle)
      throws SQLException, InterruptedException {
    long startNanos = System.nanoTime();
    List<Sale> sales = ledgers.stream().flatMap(ledger -> ledger.sales().stream()).toList();
    TableContents tables = TableContents.readTables(database, sales);
    System.err.printf(
        "Read the tables in %.1f s. Checking them and the answers, without the cluster%n",
        computeElapsedSeconds(startNanos));

    Check readBack = new Check("purchases_read_back");
    List<Purchase> committed =
        tables.purchaseRanges().parallelStream()
            .flatMap(range -> range.checkSales(dataset, receiptBytes, readBack).stream())
            .toList();
    SideEffectChecks sideEffects = new SideEffectChecks(tables, dataset, sales, committed);
    List<CheckResult> results = new ArrayList<>();
    results.add(readBack.getResult());
    results.add(sideEffects.checkBalances());
    results.add(sideEffects.checkRaffleEntries());
    results.add(
        sideEffects.checkClaims(
            ledgers.stream().flatMap(ledger -> ledger.claims().stream()).toList()));

    List<Purchase> closingDrawPurchases =
        committed.stream().filter(purchase -> purchase.drawId() == Draws.CLOSING_DRAW).toList();
    long oracleStartNanos = System.nanoTime();
    Map<String, List<List<String>>> expected = oracle.computeAnswers(closingDrawPurchases);
    System.err.printf(
        "Computed the expected answers from %s in %.1f s%n",
        oracle.getSummaryFileCount() == 0
            ? "the whole history"
            : oracle.getSummaryFileCount() + " summary files",
        computeElapsedSeconds(oracleStartNanos));
    Map<String, Answer> currentAnswers =
        Stream.concat(Stream.of(SEALED_TOTALS, PRIZE_TOTALS), HISTORY_QUERIES.stream())
            .collect(Collectors.toMap(name -> name, name -> tables.getResult(name).formatAnswer()));
    results.add(compareAnswers("sealed_totals", List.of(SEALED_TOTALS), expected, answers));
    results.add(
        compareAnswers("report", WorkloadSql.getReportQueries().keySet(), expected, answers));
    results.add(
        compareAnswers("totals_unchanged", List.of(SEALED_TOTALS), expected, currentAnswers));
    results.add(compareAnswers("history", HISTORY_QUERIES, expected, currentAnswers));
    results.add(compareAnswers("prizes", List.of(PRIZE_TOTALS), expected, currentAnswers));
    if (dataset.getParameters().ticketCount() <= DuckDbOracle.MAX_TICKET_COUNT) {
      Check check = new Check("oracle_equals_duckdb");
      DuckDbOracle.computeAnswers(dataset.getParameters(), closingDrawPurchases, expected.keySet())
          .forEach(
              (name, rows) ->
                  check.compareRows(name, rows, expected.getOrDefault(name, List.of())));
      results.add(check.getResult());
    }
    return results;
  }

  private static double computeElapsedSeconds(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private static CheckResult compareAnswers(
      String checkName,
      Collection<String> queryNames,
      Map<String, List<List<String>>> expected,
      Map<String, Answer> actual) {
    Check check = new Check(checkName);
    for (String name : queryNames) {
      Answer answer = actual.get(name);
      List<List<String>> expectedRows = expected.get(name);
      if (answer == null || expectedRows == null) {
        check.addViolation(name + " has no answer to compare");
      } else {
        check.compareRows(name, expectedRows, answer.rows());
      }
    }
    return check.getResult();
  }
}
