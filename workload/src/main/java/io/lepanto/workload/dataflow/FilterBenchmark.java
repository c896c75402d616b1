package io.lepanto.workload.dataflow;

import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.Draws;
import io.lepanto.workload.dataflow.QueryMeter.Timing;
import io.lepanto.workload.dataflow.QueryMeter.Variant;
import io.lepanto.workload.load.Loader;
import io.lepanto.workload.sql.Database;
import io.lepanto.workload.sql.Settlement;
import io.lepanto.workload.sql.SqlTemplate;
import io.lepanto.workload.sql.WorkloadSql;
import java.io.PrintStream;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Counts the rows and bytes that each query of the draw report sends between nodes: with plain
 * repartitions, with run-time filters added, and with the default settings.
 */
public record FilterBenchmark(QueryMeter meter) {
  private static final String REPARTITION = "join_distribution = repartition";

  /** Loads the history, and settles the closing draw. */
  public static void loadTables(Database database, Dataset dataset)
      throws SQLException, InterruptedException {
    Loader.loadDataset(database, dataset);
    try (Database.Session session = database.openSession(0)) {
      Settlement settlement = new Settlement(session, dataset.getDraws(), Draws.CLOSING_DRAW);
      settlement.closeDraw();
      settlement.settleDraw();
    }
  }

  public void runBenchmark(PrintStream output) throws SQLException {
    output.printf("%-30s %30s %30s %30s%n", "", "plain repartition", "with filters", "default");
    output.printf(
        "%-30s%s %10s%n",
        "query", " %10s %12s %6s".formatted("rows", "bytes", "ms").repeat(3), "less bytes");
    for (Map.Entry<String, SqlTemplate> query : WorkloadSql.getReportQueries().entrySet()) {
      // The draw is the report's only parameter.
      String sql = query.getValue().text().replace("?", Integer.toString(Draws.CLOSING_DRAW));
      List<Variant> variants =
          List.of(
              new Variant(sql, REPARTITION, "runtime_filters = off"),
              new Variant(sql, REPARTITION),
              new Variant(sql));
      List<Timing> timings = meter.timeVariants(variants);
      QueryMeter.checkEqualAnswers(query.getKey(), timings);
      output.printf("%-30s", query.getKey());
      double[] byteCounts = new double[variants.size()];
      for (int index = 0; index < variants.size(); index++) {
        AnalyzedPlan plan = meter.analyzeVariant(variants.get(index));
        byteCounts[index] = plan.sumTotals("bytes exchanged");
        output.printf(
            Locale.ROOT,
            " %10.0f %12.0f %6.1f",
            plan.sumTotals("rows exchanged"),
            byteCounts[index],
            timings.get(index).medianMillis());
      }
      output.printf(Locale.ROOT, " %9.1fx%n", byteCounts[0] / byteCounts[variants.size() - 1]);
    }
  }
}
