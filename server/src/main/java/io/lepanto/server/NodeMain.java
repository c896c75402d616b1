package io.lepanto.server;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.io.CompilerThreads;
import io.lepanto.common.io.HeapPopulator;
import io.lepanto.common.io.InterruptAvoidance;
import io.lepanto.common.io.ThreadPriority;
import io.lepanto.rpc.RelayGroups;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/** Runs one node in the foreground until the process receives SIGTERM or SIGINT. */
public final class NodeMain {
  private static final int EXIT_START_FAILED = 1;
  private static final int EXIT_USAGE = 2;
  private static final int EXIT_FATAL_ERROR = 3;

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
    // The scan cache, which could be mistaken for the heap, is not mapped yet.
    Optional<MemorySegment> heap = HeapPopulator.findHeap();
    WarmUp warmUp = new WarmUp(configuration);
    warmUp.runBeforeStart();
    InterruptAvoidance.avoidInterruptCpu()
        .ifPresent(
            cpuId ->
                LoggerFactory.getLogger(NodeMain.class)
                    .info("Avoiding the CPU that handles most interrupts: cpuId={}", cpuId));
    CompilerThreads.lowerPriority();
    // The quick compiler, and the collector's threads that run outside its pauses.
    List.of("C1 Compiler", "G1 ").forEach(ThreadPriority.AUXILIARY::applyToThreads);
    Node node =
        Node.startNode(
            configuration, NodeMain::haltProcess, RelayGroups.MAX_DIRECT_COUNT, warmUp::settleJvm);
    if (Runtime.getRuntime().availableProcessors() == 1) {
      heap.ifPresent(HeapPopulator::startThread);
    }
    warmUp.startBackgroundThread(node);
    Runtime.getRuntime().addShutdownHook(new Thread(node::stopGracefully, "shutdown"));
    try (ConfigurationWatcher _ =
        new ConfigurationWatcher(configurationFile, configuration, node)) {
      node.awaitClose();
    }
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
