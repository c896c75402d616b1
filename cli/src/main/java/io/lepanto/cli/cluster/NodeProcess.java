package io.lepanto.cli.cluster;

import io.lepanto.common.io.FileModes;
import io.lepanto.server.NodeConfiguration;
import io.lepanto.server.NodeMain;
import io.lepanto.server.StartupChecks;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The operating system process of one local node, found through its pid file. A pid that now
 * belongs to another program is never signalled.
 */
final class NodeProcess {
  static final String CONFIGURATION_FILE = "node.properties";
  static final Pattern FILE_NAMES = Pattern.compile("node\\.properties|log|pid|data|tls");

  private static final Path SETSID_PROGRAM = Path.of("/usr/bin/setsid");
  private static final int LOG_TAIL_LINES = 15;

  private final Path directory;
  private volatile Optional<ProcessHandle> launchedProcess = Optional.empty();

  NodeProcess(Path directory) {
    this.directory = directory;
  }

  Path getConfigurationFile() {
    return directory.resolve(CONFIGURATION_FILE);
  }

  Path getLogFile() {
    return directory.resolve("log");
  }

  /** Starts the process. A detached one outlives the terminal; any other ends with this JVM. */
  void launchProcess(int processorCount, boolean isDetached, Map<String, String> environment)
      throws IOException {
    NodeConfiguration configuration = NodeConfiguration.readFile(getConfigurationFile());
    StartupChecks.findPortConflict(configuration)
        .ifPresent(
            conflict -> {
              throw new ClusterException(
                  "node %d cannot start: %s".formatted(configuration.nodeId(), conflict));
            });
    List<String> command = new ArrayList<>();
    if (isDetached && Files.isExecutable(SETSID_PROGRAM)) {
      command.add(SETSID_PROGRAM.toString());
    }
    command.addAll(
        NodeCommandLine.buildCommand(
            isDetached ? NodeMain.class : TemporaryNodeMain.class,
            getConfigurationFile(),
            processorCount));
    FileModes.openChannel(getLogFile(), StandardOpenOption.CREATE, StandardOpenOption.APPEND)
        .close();
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().putAll(environment);
    Process process =
        builder
            .directory(directory.toFile())
            .redirectInput(isDetached ? Redirect.from(new File("/dev/null")) : Redirect.PIPE)
            .redirectOutput(Redirect.appendTo(getLogFile().toFile()))
            .redirectErrorStream(true)
            .start();
    launchedProcess = Optional.of(process.toHandle());
    PrivateFiles.writeFile(getPidFile(), process.pid() + "\n");
  }

  /** Returns the process if it is running or paused. */
  Optional<ProcessHandle> findProcess() throws IOException {
    // The command line of a process that has only just been launched may not be readable yet.
    Optional<ProcessHandle> child = launchedProcess.filter(process -> !isTerminated(process));
    if (child.isPresent()) {
      return child;
    }
    String identity = NodeCommandLine.buildIdentityOption(getConfigurationFile()) + " ";
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(getPidFile()).strip()))
          .filter(process -> process.info().commandLine().orElse("").contains(identity));
    } catch (NoSuchFileException | NumberFormatException _) {
      return Optional.empty();
    }
  }

  /** Sends a signal that {@link ProcessHandle} cannot send, such as {@code STOP}. */
  static boolean sendSignal(ProcessHandle process, String signalName)
      throws IOException, InterruptedException {
    return new ProcessBuilder("sh", "-c", "kill -s %s %d".formatted(signalName, process.pid()))
            .redirectError(Redirect.DISCARD)
            .start()
            .waitFor()
        == 0;
  }

  /** Whether the process has released its files and ports, even if nobody has reaped it. */
  static boolean isTerminated(ProcessHandle process) {
    try {
      String status = Files.readString(Path.of("/proc", Long.toString(process.pid()), "status"));
      return !process.isAlive()
          || (status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
    } catch (IOException _) {
      return !process.isAlive();
    }
  }

  String readLogTail() throws IOException {
    List<String> lines =
        new String(Files.readAllBytes(getLogFile()), StandardCharsets.UTF_8).lines().toList();
    return String.join(
        "\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size()));
  }

  private Path getPidFile() {
    return directory.resolve("pid");
  }
}
