package io.lepanto.workload;

import io.lepanto.workload.check.CheckResult;
import io.lepanto.workload.sql.Answer;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Prints a run's answers, figures and checks as text. */
public record ResultPrinter(PrintWriter output) {
  /** Prints the first {@code rowLimit} rows of each answer. */
  public void printAnswers(RunResult result, int rowLimit) {
    result.night().answers().forEach((name, answer) -> printAnswer(name, answer, rowLimit));
  }

  public void printFigures(RunResult result) {
    Map<String, Object> figures = result.computeFigures();
    printLine(
        figures,
        "%nDraw night on %s: %d nodes, %,d tickets, receipts of %d bytes (history: %d), seed %d",
        "dialect nodes tickets receipt_bytes history_receipt_bytes seed");
    printLine(figures, "  %-31s %9.3f s", "load", "load_seconds");
    printLine(figures, "  %-31s %9.3f s", "seal", "seal_seconds");
    printLine(figures, "  %-31s %9.3f s", "settlement", "settlement_seconds");
    printLine(figures, "  %-31s %9.3f s", "report", "report_seconds");
    result
        .night()
        .querySeconds()
        .forEach(
            (name, seconds) -> output.printf(Locale.ROOT, "    %-29s %9.3f s%n", name, seconds));
    printLine(figures, "  %-31s %9.3f s", "RESULT TIME", "result_seconds");
    printLine(figures, "The report again, in seconds: %s", "repeat_report_seconds");
    printLine(
        figures,
        "  purchases meanwhile: p99 %.1f ms, max %.1f",
        "repeat_purchase_p99_ms repeat_purchase_max_ms");
    if (result.offeredRate() > 0) {
      printLine(
          figures,
          "Sales from %,d terminals: offered %,d/s, achieved %,.0f/s, %d failed, %d retried",
          "terminals offered_rate achieved_rate failed_purchases retried_purchases");
      printLine(
          figures,
          "  latency of %,d purchases: p50 %.1f ms, p99 %.1f, p99.9 %.1f, max %.1f; %d over 200 ms",
          "measured_purchases purchase_p50_ms purchase_p99_ms purchase_p999_ms purchase_max_ms"
              + " purchases_over_200_ms");
      printLine(
          figures,
          "  all sales at the full rate: max %.1f ms, %d over 200 ms; p99 before the close %.1f",
          "sales_max_ms sales_over_200_ms sales_p99_before_close_ms");
      printLine(
          figures,
          "  lateness of the load generator, included above: p99 %.1f ms, max %.1f",
          "generator_lateness_p99_ms generator_lateness_max_ms");
      printLine(figures, "  key affinity: %s", "key_affinity");
      printLine(figures, "  purchases %s%n  claims %s", "purchase_results claim_results");
      result.getErrors().forEach(error -> output.println("  error: " + error));
    }
    printLine(
        figures,
        "Fault (%s): %d report resumes; in sync %.1f s after the repair, max %.1f ms, %d over 200",
        "fault report_resumes rejoin_seconds rejoin_purchase_max_ms rejoin_purchases_over_200_ms");
    printLine(
        figures,
        "Bulk load of %,d tickets in %.1f s: purchase p99 %.1f ms, max %.1f",
        "bulk_load_tickets bulk_load_seconds bulk_load_purchase_p99_ms bulk_load_purchase_max_ms");
    output.println("Checks");
    result.checks().forEach(this::printCheck);
    printLine(
        figures,
        "Verified: %s. Rate held: %s. The result time counts: %s.",
        "verified rate_held run_counts");
    output.flush();
  }

  private void printCheck(CheckResult check) {
    output.printf(
        "  %-22s %s%n",
        check.name(), check.isPassed() ? "ok" : "FAILED (%d)".formatted(check.violationCount()));
    check.examples().forEach(example -> output.println("    " + example));
  }

  private void printLine(Map<String, Object> figures, String format, String label, String key) {
    if (figures.containsKey(key)) {
      output.printf(Locale.ROOT, format + "%n", label, figures.get(key));
    }
  }

  /** Prints the figures that {@code keys} names, separated by spaces, if the run has them all. */
  private void printLine(Map<String, Object> figures, String format, String keys) {
    List<String> keyList = List.of(keys.split(" "));
    if (figures.keySet().containsAll(keyList)) {
      output.printf(Locale.ROOT, format + "%n", keyList.stream().map(figures::get).toArray());
    }
  }

  private void printAnswer(String name, Answer answer, int rowLimit) {
    int rowCount = answer.rows().size();
    List<List<String>> lines = new ArrayList<>();
    lines.add(answer.columnNames());
    lines.addAll(answer.rows().subList(0, Math.min(rowLimit, rowCount)));
    String lineFormat =
        IntStream.range(0, answer.columnNames().size())
            .map(
                column ->
                    lines.stream().mapToInt(line -> line.get(column).length()).max().orElse(1))
            .mapToObj(width -> "  %" + width + "s")
            .collect(Collectors.joining("", "", "%n"));
    output.printf("%n%s (%d of %d rows)%n", name, lines.size() - 1, rowCount);
    lines.forEach(line -> output.printf(lineFormat, line.toArray()));
  }
}
