package io.lepanto.server;

import io.lepanto.common.error.DatabaseException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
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
      runNode(NodeConfiguration.readFile(Path.of(arguments[0])));
    } catch (ConfigurationException e) {
      System.err.println("cannot start the node: " + e.getMessage());
      System.exit(EXIT_START_FAILED);
    } catch (IOException | UncheckedIOException | DatabaseException e) {
      System.err.println("cannot start the node: " + e);
      System.exit(EXIT_START_FAILED);
    }
  }

  /** Starts a node, and returns once the JVM's shutdown has closed it. */
  public static void runNode(NodeConfiguration configuration) throws IOException {
    Node node = Node.startNode(configuration, NodeMain::haltProcess);
    Runtime.getRuntime().addShutdownHook(new Thread(node::close, "shutdown"));
    node.awaitClose();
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
