package io.lepanto.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lepanto.client.ClusterEndpoints;
import io.lepanto.client.FaultyProxy;
import io.lepanto.client.PostgresServer;
import io.lepanto.client.RetryPolicy;
import io.lepanto.workload.check.CheckResult;
import io.lepanto.workload.check.Verifier;
import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.DatasetParameters;
import io.lepanto.workload.data.Part;
import io.lepanto.workload.load.LoadOptions;
import io.lepanto.workload.sales.Ledger;
import io.lepanto.workload.sales.Ledger.Claim;
import io.lepanto.workload.sales.Ledger.Sale;
import io.lepanto.workload.sales.Purchase;
import io.lepanto.workload.sales.Result;
import io.lepanto.workload.sales.SalesOptions;
import io.lepanto.workload.sql.Answer;
import io.lepanto.workload.sql.Database;
import io.lepanto.workload.sql.Dialect;
import io.lepanto.workload.sql.ServerDatabase;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs one draw night on PostgreSQL, behind two proxies as nodes, one of which starts to lose its
 * responses during the report. Then plants errors in the outcome, which the checks must find.
 */
class DrawNightTest {
  private static final int RECEIPT_BYTES = 100;
  private static final Dataset DATASET = new Dataset(new DatasetParameters(100_000, 7, 0.11, 13));
  private static final String LAST_SALE = "purchase_id = (SELECT max(purchase_id) FROM purchases)";

  private static PostgresServer server;
  private static Database database;
  private static RunResult result;

  @BeforeAll
  static void runDrawNight() throws Exception {
    server = PostgresServer.startServer();
    database = createDatabase(server.getPort());
    try (FaultyProxy proxy = new FaultyProxy(server.getPort())) {
      Fault fault =
          new Fault() {
            @Override
            public String getDescription() {
              return "lose the responses of node 1";
            }

            @Override
            public void injectFault() {
              proxy.loseResponses();
            }

            @Override
            public void repairFault() {}
          };
      Database proxied = createDatabase(server.getPort(), proxy.getPort());
      result =
          new DrawNight(proxied, DATASET, createPlan(Phase.DEFAULT), fault)
              .runPhases()
              .orElseThrow();
    }
  }

  @AfterAll
  static void stopServer() throws IOException, InterruptedException {
    server.stopServer();
  }

  @Test
  void verifiesRunWithRejectionsAndRetries() {
    assertThat(result.checks()).hasSize(10).allMatch(CheckResult::isPassed);
    assertThat(result.getErrors()).isEmpty();
    assertThat(result.isSuccessful()).isTrue();
    // Which accounts are debited depends on the wall clock; TerminalTest covers their rejections.
    assertThat(getLedger().sales().stream().map(Sale::result).distinct())
        .filteredOn(outcome -> outcome != Result.INSUFFICIENT_BALANCE)
        .containsExactlyInAnyOrder(Result.COMMITTED, Result.DRAW_CLOSED, Result.SERIAL_NUMBER_SOLD);
    assertThat(getLedger().claims().stream().map(Claim::result).distinct())
        .containsExactlyInAnyOrder(Result.COMMITTED, Result.ALREADY_CLAIMED);
    assertThat(getLedger().sales()).anyMatch(sale -> sale.attemptCount() > 2);
  }

  @Test
  void doesNotCountRunWithSlowPurchaseBeforeTheClose() {
    long fullRateMicros = result.night().fullRateMicros();
    List<Sale> sales = new ArrayList<>(getLedger().sales());
    sales.add(
        new Sale(
            sales.getFirst().purchase(),
            Result.COMMITTED,
            fullRateMicros - 900_000_000,
            fullRateMicros,
            1,
            0));
    Map<String, Object> figures =
        new RunResult(
                result.settings(),
                result.offeredRate(),
                result.night(),
                List.of(new Ledger(sales, List.of(), 0, List.of())),
                result.checks())
            .computeFigures();
    assertThat(figures).containsEntry("run_counts", false);
    assertThat((double) figures.get("sales_max_ms")).isGreaterThanOrEqualTo(900_000);
    assertThat((double) figures.get("purchase_max_ms")).isLessThan(900_000);
  }

  @Test
  void measuresPurchasesDuringTheBulkLoad() {
    Map<String, Object> figures = result.computeFigures();
    assertThat((long) figures.get("bulk_load_tickets")).isBetween(1L, 10_000L);
    assertThat((double) figures.get("bulk_load_purchase_max_ms")).isPositive();
  }

  @ParameterizedTest(name = "{0}: {2}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "purchases_read_back | tickets | DELETE FROM tickets WHERE line_number = 1 AND "
            + LAST_SALE,
        "purchases_read_back | tickets | UPDATE tickets SET receipt = sha256(receipt) WHERE "
            + LAST_SALE,
        "purchases_read_back | tickets | UPDATE tickets"
            + " SET receipt = set_bit(receipt, 799, 1 - get_bit(receipt, 799)) WHERE "
            + LAST_SALE,
        "purchases_read_back | tickets | UPDATE tickets SET receipt = NULL WHERE " + LAST_SALE,
        "purchases_read_back | purchases | UPDATE purchases SET player_id = 0"
            + " WHERE player_id IS NULL AND purchase_id > 100000",
        "purchases_read_back | purchases | UPDATE purchases"
            + " SET sold_at = sold_at + interval '1 microsecond' WHERE "
            + LAST_SALE,
        "purchases_read_back | purchases | DELETE FROM purchases WHERE " + LAST_SALE,
        "purchases_read_back | purchases | INSERT INTO purchases"
            + " VALUES (1::bigint << 50, 41, 1, 1, NULL, 200, now())",
        "totals_unchanged | tickets | UPDATE tickets SET draw_id = 40 WHERE purchase_id = 1",
        "history | tickets | DELETE FROM tickets WHERE purchase_id = 1",
        "history | tickets | UPDATE tickets SET stake_cents = 201 WHERE purchase_id = 1",
        "history | purchases | UPDATE purchases SET terminal_id = 0 WHERE purchase_id = 1",
        "history | purchases | UPDATE purchases SET sold_at = now() WHERE purchase_id = 1",
        "prizes | prizes | UPDATE prizes SET prize_cents = 1 WHERE match_count = 6",
        "account_balances | accounts | UPDATE accounts SET balance_cents = balance_cents + 1"
            + " WHERE player_id = (SELECT min(player_id) FROM accounts)",
        "raffle_entries | raffle_entries | DELETE FROM raffle_entries WHERE serial_number = 1",
        "prize_claims | prizes | UPDATE prizes SET claimed_at = NULL"
      })
  void findsErrorPlantedInTable(String expectedCheck, String tableName, String statement)
      throws Exception {
    server.executeSql("CREATE TABLE saved AS TABLE %s; %s".formatted(tableName, statement));
    try {
      assertThat(findFailedChecks(result.night().answers(), getLedger())).contains(expectedCheck);
    } finally {
      server.executeSql(
          "TRUNCATE %1$s; INSERT INTO %1$s TABLE saved; DROP TABLE saved".formatted(tableName));
    }
  }

  @Test
  void findsWrongValueInEveryAnswer() throws Exception {
    Map<String, Answer> answers = new HashMap<>();
    result
        .night()
        .answers()
        .forEach(
            (name, answer) -> {
              List<List<String>> rows = new ArrayList<>(answer.rows());
              List<String> lastRow = new ArrayList<>(rows.removeLast());
              lastRow.add(lastRow.removeLast() + "0");
              rows.add(lastRow);
              answers.put(name, new Answer(answer.columnNames(), rows));
            });
    assertThat(runChecks(answers, getLedger()))
        .filteredOn(check -> !check.isPassed())
        .map(check -> check.name() + " " + check.violationCount())
        .containsExactly("sealed_totals 1", "report 10");
  }

  @ParameterizedTest(name = "{0} recorded as {1}")
  @CsvSource({
    "COMMITTED, DRAW_CLOSED, purchases_read_back",
    "DRAW_CLOSED, COMMITTED, sealed_totals",
    "SERIAL_NUMBER_SOLD, COMMITTED, raffle_entries"
  })
  void findsWrongOutcomeOfPurchase(Result actual, Result recorded, String expectedCheck)
      throws Exception {
    assertThat(findFailedChecks(result.night().answers(), replaceResults(actual, recorded)))
        .contains(expectedCheck);
  }

  /** Rejected purchases with ids just below the others move half of those to a second range. */
  @Test
  void readsBackSeveralRangesOfIds() throws Exception {
    List<Sale> sales = new ArrayList<>(getLedger().sales());
    long firstId =
        sales.stream().mapToLong(sale -> sale.purchase().purchaseId()).min().orElseThrow();
    for (int offset = 1; offset <= 40_000 - getLedger().sales().size() / 2; offset++) {
      Purchase purchase = new Purchase(firstId - offset, 40, false, Purchase.NO_SERIAL_NUMBER);
      sales.add(new Sale(purchase, Result.DRAW_CLOSED, 0, 0, 1, 0));
    }
    Ledger ledger = new Ledger(sales, getLedger().claims(), 0, List.of());
    assertThat(findFailedChecks(result.night().answers(), ledger)).isEmpty();
  }

  @Test
  void resolvesUnknownOutcomesByReadingBack() throws Exception {
    Ledger ledger = replaceResults(Result.COMMITTED, Result.UNKNOWN);
    assertThat(findFailedChecks(result.night().answers(), ledger)).isEmpty();
  }

  @Test
  void findsPrizePaidTwice() throws Exception {
    List<Claim> claims =
        getLedger().claims().stream()
            .map(
                old ->
                    new Claim(
                        old.ticket(), old.claimedAtMicros(), Result.COMMITTED, old.paidCents()))
            .toList();
    Ledger ledger = new Ledger(getLedger().sales(), claims, 0, List.of());
    assertThat(findFailedChecks(result.night().answers(), ledger)).containsExactly("prize_claims");
  }

  @Test
  void refusesDatasetThatWasNotLoaded() {
    Dataset otherDataset = new Dataset(new DatasetParameters(100_000, 8, 0.11, 13));
    RunPlan plan = createPlan(EnumSet.of(Phase.LOAD));
    assertThatThrownBy(() -> new DrawNight(database, otherDataset, plan, null).runPhases())
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("--seed 7");
  }

  @Test
  void keepsTablesThatItDidNotCreate() throws SQLException {
    server.executeSql("ALTER TABLE draw_night_parameters RENAME TO renamed");
    try {
      RunPlan plan = createPlan(EnumSet.of(Phase.CREATE));
      assertThatThrownBy(() -> new DrawNight(database, DATASET, plan, null).runPhases())
          .isInstanceOf(SQLException.class)
          .hasMessageContaining("--drop-existing");
      assertThat(server.queryLong("SELECT count(*) FROM draws")).isEqualTo(41);
    } finally {
      server.executeSql("ALTER TABLE renamed RENAME TO draw_night_parameters");
    }
  }

  private static Ledger getLedger() {
    return result.ledgers().getFirst();
  }

  private static Ledger replaceResults(Result actual, Result recorded) {
    List<Sale> sales =
        getLedger().sales().stream()
            .map(
                old ->
                    old.result() == actual ? new Sale(old.purchase(), recorded, 0, 0, 1, 0) : old)
            .toList();
    return new Ledger(sales, getLedger().claims(), 0, List.of());
  }

  private static List<String> findFailedChecks(Map<String, Answer> answers, Ledger ledger)
      throws SQLException, InterruptedException {
    return runChecks(answers, ledger).stream()
        .filter(check -> !check.isPassed())
        .map(CheckResult::name)
        .toList();
  }

  private static List<CheckResult> runChecks(Map<String, Answer> answers, Ledger ledger)
      throws SQLException, InterruptedException {
    return new Verifier(database, DATASET, RECEIPT_BYTES).runChecks(answers, List.of(ledger));
  }

  private static Database createDatabase(int... ports) {
    return new ServerDatabase(
        Dialect.POSTGRESQL,
        ClusterEndpoints.parseUrl(PostgresServer.buildUrl(ports)),
        Duration.ofMinutes(1));
  }

  private static RunPlan createPlan(Set<Phase> phases) {
    SalesOptions sales =
        new SalesOptions(1000, 16, RECEIPT_BYTES, Duration.ofSeconds(2), RetryPolicy.DEFAULT);
    return new RunPlan(
        phases, Part.WHOLE, new LoadOptions(4, 10_000, false, 1), sales, Duration.ZERO, 0, 1, null);
  }
}
