package io.lepanto.integration.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.LepantoCommand;
import io.lepanto.cli.cluster.ClusterAccess;
import io.lepanto.cli.cluster.ClusterSettings;
import io.lepanto.cli.cluster.Deployment;
import io.lepanto.cli.cluster.NodeCommandLine;
import io.lepanto.cli.cluster.TemporaryNodeMain;
import io.lepanto.server.ResourceLimits;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Stands in for the machines of a real cluster, and for what an operator does on them. Each machine
 * is a directory and an address in 127.0.0.0/8, and runs its node from a copy of its configuration.
 */
final class Machines implements AutoCloseable {
  private static final int MEMORY_MEGABYTES = 384;
  private static final long EXIT_TIMEOUT_SECONDS = 120;

  private final Path directory;
  private final Map<Integer, Path> machineDirectories = new HashMap<>();
  private final Map<Integer, Process> processes = new HashMap<>();

  /** Runs {@code cluster init}, and copies each node's directory to its machine. */
  Machines(Path directory, int nodeCount) throws IOException {
    this.directory = directory;
    int port = ClusterSettings.createOnFreePorts(2, ResourceLimits.DEFAULT).basePort();
    String hosts =
        IntStream.range(0, nodeCount)
            .mapToObj(Machines::formatHost)
            .collect(Collectors.joining(","));
    runClusterCommand(
        "init",
        "--hosts",
        hosts,
        "--port",
        "" + port,
        "--data-dir",
        "data",
        "--memory",
        MEMORY_MEGABYTES + "m");
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      provideMachine(nodeId, nodeId);
    }
    copyConfigurations();
  }

  static String formatHost(int machineIndex) {
    return "127.0.0." + (10 + machineIndex);
  }

  /** Returns the directory of {@code cluster init}. */
  Path getClusterDirectory() {
    return directory.resolve("cluster");
  }

  Path getMachineDirectory(int nodeId) {
    return machineDirectories.get(nodeId);
  }

  ClusterAccess getAccess() throws IOException {
    return ClusterAccess.openDirectory(getClusterDirectory());
  }

  /** Gives a node a new, empty machine. A process on its old machine keeps running. */
  void provideMachine(int nodeId, int machineIndex) throws IOException {
    machineDirectories.put(
        nodeId, Files.createDirectory(directory.resolve(formatHost(machineIndex))));
    Process oldProcess = processes.remove(nodeId);
    if (oldProcess != null) {
      processes.put(-1 - machineIndex, oldProcess);
    }
  }

  void copyConfigurations() throws IOException {
    for (int nodeId : machineDirectories.keySet()) {
      try (Stream<Path> files =
          Files.list(new Deployment(getClusterDirectory()).getNodeDirectory(nodeId))) {
        for (Path file : files.toList()) {
          Files.copy(
              file,
              getMachineDirectory(nodeId).resolve(file.getFileName()),
              StandardCopyOption.REPLACE_EXISTING,
              StandardCopyOption.COPY_ATTRIBUTES);
        }
      }
    }
  }

  void startCluster() throws IOException {
    for (int nodeId : machineDirectories.keySet()) {
      startNode(nodeId);
    }
    awaitInSync();
    runClusterCommand("finalize");
  }

  /** The classes in {@code classDirectories} replace those of this build. */
  void startNode(int nodeId, Path... classDirectories) throws IOException {
    Path machine = getMachineDirectory(nodeId);
    List<String> command =
        NodeCommandLine.buildCommand(
            TemporaryNodeMain.class, machine.resolve("node.properties"), 2);
    int pathIndex = command.indexOf("-cp") + 1;
    for (Path classes : classDirectories) {
      command.set(pathIndex, classes + File.pathSeparator + command.get(pathIndex));
    }
    processes.put(
        nodeId,
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(machine.resolve("log").toFile()))
            .start());
  }

  /** Sends SIGTERM, as {@code systemctl stop} does. */
  void signalStop(int nodeId) {
    processes.get(nodeId).toHandle().destroy();
  }

  void stopNode(int nodeId) throws InterruptedException {
    signalStop(nodeId);
    awaitExit(nodeId);
  }

  void killNode(int nodeId) throws InterruptedException {
    processes.get(nodeId).destroyForcibly();
    awaitExit(nodeId);
  }

  int awaitExit(int nodeId) throws InterruptedException {
    assertThat(processes.get(nodeId).waitFor(EXIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)).isTrue();
    return processes.get(nodeId).exitValue();
  }

  /** Moves the data directory of a stopped node away, and returns its new path. */
  Path removeDisk(int nodeId) throws IOException {
    return Files.move(
        getMachineDirectory(nodeId).resolve("data"), directory.resolve("removed-disk-" + nodeId));
  }

  String readLog(int nodeId) throws IOException {
    return Files.readString(getMachineDirectory(nodeId).resolve("log"));
  }

  void awaitInSync() {
    runClusterCommand("wait", "--timeout", "180");
  }

  /** Runs {@code lepanto cluster} on the cluster's directory, and expects it to succeed. */
  void runClusterCommand(String... arguments) {
    List<String> command = new ArrayList<>(List.of("cluster"));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--dir", getClusterDirectory().toString()));
    int exitCode = LepantoCommand.createCommandLine().execute(command.toArray(String[]::new));
    assertThat(exitCode).as(() -> command + "\n" + readLogs()).isZero();
  }

  @Override
  public void close() {
    processes.values().forEach(process -> process.destroyForcibly().onExit().join());
  }

  private String readLogs() {
    StringBuilder text = new StringBuilder();
    for (int nodeId : machineDirectories.keySet()) {
      try {
        text.append("Log of node %d:\n%s".formatted(nodeId, readLog(nodeId)));
      } catch (IOException e) {
        text.append(e).append('\n');
      }
    }
    return text.toString();
  }
}
