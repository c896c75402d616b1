package io.lepanto.cli;

import io.lepanto.cli.cluster.NodeCommandLine;
import io.lepanto.server.NodeMain;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code lepanto node}. The launcher script executes the command line that this prints. */
@Command(name = "node", description = "Run one node in the foreground.")
final class NodeCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The node's properties file.")
  Path configurationFile = Path.of("");

  @Option(
      names = "--print-command",
      description = "Print the node's JVM command, one argument on each line, and exit.")
  boolean printsCommand;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (printsCommand) {
      NodeCommandLine.buildCommand(
              NodeMain.class,
              configurationFile.toRealPath(),
              Runtime.getRuntime().availableProcessors())
          .forEach(System.out::println);
    } else {
      NodeMain.runNode(configurationFile);
    }
    return ExitCode.OK;
  }
}
