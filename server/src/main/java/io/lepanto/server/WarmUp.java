package io.lepanto.server;

import io.lepanto.common.io.CompilerThreads;
import io.lepanto.common.io.ThreadPriority;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.slf4j.LoggerFactory;

/**
 * Makes the JVM load and compile a node's hot code before clients need it. See
 * journal/compilation.md.
 */
final class WarmUp {
  private static final long HEAP_MEGABYTES = Runtime.getRuntime().maxMemory() >> 20;

  /** A small heap suggests a trial or a test, for which a quick start matters more. */
  private static final Duration QUERIES_TIMEOUT =
      Duration.ofSeconds(HEAP_MEGABYTES < 1536 ? 10 : 30);

  private static final Duration COMPILER_TIMEOUT = Duration.ofSeconds(1);

  /** Returns the number of statements that succeeded. */
  @FunctionalInterface
  private interface Phase {
    long runStatements() throws IOException;
  }

  private final Path dataDirectory;
  private final WarmUpScope scope;
  private final boolean isDeferred;

  WarmUp(NodeConfiguration configuration) {
    dataDirectory = configuration.dataDirectory();
    scope = configuration.limits().warmUpScope().limitToHeap(HEAP_MEGABYTES);
    isDeferred = scope == WarmUpScope.BACKGROUND;
  }

  /** Runs the phases that precede the node's start. */
  void runBeforeStart() {
    if (isDeferred) {
      CompilerThreads.lowerPriority();
    }
    if (scope != WarmUpScope.NONE) {
      runPhase(
          "transactions",
          () -> true,
          () -> WarmUpTransactions.runTransactions(dataDirectory, isDeferred));
    }
    if (scope == WarmUpScope.ALL) {
      WarmUpTimer timer = new WarmUpTimer();
      runPhase(
          "queries",
          () -> true,
          () -> WarmUpQueries.runQueries(dataDirectory, () -> awaitCompiler(timer)));
    }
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
      CompilerThreads.awaitIdle(COMPILER_TIMEOUT);
    }
  }

  /** Runs the deferred queries, if there are any, on a new thread once {@code node} serves. */
  void startBackgroundThread(Node node) {
    if (isDeferred) {
      Thread.ofPlatform().daemon().name("warm-up").start(() -> runDeferredQueries(node));
    }
  }

  /** A compiler without its own core would fall behind, and drop or postpone methods. */
  private static boolean awaitCompiler(WarmUpTimer timer) {
    if (Runtime.getRuntime().availableProcessors() == 1) {
      CompilerThreads.awaitIdle(COMPILER_TIMEOUT);
    }
    return !timer.hasElapsed(QUERIES_TIMEOUT);
  }

  private void runDeferredQueries(Node node) {
    node.awaitServing();
    ThreadPriority.BACKGROUND.applyToCurrentThread();
    InheritableThreadLocal<Boolean> isScratchThread = new InheritableThreadLocal<>();
    isScratchThread.set(true);
    try (BackgroundWarmUp pacer = new BackgroundWarmUp(node.getHeapBudget(), node::hasSessions)) {
      runPhase(
          "queries",
          () -> isScratchThread.get() != null,
          () -> WarmUpQueries.runQueries(dataDirectory, pacer));
    }
  }

  /** Hides the log of the scratch cluster's threads, which would read like that of the real one. */
  private static void runPhase(String name, BooleanSupplier isScratchThread, Phase phase) {
    PrintStream log = System.err;
    System.setErr(new PrintStream(filterOutput(log, isScratchThread), false, log.charset()));
    WarmUpTimer timer = new WarmUpTimer();
    String outcome;
    try {
      outcome = "statementCount=" + phase.runStatements();
    } catch (IOException | RuntimeException e) {
      outcome = "failure=" + e;
    } finally {
      System.setErr(log);
    }
    LoggerFactory.getLogger(WarmUp.class)
        .info("Warm-up ended: phase={}, {}, millis={}", name, outcome, timer.getWallMillis());
  }

  private static OutputStream filterOutput(PrintStream target, BooleanSupplier isDiscarded) {
    return new OutputStream() {
      @Override
      public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) {
        if (!isDiscarded.getAsBoolean()) {
          target.write(bytes, offset, length);
          target.flush();
        }
      }
    };
  }
}
