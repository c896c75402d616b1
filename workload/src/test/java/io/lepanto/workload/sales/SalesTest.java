package io.lepanto.workload.sales;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lepanto.client.ClusterEndpoints;
import io.lepanto.client.PostgresServer;
import io.lepanto.client.RetryPolicy;
import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.DatasetParameters;
import io.lepanto.workload.data.Part;
import io.lepanto.workload.load.Loader;
import io.lepanto.workload.sql.Dialect;
import io.lepanto.workload.sql.ServerDatabase;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SalesTest {
  private static final Dataset DATASET = new Dataset(new DatasetParameters(100_000, 7, 0.11, 0));
  private static final SalesOptions OPTIONS =
      new SalesOptions(200, 8, 100, Duration.ZERO, RetryPolicy.DEFAULT);

  @Test
  void recordsEveryPurchaseOfChildProcessesOnceAcrossReconnection() throws Exception {
    PostgresServer server = PostgresServer.startServer();
    try {
      ServerDatabase database = createDatabase(PostgresServer.buildUrl(server.getPort()));
      Loader.loadDataset(database, DATASET);
      List<Ledger> ledgers = new ArrayList<>();
      try (Sales sales = Sales.startSales(database, DATASET, OPTIONS, Part.WHOLE, true)) {
        sales.reconnectTerminals();
        while (Ledger.mergeLedgers(ledgers).sales().size() < 100) {
          ledgers.add(sales.takeLedger());
        }
        ledgers.add(sales.stopSales());
      }
      Ledger ledger = Ledger.mergeLedgers(ledgers);
      assertThat(ledger.errors()).isEmpty();
      SalesTables.checkTotals(database, DATASET, ledger.sales());
    } finally {
      server.stopServer();
    }
  }

  @Test
  void reportsRefusedLoginOfChildProcess() throws Exception {
    PostgresServer server = PostgresServer.startServer();
    try {
      String url =
          PostgresServer.buildUrl(server.getPort()).replace("user=postgres", "user=absent");
      assertThatThrownBy(
              () -> Sales.startSales(createDatabase(url), DATASET, OPTIONS, Part.WHOLE, true))
          .isInstanceOf(SQLException.class)
          .hasMessageContaining("role \"absent\" does not exist");
    } finally {
      server.stopServer();
    }
  }

  private static ServerDatabase createDatabase(String url) {
    return new ServerDatabase(
        Dialect.POSTGRESQL, ClusterEndpoints.parseUrl(url), Duration.ofMinutes(1));
  }
}
