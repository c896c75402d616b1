package io.lepanto.server;

import java.io.IOException;
import java.nio.file.Path;

/** Runs one node in the foreground until the process receives SIGTERM or SIGINT. */
public final class NodeMain {
  private static final int EXIT_START_FAILED = 1;
  private static final int EXIT_USAGE = 2;

  private NodeMain() {}

  public static void main(String[] arguments) throws InterruptedException {
    if (arguments.length != 1) {
      System.err.println("usage: NodeMain CONFIG_FILE");
      System.exit(EXIT_USAGE);
    }
    try {
      runNode(NodeConfiguration.readFile(Path.of(arguments[0])));
    } catch (ConfigurationException e) {
      System.err.println("cannot start the node: " + e.getMessage());
      System.exit(EXIT_START_FAILED);
    } catch (IOException e) {
      System.err.println("cannot start the node: " + e);
      System.exit(EXIT_START_FAILED);
    }
  }

  /** Starts a node, and returns once the JVM's shutdown has closed it. */
  public static void runNode(NodeConfiguration configuration)
      throws IOException, InterruptedException {
    Node node = Node.startNode(configuration);
    Runtime.getRuntime().addShutdownHook(new Thread(node::close, "shutdown"));
    node.awaitClose();
  }
}
