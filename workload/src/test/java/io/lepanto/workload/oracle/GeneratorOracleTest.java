package io.lepanto.workload.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.DatasetParameters;
import io.lepanto.workload.data.Draws;
import io.lepanto.workload.data.Part;
import io.lepanto.workload.data.PurchaseIds;
import io.lepanto.workload.sales.Purchase;
import io.lepanto.workload.sql.WorkloadSql;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GeneratorOracleTest {
  @TempDir Path directory;

  @ParameterizedTest(name = "tickets={0}, seed={1}, hotShare={2}")
  @CsvSource({"4000, 1, 0.11", "100003, 2, 0", "300000, 3, 0.8", "1000000, 4, 0.11"})
  void equalsDuckDb(long ticketCount, long seed, double hotShare) throws Exception {
    DatasetParameters parameters = new DatasetParameters(ticketCount, seed, hotShare, 0);
    List<Purchase> livePurchases = createPurchases(25_000, 2000);

    Map<String, List<List<String>>> answers =
        GeneratorOracle.createOracle(new Dataset(parameters)).computeAnswers(livePurchases);

    assertThat(answers.keySet()).containsAll(WorkloadSql.getReportQueries().keySet()).hasSize(14);
    assertThat(answers)
        .isEqualTo(DuckDbOracle.computeAnswers(parameters, livePurchases, answers.keySet()));
    if (ticketCount >= 1_000_000) {
      assertThat(answers.values()).noneMatch(List::isEmpty);
    }
  }

  /** The smallest history has one block for each draw, so that all parts but one are empty. */
  @ParameterizedTest(name = "tickets={0}, parts={1}")
  @CsvSource({"4000, 3", "300000, 1", "400000, 2", "1200000, 5"})
  void mergesSummariesForAnyLivePurchases(long ticketCount, int partCount) throws Exception {
    DatasetParameters parameters = new DatasetParameters(ticketCount, partCount, 0.11, 0);
    Dataset dataset = new Dataset(parameters);
    GeneratorOracle oracle = openDistributedOracle(dataset, partCount);
    assertThat(oracle.getSummaryFileCount()).isEqualTo(partCount);

    for (List<Purchase> livePurchases : List.of(createPurchases(1, 0), createPurchases(7, 3000))) {
      Map<String, List<List<String>>> answers = oracle.computeAnswers(livePurchases);

      assertThat(answers)
          .isEqualTo(GeneratorOracle.createOracle(dataset).computeAnswers(livePurchases))
          .isEqualTo(DuckDbOracle.computeAnswers(parameters, livePurchases, answers.keySet()));
    }
  }

  private GeneratorOracle openDistributedOracle(Dataset dataset, int partCount) throws IOException {
    for (int index = 0; index < partCount; index++) {
      GeneratorOracle.writeSummary(dataset, new Part(index, partCount), directory);
    }
    return GeneratorOracle.openOracle(dataset, directory);
  }

  private static List<Purchase> createPurchases(int terminalId, int purchaseCount) {
    PurchaseIds ids = new PurchaseIds(terminalId);
    return IntStream.range(0, purchaseCount)
        .mapToObj(
            index ->
                new Purchase(
                    ids.allocateId(1_800_000_000_000L),
                    Draws.CLOSING_DRAW,
                    index % 10 == 0,
                    Purchase.NO_SERIAL_NUMBER))
        .toList();
  }
}
