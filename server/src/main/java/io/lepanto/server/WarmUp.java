package io.lepanto.server;

import io.lepanto.common.io.CompilerThreads;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.StringJoiner;
import org.slf4j.LoggerFactory;

/**
 * Makes the JVM load and compile a node's hot code before the node joins its cluster. See
 * journal/compilation.md.
 */
final class WarmUp {
  private static final Duration QUERIES_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration COMPILER_TIMEOUT = Duration.ofSeconds(1);

  // A large node multiplies the queries' row count, their round count and COMPILER_TIMEOUT.
  private static final int LARGE_NODE_SCALE_FACTOR = 3;
  private static final int LARGE_NODE_PROCESSOR_COUNT = 4;
  private static final int LARGE_NODE_HEAP_MEGABYTES = 3072;

  private final Path dataDirectory;
  private final WarmUpScope scope;
  private final int scaleFactor;

  WarmUp(NodeConfiguration configuration) {
    dataDirectory = configuration.dataDirectory();
    long heapMegabytes = Runtime.getRuntime().maxMemory() >> 20;
    scope = configuration.limits().warmUpScope().limitToHeap(heapMegabytes);
    boolean isLargeNode =
        Runtime.getRuntime().availableProcessors() >= LARGE_NODE_PROCESSOR_COUNT
            && heapMegabytes >= LARGE_NODE_HEAP_MEGABYTES;
    scaleFactor = isLargeNode ? LARGE_NODE_SCALE_FACTOR : 1;
  }

  /** Hides the scratch clusters' log, which would read like that of the real one. */
  void runScratchClusters() {
    if (scope == WarmUpScope.NONE) {
      return;
    }
    PrintStream log = System.err;
    System.setErr(new PrintStream(OutputStream.nullOutputStream(), false, StandardCharsets.UTF_8));
    WarmUpTimer timer = new WarmUpTimer();
    StringJoiner outcome = new StringJoiner(", ");
    try {
      // They go first, because a failure skips the remainder.
      outcome.add("transactionCount=" + WarmUpTransactions.runTransactions(dataDirectory));
      if (scope == WarmUpScope.ALL) {
        outcome.add(
            "queryCount=" + WarmUpQueries.runQueries(dataDirectory, scaleFactor, QUERIES_TIMEOUT));
      }
    } catch (IOException | RuntimeException e) {
      outcome.add("failure=" + e);
    } finally {
      System.setErr(log);
    }
    LoggerFactory.getLogger(WarmUp.class)
        .info("Warm-up ended: {}, millis={}", outcome, timer.getWallMillis());
  }

  /** Finishes the JVM's work on the scratch clusters and on the recovery of the node's data. */
  void settleJvm() {
    if (scope == WarmUpScope.NONE) {
      return;
    }
    // Each of the next two collections would copy all recovered state, in a pause of 40 to 60 ms.
    System.gc();
    System.gc();
    if (scope == WarmUpScope.ALL) {
      CompilerThreads.awaitIdle(COMPILER_TIMEOUT.multipliedBy(scaleFactor));
    }
  }
}
