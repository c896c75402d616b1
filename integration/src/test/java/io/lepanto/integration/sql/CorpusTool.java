package io.lepanto.integration.sql;

import io.lepanto.integration.sql.CorpusRunner.Report;
import io.lepanto.integration.sql.CorpusRunner.Verdict;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the public sqllogictest corpus against running Lepanto and PostgreSQL servers. */
@Command(
    name = "corpus",
    mixinStandardHelpOptions = true,
    description = "Exits with 0 if no answer is wrong and 99%% of what PostgreSQL passes passes.")
public final class CorpusTool implements Callable<Integer> {
  @Option(names = "--url", required = true, description = "JDBC URL of Lepanto, with credentials.")
  String url = "";

  @Option(names = "--reference-url", required = true, description = "JDBC URL of PostgreSQL.")
  String referenceUrl = "";

  @Option(names = "--scripts", description = "Regular expression that script names must contain.")
  Pattern scriptFilter = Pattern.compile("");

  @Option(names = "--stride", description = "Runs every Nth query of each script.")
  int queryStride = 1;

  @Option(names = "--connections", description = "The number of scripts that run concurrently.")
  int connectionCount = 4;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new CorpusTool()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    Report total = new Report();
    try (CorpusRunner runner = new CorpusRunner();
        ExecutorService executor = Executors.newFixedThreadPool(connectionCount)) {
      List<Future<Report>> reports =
          runner.listScripts().stream()
              .filter(scriptFilter.asPredicate())
              .map(scriptName -> executor.submit(() -> runScript(runner, scriptName)))
              .toList();
      for (Future<Report> report : reports) {
        report
            .get()
            .counts()
            .forEach((verdict, count) -> total.counts().merge(verdict, count, Integer::sum));
      }
    }
    System.out.println("total " + total.counts());
    boolean meetsGoal =
        total.getCount(Verdict.WRONG_ANSWER) == 0
            && total.getCount(Verdict.ERROR) <= total.getCount(Verdict.PASSED) / 99;
    return meetsGoal ? 0 : 1;
  }

  private Report runScript(CorpusRunner runner, String scriptName)
      throws IOException, SQLException {
    try (Connection connection = DriverManager.getConnection(url);
        Connection reference = DriverManager.getConnection(referenceUrl)) {
      Report report = runner.runScript(scriptName, queryStride, connection, reference);
      report.failures().forEach(System.out::println);
      System.out.println(scriptName + " " + report.counts());
      return report;
    }
  }
}
