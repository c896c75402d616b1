package io.lepanto.workload;

import io.lepanto.workload.data.Draws;
import io.lepanto.workload.data.Timestamps;
import io.lepanto.workload.sql.Answer;
import io.lepanto.workload.sql.Database;
import io.lepanto.workload.sql.Database.ReportSession;
import io.lepanto.workload.sql.Database.Session;
import io.lepanto.workload.sql.QueryResult;
import io.lepanto.workload.sql.Settlement;
import io.lepanto.workload.sql.WorkloadSql;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/** Seals and settles draw 40, runs the report, and times each step. */
record NightRunner(Database database, Draws draws, int gatewayNode, @Nullable Fault fault) {
  /** The fault begins with the first query that reads the whole history. */
  private static final String FAULT_QUERY = "watched_purchases";

  NightRecord runNight(long fullRateMicros, int repeatCount)
      throws SQLException, IOException, InterruptedException {
    FutureTask<Boolean> injection = new FutureTask<>(this::injectFault);
    Map<String, Answer> answers = new LinkedHashMap<>();
    Map<String, Double> querySeconds = new LinkedHashMap<>();
    try (Session session = database.openSession(gatewayNode);
        ReportSession report = database.openReportSession(gatewayNode)) {
      Settlement settlement = new Settlement(session, draws, Draws.CLOSING_DRAW);
      long closeMicros = Timestamps.getCurrentMicros();
      settlement.closeDraw();
      answers.put("sealed_totals", settlement.readSealedTotals());
      long sealedMicros = Timestamps.getCurrentMicros();
      settlement.settleDraw();
      long settledMicros = Timestamps.getCurrentMicros();
      long reportedMicros = settledMicros;
      for (String name : WorkloadSql.getReportQueries().keySet()) {
        if (name.equals(FAULT_QUERY)) {
          Thread.ofPlatform().name("fault").start(injection);
        }
        long startMicros = Timestamps.getCurrentMicros();
        QueryResult result = report.runQuery(name, Map.of("draw", Draws.CLOSING_DRAW));
        reportedMicros = Timestamps.getCurrentMicros();
        querySeconds.put(name, RunResult.computeSeconds(startMicros, reportedMicros));
        answers.put(name, result.formatAnswer());
      }
      injection.get();
      return new NightRecord(
          fullRateMicros,
          closeMicros,
          sealedMicros,
          settledMicros,
          reportedMicros,
          querySeconds,
          answers,
          report.getResumeCount(),
          repeatReport(repeatCount, answers),
          null,
          null);
    } catch (ExecutionException error) {
      throw new IOException("the fault could not be injected: " + error.getCause(), error);
    }
  }

  /** Times further runs, each on a new snapshot, and fails unless they give the same answers. */
  private List<Double> repeatReport(int repeatCount, Map<String, Answer> expectedAnswers)
      throws SQLException, InterruptedException {
    List<Double> repeatSeconds = new ArrayList<>();
    while (repeatSeconds.size() < repeatCount) {
      try (ReportSession report = database.openReportSession(gatewayNode)) {
        long startMicros = Timestamps.getCurrentMicros();
        for (String name : WorkloadSql.getReportQueries().keySet()) {
          QueryResult result = report.runQuery(name, Map.of("draw", Draws.CLOSING_DRAW));
          if (!result.formatAnswer().equals(expectedAnswers.get(name))) {
            throw new SQLException("a repeated query gave another answer: query=" + name);
          }
        }
        repeatSeconds.add(RunResult.computeSeconds(startMicros, Timestamps.getCurrentMicros()));
      }
    }
    return repeatSeconds;
  }

  private boolean injectFault() throws IOException, InterruptedException {
    if (fault != null) {
      fault.injectFault();
    }
    return true;
  }
}
