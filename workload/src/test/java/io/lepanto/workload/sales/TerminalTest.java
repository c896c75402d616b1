package io.lepanto.workload.sales;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.client.ClusterEndpoints;
import io.lepanto.client.PostgresServer;
import io.lepanto.client.RetryPolicy;
import io.lepanto.client.TerminalClient;
import io.lepanto.workload.DrawNight;
import io.lepanto.workload.Phase;
import io.lepanto.workload.RunPlan;
import io.lepanto.workload.check.CheckResult;
import io.lepanto.workload.check.Verifier;
import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.DatasetParameters;
import io.lepanto.workload.data.Part;
import io.lepanto.workload.load.LoadOptions;
import io.lepanto.workload.sql.Database;
import io.lepanto.workload.sql.Dialect;
import io.lepanto.workload.sql.ServerDatabase;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TerminalTest {
  private static final Dataset DATASET = new Dataset(new DatasetParameters(100_000, 7, 0.11, 0));
  private static final int PURCHASE_COUNT = 4000;

  /** A fixed time fixes the purchase ids, and with them the accounts and the amounts. */
  private static final long START_MICROS =
      Instant.parse("2026-12-01T00:00:00Z").getEpochSecond() * 1_000_000;

  @Test
  void recordsDebitsThatExceedTheBalanceAsJustifiedRejections() throws Exception {
    PostgresServer server = PostgresServer.startServer();
    try {
      ClusterEndpoints endpoints =
          ClusterEndpoints.parseUrl(PostgresServer.buildUrl(server.getPort()));
      Database database = new ServerDatabase(Dialect.POSTGRESQL, endpoints, Duration.ofMinutes(1));
      loadTables(database);

      Ledger ledger = sellToAccounts(endpoints);

      assertThat(ledger.sales()).hasSize(PURCHASE_COUNT);
      assertThat(ledger.sales().stream().map(Ledger.Sale::result).distinct())
          .containsExactlyInAnyOrder(Result.COMMITTED, Result.INSUFFICIENT_BALANCE);
      assertThat(new Verifier(database, DATASET, 0).runChecks(Map.of(), List.of(ledger)))
          .filteredOn(CheckResult::isPassed)
          .map(CheckResult::name)
          .contains("account_balances", "purchases_read_back");
    } finally {
      server.stopServer();
    }
  }

  private static void loadTables(Database database) throws Exception {
    RunPlan plan =
        new RunPlan(
            EnumSet.of(Phase.CREATE, Phase.LOAD, Phase.PREPARE),
            Part.WHOLE,
            new LoadOptions(4, 10_000, false, 0),
            new SalesOptions(0, 2, 0, Duration.ZERO, RetryPolicy.DEFAULT),
            Duration.ZERO,
            0,
            0,
            null);
    new DrawNight(database, DATASET, plan, null).runPhases();
  }

  private static Ledger sellToAccounts(ClusterEndpoints endpoints) throws Exception {
    Terminal terminal =
        new Terminal(
            1,
            TerminalClient.openClient(endpoints, 0, RetryPolicy.DEFAULT),
            new SalesTransactions(Dialect.POSTGRESQL, DATASET, 0),
            false);
    for (int index = 0; index < PURCHASE_COUNT; index++) {
      terminal.submitRequest(
          new Request.PurchaseRequest(
              START_MICROS + 1000L * index, true, Purchase.NO_SERIAL_NUMBER));
    }
    terminal.submitRequest(new Request.EndOfSales());
    Ledger ledger = terminal.serveRequests();
    terminal.disconnect();
    return ledger;
  }
}
