package io.lepanto.cli.cluster;

import io.lepanto.client.ClusterEndpoints;
import io.lepanto.common.codec.ClusterVersion;
import io.lepanto.common.io.FileModes;
import io.lepanto.server.NodeConfiguration;
import io.lepanto.server.NodeStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A cluster of node processes on this machine. All of its state is in its directory, so any process
 * can control it. A persistent cluster outlives this object. A temporary one is killed and deleted
 * by {@link #close}, or when this JVM shuts down.
 */
public final class LocalCluster implements AutoCloseable {
  public static final String USER_NAME = "lepanto";
  public static final String DATABASE_NAME = "lepanto";

  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);

  private final ClusterDirectory directory;
  private final ClusterSettings settings;
  private final boolean isTemporary;
  private final List<NodeProcess> nodes;
  private final ClusterAccess access;
  private volatile boolean isClosed;

  private LocalCluster(Path path, ClusterSettings settings, boolean isTemporary)
      throws IOException {
    this.directory = new ClusterDirectory(path.toRealPath());
    this.settings = settings;
    this.isTemporary = isTemporary;
    this.access = new ClusterAccess(settings.createConfiguration(directory.path(), 0));
    this.nodes =
        IntStream.range(0, settings.nodeCount())
            .mapToObj(nodeId -> new NodeProcess(directory.getNodeDirectory(nodeId)))
            .toList();
  }

  /** Starts the nodes that are not running, new or on existing data, and waits until all serve. */
  public static LocalCluster startCluster(Path path, ClusterSettings settings)
      throws IOException, InterruptedException {
    FileModes.createDirectory(path);
    LocalCluster cluster = new LocalCluster(path, settings, false);
    cluster.applySettings();
    cluster.startNodes();
    return cluster;
  }

  /** Starts a temporary cluster in a new directory under {@code parent}; waits until it serves. */
  public static LocalCluster startTemporaryCluster(Path parent, ClusterSettings settings)
      throws IOException, InterruptedException {
    Path path = Files.createTempDirectory(Files.createDirectories(parent), "lepanto-");
    LocalCluster cluster = new LocalCluster(path, settings, true);
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::close, "cluster-cleanup"));
    try {
      cluster.applySettings();
      cluster.startNodes();
    } catch (IOException | InterruptedException | RuntimeException error) {
      cluster.close();
      throw error;
    }
    return cluster;
  }

  /** Returns the persistent cluster in {@code path}, whether or not its nodes are running. */
  public static LocalCluster openCluster(Path path) throws IOException {
    ClusterSettings settings =
        new ClusterDirectory(path)
            .readSettings()
            .orElseThrow(
                () -> new ClusterException("directory %s holds no local cluster".formatted(path)));
    return new LocalCluster(path, settings, false);
  }

  public ClusterAccess getAccess() {
    return access;
  }

  public int getNodeCount() {
    return settings.nodeCount();
  }

  public int getClientPort(int nodeId) {
    return getConfiguration(nodeId).clientPort();
  }

  public int getHttpPort(int nodeId) {
    return getConfiguration(nodeId).httpPort();
  }

  public Path getDataDirectory(int nodeId) {
    return getConfiguration(nodeId).dataDirectory();
  }

  public Path getLogFile(int nodeId) {
    return getNode(nodeId).getLogFile();
  }

  /** Returns the last lines of every node's log, for a failure report. */
  public synchronized String readLogTails() throws IOException {
    StringBuilder text = new StringBuilder();
    for (int nodeId = 0; nodeId < getNodeCount() && !isClosed; nodeId++) {
      String tail = getNode(nodeId).readLogTail();
      if (!tail.isEmpty()) {
        text.append("Log of node %d:\n%s\n".formatted(nodeId, tail));
      }
    }
    return text.toString();
  }

  public Path getPasswordFile() {
    return directory.getPasswordFile();
  }

  public String readPassword() throws IOException {
    return Files.readString(getPasswordFile()).strip();
  }

  /** Returns a URL that lists every node and the user, but not the password. */
  public String getJdbcUrl() {
    return buildJdbcUrl(IntStream.range(0, getNodeCount()));
  }

  /** Returns the URL of one node, with the user but not the password. */
  public String getJdbcUrl(int nodeId) {
    return buildJdbcUrl(IntStream.of(nodeId));
  }

  public ClusterEndpoints getEndpoints() throws IOException {
    return access.getEndpoints();
  }

  /** Opens a connection with pgjdbc's default settings. */
  public Connection openConnection(int nodeId) throws IOException, SQLException {
    return DriverManager.getConnection(getJdbcUrl(nodeId), USER_NAME, readPassword());
  }

  /** Launches every node that is not running, and waits until all nodes serve. */
  public void startNodes() throws IOException, InterruptedException {
    List<Integer> launchedIds = new ArrayList<>();
    boolean isNew = getNodeIds().stream().map(this::getDataDirectory).noneMatch(Files::exists);
    try {
      for (int nodeId = 0; nodeId < getNodeCount(); nodeId++) {
        if (findProcess(nodeId).isEmpty()) {
          launchNode(nodeId);
          launchedIds.add(nodeId);
        }
      }
      awaitStatus(getNodeIds(), NodeStatus::serving, "serving");
      if (isNew && ClusterVersion.getOldest() < ClusterVersion.getNewest()) {
        access.finalizeUpgrade();
      }
    } catch (ClusterException error) {
      terminateNodes(launchedIds, false);
      throw error;
    }
  }

  /** Launches a dead node, and waits until it reports a status. It may still be catching up. */
  public void startNode(int nodeId) throws IOException, InterruptedException {
    Optional<ProcessHandle> process = findProcess(nodeId);
    if (process.isPresent()) {
      throw new ClusterException(
          "node %d is already running with pid %d".formatted(nodeId, process.get().pid()));
    }
    launchNode(nodeId);
    awaitStatus(List.of(nodeId), _ -> true, "reachable");
  }

  /** Sends SIGKILL to the given nodes at once, and waits until their processes have ended. */
  public void killNodes(int... nodeIds) throws IOException, InterruptedException {
    terminateNodes(IntStream.of(nodeIds).boxed().toList(), true);
  }

  /** Stops every node with SIGTERM, and kills those that have not ended after a timeout. */
  public void stopNodes() throws IOException, InterruptedException {
    terminateNodes(getNodeIds(), false);
  }

  public void pauseNode(int nodeId) throws IOException, InterruptedException {
    signalNode(nodeId, "STOP");
  }

  public void resumeNode(int nodeId) throws IOException, InterruptedException {
    signalNode(nodeId, "CONT");
  }

  /** Deletes the data directory of a dead node, as if its disk had been replaced. */
  public void eraseNodeData(int nodeId) throws IOException {
    if (findProcess(nodeId).isPresent()) {
      throw new ClusterException("the data of running node %d cannot be erased".formatted(nodeId));
    }
    ClusterDirectory.deleteTree(getDataDirectory(nodeId));
  }

  /** Waits until every node serves and every fragment has both home copies in sync. */
  public void awaitInSync(Duration timeout) throws IOException, InterruptedException {
    access.awaitInSync(timeout);
  }

  public static boolean isInSync(NodeStatus status) {
    return status.serving() && status.replicas().stream().allMatch(NodeStatus.Replica::inSync);
  }

  /** Returns the node's process if it is running or paused. */
  public Optional<ProcessHandle> findProcess(int nodeId) throws IOException {
    return getNode(nodeId).findProcess();
  }

  /** Returns the node's status, or empty if it is not running or does not answer. */
  public Optional<NodeStatus> fetchStatus(int nodeId) throws IOException {
    return findProcess(nodeId).flatMap(_ -> access.probeNode(nodeId).status());
  }

  @Override
  public synchronized void close() {
    if (!isTemporary || isClosed) {
      return;
    }
    isClosed = true;
    try {
      terminateNodes(getNodeIds(), true);
      ClusterDirectory.deleteTree(directory.path());
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void applySettings() throws IOException {
    Optional<ClusterSettings> stored = directory.readSettings();
    if (stored.isPresent() && stored.get().nodeCount() != getNodeCount()) {
      throw new ClusterException(
          "directory %s holds a cluster of %d nodes, not %d"
              .formatted(directory.path(), stored.get().nodeCount(), getNodeCount()));
    }
    if (stored.isPresent() && !stored.get().equals(settings)) {
      for (int nodeId : getNodeIds()) {
        if (findProcess(nodeId).isPresent()) {
          throw new ClusterException(
              "node %d is running with other settings; stop the cluster first".formatted(nodeId));
        }
      }
      for (NodeProcess node : nodes) {
        Files.deleteIfExists(node.getConfigurationFile());
      }
    }
    directory.writeSettings(settings);
  }

  void launchNode(int nodeId) throws IOException {
    launchNode(nodeId, Map.of());
  }

  /** Synchronized with {@link #close}, so that no node is launched after the cleanup. */
  synchronized void launchNode(int nodeId, Map<String, String> environment) throws IOException {
    if (isClosed) {
      throw new ClusterException("node %d cannot start: the cluster is closed".formatted(nodeId));
    }
    NodeProcess node = getNode(nodeId);
    FileModes.restrictDirectory(
        FileModes.createDirectory(directory.getNodeDirectory(nodeId)), NodeProcess.FILE_NAMES);
    FileModes.createDirectory(getDataDirectory(nodeId));
    if (!Files.exists(node.getConfigurationFile())) {
      Path tlsDirectory = getConfiguration(nodeId).tlsDirectory();
      if (tlsDirectory != null) {
        new CertificateAuthority(directory.path())
            .issueCertificate(
                FileModes.createDirectory(tlsDirectory),
                List.of(NodeConfiguration.LOOPBACK_ADDRESS, "localhost"));
      }
      getConfiguration(nodeId).writeFile(node.getConfigurationFile());
    }
    node.launchProcess(settings.getProcessorsPerNode(), !isTemporary, environment);
  }

  private void signalNode(int nodeId, String signalName) throws IOException, InterruptedException {
    Optional<ProcessHandle> process = findProcess(nodeId);
    if (process.isEmpty() || !NodeProcess.sendSignal(process.get(), signalName)) {
      throw new ClusterException("cannot send SIG%s to node %d".formatted(signalName, nodeId));
    }
  }

  private void terminateNodes(List<Integer> nodeIds, boolean isForced)
      throws IOException, InterruptedException {
    List<ProcessHandle> processes = new ArrayList<>();
    for (int nodeId : nodeIds) {
      findProcess(nodeId).ifPresent(processes::add);
    }
    if (!isForced) {
      processes.forEach(ProcessHandle::destroy);
      for (ProcessHandle process : processes) {
        NodeProcess.sendSignal(process, "CONT"); // A paused process does not handle SIGTERM.
      }
      awaitTermination(processes);
    }
    processes.forEach(ProcessHandle::destroyForcibly);
    awaitTermination(processes);
    if (!processes.isEmpty()) {
      throw new ClusterException("processes %s did not end after SIGKILL".formatted(processes));
    }
  }

  /** Removes processes from the list as they end, until it is empty or the timeout passes. */
  private static void awaitTermination(List<ProcessHandle> processes) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
    processes.removeIf(NodeProcess::isTerminated);
    while (!processes.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(POLL_INTERVAL);
      processes.removeIf(NodeProcess::isTerminated);
    }
  }

  /** Waits for one pass over {@code nodeIds} in which every status meets {@code condition}. */
  private void awaitStatus(
      List<Integer> nodeIds, Predicate<NodeStatus> condition, String conditionName)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    while (true) {
      List<Integer> pendingIds = new ArrayList<>();
      for (int nodeId : nodeIds) {
        if (findProcess(nodeId).isEmpty()) {
          throw new ClusterException(
              "node %d exited; its log %s ends with:\n%s"
                  .formatted(nodeId, getLogFile(nodeId), getNode(nodeId).readLogTail()));
        }
        if (fetchStatus(nodeId).filter(condition).isEmpty()) {
          pendingIds.add(nodeId);
        }
      }
      if (pendingIds.isEmpty()) {
        return;
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new ClusterException(
            "nodes %s are not %s after %d s"
                .formatted(pendingIds, conditionName, START_TIMEOUT.toSeconds()));
      }
      Thread.sleep(POLL_INTERVAL.multipliedBy(4));
    }
  }

  private String buildJdbcUrl(IntStream nodeIds) {
    return access.buildJdbcUrl(nodeIds) + (settings.usesTls() ? "&" : "?") + "user=" + USER_NAME;
  }

  private List<Integer> getNodeIds() {
    return IntStream.range(0, getNodeCount()).boxed().toList();
  }

  private NodeConfiguration getConfiguration(int nodeId) {
    return settings.createConfiguration(directory.path(), nodeId);
  }

  private NodeProcess getNode(int nodeId) {
    if (nodeId < 0 || nodeId >= getNodeCount()) {
      throw new ClusterException(
          "node must be between 0 and %d, but is %d".formatted(getNodeCount() - 1, nodeId));
    }
    return nodes.get(nodeId);
  }
}
