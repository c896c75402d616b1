package io.lepanto.workload.sales;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import io.lepanto.client.ClusterEndpoints;
import io.lepanto.client.RetryPolicy;
import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.DatasetParameters;
import io.lepanto.workload.data.Part;
import io.lepanto.workload.sql.Dialect;
import io.lepanto.workload.sql.ServerDatabase;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * {@link LocalTerminals} in a child JVM. Its standard input carries the {@link Settings} and then
 * one command a line, each answered by one line: empty for success, or else an error message. A
 * ledger travels in a temporary file. The child ends when its input does.
 */
final class TerminalProcess implements TerminalGroup {
  private static final int BASE_HEAP_MEGABYTES = 512;

  /** The driver's buffers and cached statements of a terminal and its standby, with slack. */
  private static final int TERMINAL_HEAP_KILOBYTES = 200;

  private record Settings(
      Dialect dialect,
      List<String> nodeUrls,
      Map<String, String> properties,
      DatasetParameters dataset,
      int rate,
      int terminalCount,
      int receiptBytes,
      long warmUpMillis,
      boolean hasStandby,
      long hedgeDelayMillis,
      long attemptTimeoutMillis,
      long transactionTimeoutMillis,
      boolean hasKeyAffinity,
      Part part) {
    LocalTerminals createTerminals() {
      RetryPolicy policy =
          new RetryPolicy(
              hasStandby,
              Duration.ofMillis(hedgeDelayMillis),
              Duration.ofMillis(attemptTimeoutMillis),
              Duration.ofMillis(transactionTimeoutMillis));
      return new LocalTerminals(
          new ServerDatabase(
              dialect, new ClusterEndpoints(nodeUrls, properties), policy.transactionTimeout()),
          new Dataset(dataset),
          new SalesOptions(
              rate,
              terminalCount,
              receiptBytes,
              Duration.ofMillis(warmUpMillis),
              policy,
              hasKeyAffinity),
          part);
    }
  }

  private final Process process;
  private final BufferedWriter commands;
  private final BufferedReader answers;

  /** Starts one of {@code processCount} children that share this machine. */
  TerminalProcess(
      ServerDatabase database, Dataset dataset, SalesOptions options, Part part, int processCount)
      throws SQLException {
    try {
      process =
          new ProcessBuilder(buildCommand(options.terminalCount() / part.count(), processCount))
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
    } catch (IOException error) {
      throw new SQLException("cannot start a process for terminals: " + error, error);
    }
    commands = process.outputWriter(UTF_8);
    answers = process.inputReader(UTF_8);
    RetryPolicy policy = options.retryPolicy();
    Settings settings =
        new Settings(
            database.getDialect(),
            database.getEndpoints().getNodeUrls(),
            database.getEndpoints().getProperties(),
            dataset.getParameters(),
            options.rate(),
            options.terminalCount(),
            options.receiptBytes(),
            options.warmUp().toMillis(),
            policy.hasStandby(),
            policy.hedgeDelay().toMillis(),
            policy.attemptTimeout().toMillis(),
            policy.transactionTimeout().toMillis(),
            options.hasKeyAffinity(),
            part);
    sendLine(new Gson().toJson(settings));
  }

  static void main(String[] arguments) throws IOException, InterruptedException {
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    try (LocalTerminals terminals =
        new Gson().fromJson(input.readLine(), Settings.class).createTerminals()) {
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        String answer = "";
        try {
          serveCommand(terminals, line.split(" ", 3));
        } catch (SQLException error) {
          answer = error.toString().replace('\n', ' ');
        }
        System.out.println(answer);
      }
    }
  }

  @Override
  public void connectTerminals() throws SQLException {
    runCommand("connect");
  }

  @Override
  public void startArrivals() throws SQLException {
    runCommand("start");
  }

  @Override
  public Ledger takeLedger() throws SQLException {
    return fetchLedger("take 0");
  }

  @Override
  public Ledger stopSales(Duration drainTimeout) throws SQLException {
    return fetchLedger("stop " + drainTimeout.toMillis());
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }

  private static void serveCommand(LocalTerminals terminals, String[] words)
      throws SQLException, IOException, InterruptedException {
    switch (words[0]) {
      case "connect" -> terminals.connectTerminals();
      case "start" -> terminals.startArrivals();
      case "take" -> terminals.takeLedger().writeFile(Path.of(words[2]));
      case "stop" ->
          terminals
              .stopSales(Duration.ofMillis(Long.parseLong(words[1])))
              .writeFile(Path.of(words[2]));
      default -> throw new IllegalArgumentException("unknown command: " + words[0]);
    }
  }

  /** A collector pause in a terminal would be measured as purchase latency. */
  private static List<String> buildCommand(int terminalCount, int processCount) {
    int heapMegabytes = BASE_HEAP_MEGABYTES + terminalCount * TERMINAL_HEAP_KILOBYTES / 1024;
    int processorCount = Math.max(2, Runtime.getRuntime().availableProcessors() / processCount);
    return List.of(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-Xms" + heapMegabytes + "m",
        "-Xmx" + heapMegabytes + "m",
        "-XX:+UseShenandoahGC",
        "-XX:ShenandoahGCMode=generational",
        "-XX:+UseTransparentHugePages",
        "-XX:+AlwaysPreTouch",
        "-XX:+UseCompactObjectHeaders",
        // The first broken connection would otherwise deoptimize the code of all terminals.
        "-XX:PerMethodTrapLimit=0",
        "-XX:PerBytecodeTrapLimit=0",
        "-XX:+ExitOnOutOfMemoryError",
        "-XX:ActiveProcessorCount=" + processorCount,
        // Standard output carries the answers.
        "-Xlog:disable",
        "-XX:+DisplayVMOutputToStderr",
        "-cp",
        System.getProperty("java.class.path"),
        TerminalProcess.class.getName());
  }

  private Ledger fetchLedger(String command) throws SQLException {
    try {
      Path file = Files.createTempFile("lepanto-", ".ledger");
      try {
        runCommand(command + " " + file);
        return Ledger.readFile(file);
      } finally {
        Files.delete(file);
      }
    } catch (IOException error) {
      throw createProcessError(error.toString());
    }
  }

  private void runCommand(String command) throws SQLException {
    sendLine(command);
    try {
      String answer = answers.readLine();
      if (answer == null || !answer.isEmpty()) {
        throw createProcessError(answer == null ? "it has ended" : answer);
      }
    } catch (IOException error) {
      throw createProcessError(error.toString());
    }
  }

  private void sendLine(String line) throws SQLException {
    try {
      commands.write(line + "\n");
      commands.flush();
    } catch (IOException error) {
      throw createProcessError(error.toString());
    }
  }

  private SQLException createProcessError(String reason) {
    return new SQLException(
        "the terminals' process %d failed: %s".formatted(process.pid(), reason));
  }
}
