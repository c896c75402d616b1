package io.lepanto.workload.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.DatasetParameters;
import io.lepanto.workload.data.Draws;
import io.lepanto.workload.data.PurchaseIds;
import io.lepanto.workload.sales.Purchase;
import io.lepanto.workload.sql.WorkloadSql;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GeneratorOracleTest {
  @ParameterizedTest(name = "tickets={0}, seed={1}, hotShare={2}")
  @CsvSource({"4000, 1, 0.11", "100003, 2, 0", "300000, 3, 0.8", "1000000, 4, 0.11"})
  void equalsDuckDb(long ticketCount, long seed, double hotShare) throws Exception {
    DatasetParameters parameters = new DatasetParameters(ticketCount, seed, hotShare, 0);
    PurchaseIds ids = new PurchaseIds(25_000);
    List<Purchase> livePurchases =
        IntStream.range(0, 2000)
            .mapToObj(
                index ->
                    new Purchase(
                        ids.allocateId(1_800_000_000_000L),
                        Draws.CLOSING_DRAW,
                        index % 10 == 0,
                        Purchase.NO_SERIAL_NUMBER))
            .toList();

    Map<String, List<List<String>>> answers =
        GeneratorOracle.computeAnswers(new Dataset(parameters), livePurchases);

    assertThat(answers.keySet()).containsAll(WorkloadSql.getReportQueries().keySet()).hasSize(12);
    assertThat(answers)
        .isEqualTo(DuckDbOracle.computeAnswers(parameters, livePurchases, answers.keySet()));
    if (ticketCount >= 1_000_000) {
      assertThat(answers.values()).noneMatch(List::isEmpty);
    }
  }
}
