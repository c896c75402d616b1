package io.lepanto.server;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.io.InterruptAvoidance;
import io.lepanto.common.io.ThreadPriority;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.LoggerFactory;

/** Runs one node in the foreground until the process receives SIGTERM or SIGINT. */
public final class NodeMain {
  private static final int EXIT_START_FAILED = 1;

  /** A smaller heap suggests a test cluster, for which a quick start matters more. */
  public static final int MIN_QUERY_WARM_UP_HEAP_MEGABYTES = 600;

  private static final int EXIT_USAGE = 2;
  private static final int EXIT_FATAL_ERROR = 3;

  /** About what 5,000 transactions and their compilation take, over all cores. */
  private static final long WARM_UP_CPU_MILLIS = 12_000;

  /** Leaves time for two failovers and their fail-backs. */
  private static final long MIN_WARM_UP_MILLIS = 4_000;

  /**
   * The JVM option {@code -Dlepanto.warmUpMillis=0} trades first-request latency for a quick start.
   */
  private static final Duration WARM_UP_DURATION =
      Duration.ofMillis(
          Long.getLong(
              "lepanto.warmUpMillis",
              Math.max(
                  MIN_WARM_UP_MILLIS,
                  WARM_UP_CPU_MILLIS / Runtime.getRuntime().availableProcessors())));

  /** A smaller heap has no room for the scratch cluster, and suggests many nodes on one machine. */
  private static final long MIN_WARM_UP_HEAP_BYTES = 500 << 20;

  private NodeMain() {}

  public static void main(String[] arguments) {
    if (arguments.length != 1) {
      System.err.println("usage: NodeMain CONFIG_FILE");
      System.exit(EXIT_USAGE);
    }
    try {
      runNode(Path.of(arguments[0]));
    } catch (ConfigurationException e) {
      System.err.println("cannot start the node: " + e.getMessage());
      System.exit(EXIT_START_FAILED);
    } catch (IOException | UncheckedIOException | DatabaseException e) {
      System.err.println("cannot start the node: " + e);
      System.exit(EXIT_START_FAILED);
    }
  }

  /** Starts a node, and returns once the JVM's shutdown has closed it. */
  public static void runNode(Path configurationFile) throws IOException {
    NodeConfiguration configuration = NodeConfiguration.readFile(configurationFile);
    StartupChecks.checkNode(configuration);
    warmUp(configuration);
    InterruptAvoidance.avoidInterruptCpu()
        .ifPresent(
            cpuId ->
                LoggerFactory.getLogger(NodeMain.class)
                    .info("Avoiding the CPU that handles most interrupts: cpuId={}", cpuId));
    // Compilation comes in bursts when the load changes, which is when commits need the CPU most.
    ThreadPriority.COMPILER.applyToNamedThreads("C2 Compiler");
    Node node = Node.startNode(configuration, NodeMain::haltProcess);
    Runtime.getRuntime().addShutdownHook(new Thread(node::stopGracefully, "shutdown"));
    try (ConfigurationWatcher _ =
        new ConfigurationWatcher(configurationFile, configuration, node)) {
      node.awaitClose();
    }
  }

  /** Hides the scratch cluster's log, which would read like that of the real one. */
  private static void warmUp(NodeConfiguration configuration) {
    if (WARM_UP_DURATION.isZero() || Runtime.getRuntime().maxMemory() < MIN_WARM_UP_HEAP_BYTES) {
      return;
    }
    PrintStream log = System.err;
    System.setErr(new PrintStream(OutputStream.nullOutputStream(), false, StandardCharsets.UTF_8));
    String outcome;
    try {
      long count =
          WarmUp.runTransactions(
              configuration.dataDirectory(), WarmUpQueries.chooseDuration(), WARM_UP_DURATION);
      outcome = "transactionCount=" + count;
    } catch (IOException | RuntimeException e) {
      outcome = "failure=" + e;
    } finally {
      System.setErr(log);
    }
    System.gc(); // The scratch cluster would otherwise be collected during the first traffic.
    LoggerFactory.getLogger(NodeMain.class).info("Warm-up ended: {}", outcome);
  }

  /** Stops as a crash would, since the node's state can no longer be trusted. */
  private static void haltProcess(Throwable failure) {
    try {
      LoggerFactory.getLogger(NodeMain.class).error("Stopping after a fatal error", failure);
    } finally {
      Runtime.getRuntime().halt(EXIT_FATAL_ERROR);
    }
  }
}
